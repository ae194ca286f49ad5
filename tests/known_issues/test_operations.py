"""The issue of blocks that 0.1.0 logged without their old values."""

import re
import shutil
import subprocess

from support import PROGRAM, REPOSITORY, Vector

from expectation import check_goal, expect_known_issue


@expect_known_issue(is_deterministic=True)
def test_every_height_that_the_first_release_logged_can_be_exported(create_cluster, tmp_path):
    cluster = create_cluster("--shards 1 --partitions 2", Vector("tiny").genesis_path)
    stored = REPOSITORY / "testdata/releases/adf248b/used"
    config = cluster.directory / "cluster.toml"
    cluster_id = f'cluster_id = "{(stored / "cluster_id").read_text().strip()}"'
    config.write_text(re.sub(r'cluster_id = ".*"', cluster_id, config.read_text()))
    shutil.rmtree(cluster.directory / "data")
    shutil.copytree(stored, cluster.directory / "data")
    cluster.start_all_nodes()
    for height in range(4, 0, -1):
        command = [PROGRAM, "snapshot", "export", "--dir", cluster.directory]
        command += ["--file", tmp_path / f"{height}.snapshot", "--height", str(height)]
        result = subprocess.run(command, capture_output=True, text=True)
        check_goal(height > 1 or "kept no old values" not in result.stderr, result.stderr)
        assert result.returncode == 0, result.stderr
