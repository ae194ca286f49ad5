"""`kiroa cluster wait` is interrupted after it has written its final revision to cluster.toml, but not to every bundle. No
repetition of `wait`, of the move or of the publication completes the change. The control does not interrupt it."""

import signal

from bundle_cluster import IS_CONTROL, Cluster, SetupError, get_host, get_last_line, run_kiroa, run_script


def run_scenario():
    with Cluster(["--hosts", ",".join(map(get_host, range(1, 7))), "--shards", 6, "--partitions", 1]) as cluster:
        cluster.start_nodes()
        cluster.complete_change()
        cluster.commit_blocks(1, 10)
        move = ["move", "state-0-0", "--host", get_host(7)]
        successors = cluster.change_cluster(*move)
        cluster.publish_change()
        cluster.start_nodes(successors)
        config_path = cluster.directory / "cluster.toml"
        previous_text = config_path.read_bytes()
        process = cluster.start_process("wait", ["cluster", "--dir", cluster.directory, "wait"])
        while process.poll() is None and config_path.read_bytes() == previous_text:
            pass
        if not IS_CONTROL:
            process.send_signal(signal.SIGTERM)
        if process.wait() != (0 if IS_CONTROL else -signal.SIGTERM):
            raise SetupError(f"wait exited with {process.returncode}: {cluster.read_log('wait')}")

        repetition = run_kiroa("cluster", "--dir", cluster.directory, *move, is_checked=False)
        cluster.publish_change()
        cluster.wait_for_change(timeout=5)
        cluster.publish_change()
        error = cluster.wait_for_change(timeout=10)
        revisions = sorted({cluster.read_config(bundle)["revision"] for bundle in (cluster.directory / "bundles/hosts").iterdir()})
        return error is not None, (
            f"the directory has revision {cluster.read_config()['revision']} and its bundles {revisions}; "
            f"repeated move: {get_last_line(repetition.stderr)}; repeated wait: {error or 'succeeded'}"
        )


run_script(run_scenario)
