"""Proofs continue across a split, and the last 64 versions stay available for queries.
Trigger: a split of a cluster with three replicas at height 20, followed by `kiroa get --height 19 --trusted-root`.
The control leaves out the split. With --move, the trigger is a move of a sole replica."""

from bundle_cluster import *

HEIGHT = 20
IS_MOVE = "--move" in sys.argv


def get_record(cluster, height):
    root = cluster.expected[height]["state_root"]
    return run_kiroa("get", "--dir", cluster.client, "--height", height, "--trusted-root", root, "config", is_checked=False)


def run_scenario():
    hosts = ",".join(get_host(index) for index in ((1,) if IS_MOVE else (1, 2, 3)))
    with Cluster(["--hosts", hosts, "--shards", 1, "--partitions", 1], block_count=HEIGHT) as cluster:
        cluster.start_nodes()
        cluster.commit_blocks(1, HEIGHT)
        if get_record(cluster, HEIGHT - 1).returncode:
            raise SetupError(f"height {HEIGHT - 1} has no proof before the change")
        if not IS_CONTROL:
            cluster.change_cluster(*(["move", "state-0-0", "--host", get_host(2)] if IS_MOVE else ["split"]))
            cluster.publish_change()
            cluster.start_nodes([name for name in cluster.read_nodes() if name not in cluster.processes])
        cluster.complete_change()
        time.sleep(3)
        if get_record(cluster, HEIGHT).returncode:
            raise SetupError(f"height {HEIGHT} has no proof after the change")
        result = get_record(cluster, HEIGHT - 1)
        return result.returncode != 0, f"the proof at height {HEIGHT - 1} of {HEIGHT}: {get_last_line(result.stderr or result.stdout)}"


run_script(run_scenario)
