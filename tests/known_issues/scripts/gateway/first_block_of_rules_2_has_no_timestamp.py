"""Schedules rules 2 on a running devnet, and lets the nodes restart by themselves (docs/administration.md, step 3).

The sequencer's next query races with the coordinator's restart, so it makes several attempts.
With --control, the devnet is restarted before the height.
"""

import itertools
import shutil
import threading
import time

from local_devnet import IS_CONTROL, build_genesis, derive_key, fetch_json, get_height, post_transactions, require, run_script, sign_transfer, wait_until

ATTEMPT_COUNT = 10


def run_wallet(key, devnet):
    for nonce in itertools.takewhile(lambda _: devnet.poll() is None, itertools.count()):
        post_transactions([sign_transfer(key, key, 1, nonce)])


def measure_first_timestamp(fixture):
    keys = [derive_key(f"sender {index}") for index in range(6)]
    fixture.write_genesis(build_genesis([(key, 0, 10**9) for key in keys], {0: keys[0]}))
    fixture.start_devnet("--block-interval", "1ms")
    rules_height, config_path = get_height() + 60, fixture.directory / "cluster.toml"
    config_path.write_text(f'rules = "1,2@{rules_height}"\n' + config_path.read_text())
    fixture.run_command("cluster", "--dir", fixture.directory, "update")
    if IS_CONTROL:
        fixture.stop_devnet()
        fixture.start_devnet("--block-interval", "1ms")
    time.sleep(2)
    for key in keys:
        threading.Thread(target=run_wallet, args=(key, fixture.devnet), daemon=True).start()
    require(wait_until(lambda: get_height() > rules_height, 90), "the chain has not passed the height")
    first, second = (fetch_json(f"/v1/blocks/{rules_height + offset}")["timestamp_ms"] for offset in (0, 1))
    require(second > 0, "the cluster has not changed its rules")
    return first


def run_case(fixture):
    for attempt_index in range(ATTEMPT_COUNT):
        if measure_first_timestamp(fixture) == 0:
            return True, f"in attempt {attempt_index + 1}, the first block of rules 2 has no timestamp"
        fixture.stop_devnet()
        shutil.rmtree(fixture.directory)
    return False, f"the first block of rules 2 has a timestamp in {ATTEMPT_COUNT} attempts"


run_script(run_case)
