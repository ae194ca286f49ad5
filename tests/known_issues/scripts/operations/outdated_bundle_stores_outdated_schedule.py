"""The nodes run 71430b70, which is $KIROA_PREVIOUS_PROGRAM. The schedule 1,2@12 is postponed to 1,2@18, and they are restarted. A
backup through a bundle from before that stores 1,2@12, and its restore has that schedule. With --control, the bundle is current.
"""

import os
import shutil
import signal

from local_cluster import IS_CONTROL, Cluster, Workload, create_cluster, format_layout, get_last_line, run_kiroa, run_script

OLD_RULES, NEW_RULES = "1,2@12", "1,2@18"


def run_case(directory):
    workload, location = Workload(directory, 5, rules=OLD_RULES), directory / "backup"
    source = create_cluster(directory / "source", workload.genesis, *format_layout(), "--rules", OLD_RULES, binary=os.environ["KIROA_PREVIOUS_PROGRAM"])
    source.start_nodes().wait_until_ready().submit_blocks(workload.write_blocks(1, 5))
    bundle = Cluster(shutil.copytree(source.directory, directory / "bundle", ignore=shutil.ignore_patterns("data")))
    source.set_rules(NEW_RULES)
    source.stop_nodes(signal_number=signal.SIGTERM)
    source.start_nodes().wait_until_ready()
    if IS_CONTROL:
        shutil.copy(source.directory / "cluster.toml", bundle.directory)
    bundle.run_command("backup", "--to", location, "--once")
    result = run_kiroa("restore", "--from", location, "--dir", directory / "restored", *format_layout(100), is_checked=False)
    if result.returncode != 0:
        assert "--rules" in result.stderr, result.stderr
        return False, f"the restore was refused: {get_last_line(result.stderr)}"
    rules = Cluster(directory / "restored").read_config().get("rules")
    return rules != NEW_RULES, f"the chain has rules {NEW_RULES}, and the restored cluster {rules}"


run_script(run_case)
