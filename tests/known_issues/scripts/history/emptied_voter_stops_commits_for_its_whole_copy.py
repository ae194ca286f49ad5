"""One of three replicas is paused until it is demoted, another loses its disk, and both return. Commits should resume once the empty one
answers, but they wait for its whole copy of the state, which small pieces and 100 ms of latency prolong here. The control has no demotion."""

import shutil
import signal

from kiroa.v1 import kiroa_pb2 as proto

from cluster_fixture import Cluster, SetupError, run_scenario, wait_until

PAUSED, EMPTIED = "state-0-0", "state-0-1"
FLAGS = ["--shards=2", "--partitions=1", "--replicas=3", "--set=storage.step_bytes=65536", "--set=storage.max_piece_bytes=65536"]


def run_replacement(is_control):
    with Cluster(*FLAGS, account_count=1_000_000) as cluster:
        coordinator = cluster.get_stub("coordinator-0")

        def get_standing(name):
            status = coordinator.GetStatus(proto.GetStatusRequest(), timeout=5)
            return next(it.standing for it in status.replicas if it.node == name)

        def is_demoted():
            summary = coordinator.GetStatus(proto.GetStatusRequest(), timeout=5).partitions[0]
            return summary.is_durable and not summary.record.HasField("next_set") and 0 not in summary.record.set.voters

        cluster.commit_blocks(1, 5)
        if not is_control:
            cluster.processes[PAUSED].send_signal(signal.SIGSTOP)
            if not wait_until(is_demoted, 30):
                raise SetupError(f"{PAUSED} was not demoted within 30 s")
        cluster.stop_nodes([EMPTIED])
        shutil.rmtree(cluster.directory / "data" / EMPTIED)
        cluster.processes[PAUSED].send_signal(signal.SIGCONT)
        cluster.start_node(EMPTIED, "--inject-latency=100ms")
        if not wait_until(lambda: get_standing(EMPTIED) == proto.STANDING_EMPTY and get_standing(PAUSED) != proto.STANDING_UNREACHABLE, 30):
            raise SetupError("the replicas did not answer within 30 s")
        error = cluster.try_commit(6, 15)
        standings = [proto.Standing.Name(get_standing(name)) for name in (PAUSED, EMPTIED)]
        return bool(error), f"all three replicas answer, {PAUSED} and {EMPTIED} as {standings}; block 6 " + (
            f"did not commit: {error}" if error else "committed"
        )


run_scenario(run_replacement)
