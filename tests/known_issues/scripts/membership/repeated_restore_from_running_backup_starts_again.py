"""A repeated `kiroa restore` without --height discards every fetched range, if the backup has advanced meanwhile.

With --control, no block commits between the two runs.
"""

from bundle_cluster import *


def run_scenario():
    with Cluster(["--hosts", get_host(2), "--shards", 1, "--partitions", 1], account_count=1_000_000) as cluster:
        location, directory = cluster.root / "backup", cluster.root / "restored"
        cluster.start_nodes()
        cluster.commit_blocks(1, 5)
        run_kiroa("backup", "--dir", cluster.client, "--to", location, "--once")
        count_ranges = lambda: len(list(directory.glob("state.partial/state/*.snapshot")))
        cluster.start_process("restore", ["restore", "--from", location, "--dir", directory])
        wait_until(lambda: count_ranges() > 128, 60, 0.005)
        cluster.stop_nodes(["restore"])
        if not (range_count := count_ranges()):
            raise SetupError("the first restore was not interrupted")
        if not IS_CONTROL:
            cluster.commit_blocks(6, 6)
            run_kiroa("backup", "--dir", cluster.client, "--to", location, "--once")
        is_resumed = "resuming with" in run_kiroa("restore", "--from", location, "--dir", directory).stderr
        return not is_resumed, f"the repetition {'keeps' if is_resumed else 'discards'} {range_count} of 256 ranges"


run_script(run_scenario)
