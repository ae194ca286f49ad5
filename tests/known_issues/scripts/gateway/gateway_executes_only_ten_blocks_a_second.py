"""With three replicas a gateway sleeps 100 ms for each block that the feed lacks, so it cannot gain on a block every 100 ms.

A new index must serve a chain of 3,000 empty blocks, of which about 1,900 are beyond the retention, within 90 s.
With --control, the partition has one replica.
"""

from local_cluster import *

BLOCK_COUNT = 3000
TIMEOUT_SECONDS = 90


def run_case(fixture):
    fixture.write_genesis(build_genesis([(derive_key("payer"), 0, 100)], {0: derive_key("issuer")}))
    start_cluster(fixture, 1 if IS_CONTROL else 3, FEED_OPTIONS)
    commit_empty_blocks(fixture, BLOCK_COUNT)
    os.environ["KIROA_LOG"] = "info,kiroa_gateway=debug"
    gateway, start = spawn_gateway(fixture), time.monotonic()
    has_served = wait_until(lambda: send_request("/v1/status")[0] == 200, TIMEOUT_SECONDS)
    require(gateway.poll() is None, f"the gateway has exited: {fixture.read_last_line('gateway.log')}")
    elapsed_seconds = time.monotonic() - start
    executed_count = (fixture.root / "gateway.log").read_text().count("executing a block")
    return not has_served, (
        f"after {elapsed_seconds:.0f} s the gateway {'serves' if has_served else 'still answers 503'}; it has executed "
        f"{executed_count} empty blocks, {executed_count / elapsed_seconds:.1f} a second"
    )


run_script(run_case)
