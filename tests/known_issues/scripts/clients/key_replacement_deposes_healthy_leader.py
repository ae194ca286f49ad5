"""A key is replaced under load without interrupting its holder, and a healthy cluster keeps its leader.
Trigger: `rotate` and `revoke --previous` of the leader's key, each published, while `kiroa submit` has pending blocks.
The control replaces the standby's key."""

from local_cluster import *

ROUND_COUNT = 30


def run_scenario():
    hosts = ",".join(get_host(index) for index in (1, 2, 3))
    with Cluster(["--hosts", hosts, "--shards", 2, "--partitions", 1], block_count=8000, transaction_count=2) as cluster:
        # With this latency, a block is always pending, so the client polls the coordinators.
        cluster.node_arguments = ["--inject-latency", "5ms"]
        cluster.start_nodes()
        cluster.complete_change()
        arguments = ["submit", "--dir", cluster.client, "--blocks", cluster.root / "blocks.bin", "--interval", "30ms"]
        submitter = cluster.start_process("submit", arguments)
        time.sleep(2)
        takeovers = []
        for _ in range(ROUND_COUNT):
            leader_index = cluster.get_status()["epoch"] & 0xFFFF
            name = f"coordinator-{leader_index ^ IS_CONTROL}"
            for step in (["rotate", name], ["revoke", "--previous", name]):
                count_takeovers = lambda: sum(cluster.read_log(f"coordinator-{it}").count("a client has lost the leader") for it in (0, 1))
                previous_count = count_takeovers()
                run_kiroa("credentials", "--dir", cluster.directory, *step)
                cluster.publish_change()
                cluster.complete_change()
                time.sleep(0.5)
                if count_takeovers() > previous_count:
                    takeovers.append(step[0])
        if submitter.poll() is not None:
            raise SetupError(f"the submitter ended: {get_last_line(cluster.read_log('submit'))}")
        description = f"in {ROUND_COUNT} replacements, the client's report caused {len(takeovers)} elections, after the steps {takeovers}"
        # A starved host can cause one such election without the trigger.
        return len(takeovers) >= 2, description


run_script(run_scenario)
