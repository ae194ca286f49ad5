"""An export reaches every known height, or fails. Trigger: two old disks are trusted, the coordinators have restarted, and
the cluster refuses blocks because the shards know height 20. In the control the coordinators keep running."""

import shutil
import time

from cluster_tools import IS_CONTROL, Cluster, Workload, get_last_line, parse_rows, run_check


def check_export(root):
    workload = Workload(root, 20, 50)
    cluster = Cluster(root / "cluster", partitions=1).create_from_genesis(workload.genesis)
    missing, restored, lagging = cluster.state_nodes
    cluster.start_nodes()
    cluster.wait_until_voting()
    cluster.submit_blocks(workload.write_prefix(10))
    time.sleep(0.5)
    cluster.stop_nodes([restored])
    shutil.copytree(cluster.get_data_directory(restored), root / "copy")
    cluster.start_nodes([restored])
    time.sleep(1.5)
    cluster.wait_until_voting()
    cluster.stop_nodes([lagging])
    cluster.submit_blocks(workload.blocks)
    time.sleep(1)
    coordinators = [] if IS_CONTROL else cluster.coordinators
    cluster.stop_nodes([missing, restored, *coordinators])
    shutil.rmtree(cluster.get_data_directory(restored))
    shutil.copytree(root / "copy", cluster.get_data_directory(restored))
    cluster.start_nodes([restored, lagging], "--trust-disk")
    cluster.start_nodes(coordinators)
    time.sleep(3)
    problem = cluster.get_status().get("problem")
    export = cluster.export_snapshot(root / "backup.snapshot")
    if (
        export.returncode == 0
        and parse_rows(export.stdout)[-1]["height"] < 20
        and "20" not in export.stderr
    ):
        return (
            1,
            f"the export exits with 0 at height {parse_rows(export.stdout)[-1]['height']} without a warning; status: {problem}",
        )
    return 0, f"the export exits with {export.returncode}: {get_last_line(export.stderr)}"


run_check(check_export)
