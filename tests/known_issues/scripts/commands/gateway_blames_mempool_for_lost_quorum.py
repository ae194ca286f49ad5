"""While a sole replica is paused, a submission fails with "the mempool is unavailable", although the mempool answers.
The error, or the log of the gateway or sequencer, must name the cluster. With --control, no replica is paused.
"""

from local_devnet import *


def check_behaviour(fixture):
    fixture.run_command("init", "--dir", "network", "--genesis", "genesis.json", *LAYOUT_FLAGS)
    names = ("coordinator-0", "shard-0", "shard-1", "state-0-0", "state-1-0")
    nodes = {name: fixture.spawn_command(f"{name}.log", "node", "--dir", "network", "--name", name) for name in names}
    fixture.run_command("status", "--dir", "network", "--wait", "60s")
    fixture.spawn_command("sequencer.log", "sequencer", "--dir", "network")
    fixture.spawn_command("gateway.log", "gateway", "--dir", "network", "--listen", GATEWAY_ADDRESS)
    pay_flags = ("pay", "--gateway", GATEWAY_URL, "--key", "alice.key", "--to", fixture.bob.address.hex(), "--amount", 5)
    require(wait_until(lambda: fixture.run_command(*pay_flags, check=False).returncode == 0), "the gateway does not serve")
    try:
        if not IS_CONTROL:
            nodes["state-0-0"].send_signal(signal.SIGSTOP)
            time.sleep(4)
        # `pay` fails unless the mempool answers.
        payment = fixture.run_command(*pay_flags).stdout
        result = fixture.run_command("transaction", "submit", "--gateway", GATEWAY_URL, "--timeout", "12s", "-", input_text=payment, check=False)
    finally:
        nodes["state-0-0"].send_signal(signal.SIGCONT)
    evidence = result.stderr + fixture.read_log("gateway.log") + fixture.read_log("sequencer.log").replace("the cluster has every", "")
    is_correct = result.returncode == 0 or any(it in evidence for it in ("quorum", "state-0-0", "cluster"))
    return is_correct, f"the submission exits with {result.returncode}: {get_last_line(result.stderr)}"


run_script(check_behaviour)
