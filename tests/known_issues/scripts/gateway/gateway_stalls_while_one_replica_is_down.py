"""With one of three replicas down, a gateway never executes a block that the feed lacks, and is unusable while blocks commit.

A running gateway of a cluster with the default settings must report a payment within 100 s. With --feed, a new
index starts behind the feed's retention instead. With --control, no replica is killed.
"""

from local_cluster import *

HAS_FEED = "--feed" in sys.argv
TIMEOUT_SECONDS = 100


def run_case(fixture):
    payer, payee = derive_key("payer"), derive_key("payee")
    fixture.write_genesis(build_genesis([(payer, 0, 100)], {0: derive_key("issuer")}))
    nodes = start_cluster(fixture, 3, [*FEED_OPTIONS, "storage.retained_block_count=100"] if HAS_FEED else [])
    if HAS_FEED:
        commit_empty_blocks(fixture, 300)
    spawn_sequencer(fixture)
    if not HAS_FEED:
        spawn_gateway(fixture)
        require(wait_until(is_serving, 60), "the gateway does not serve")
        commit_successfully([sign_transfer(payer, payee, 1, 0)])
    if not IS_CONTROL:
        nodes["state-0-2"].kill()
    if HAS_FEED:
        spawn_gateway(fixture)
    payment, outcomes = sign_transfer(payer, payee, 1, 0 if HAS_FEED else 1), []

    def is_payment_reported():
        status, body = post_transactions([payment], 1000)
        outcomes.append(body["results"][0]["state"] if status == 200 else f"{status} {body['error']['code']}")
        return outcomes[-1] == "committed"

    start, start_height = time.monotonic(), count_logged_blocks(fixture)
    if wait_until(is_payment_reported, TIMEOUT_SECONDS, 0.5):
        return False, f"the payment was reported as committed after {time.monotonic() - start:.0f} s"
    block_count, last_outcome = count_logged_blocks(fixture) - start_height, outcomes[-1]
    require(block_count > 20, "the cluster has stopped committing")
    spawn_node(fixture, "state-0-2")
    print("the payment is reported after the replica has returned:", bool(wait_until(is_payment_reported, 60, 0.5)))
    return True, f"the cluster committed {block_count} blocks in {TIMEOUT_SECONDS} s, but the payment still got `{last_outcome}`"


run_script(run_case)
