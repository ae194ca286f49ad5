"""The listings of one run of the backup omit the only part of the second of three bases. The part is intact and readable, but
the backup deletes that base, because the first and the log cover its height. With --control, the listings are complete.
"""

import subprocess
from pathlib import Path

from local_cluster import IS_CONTROL, KIROA, Workload, create_cluster, format_layout, run_script


def run_case(directory):
    workload, location = Workload(directory, 20), directory.resolve() / "backup"
    cluster = create_cluster(directory / "cluster", workload.genesis, *format_layout())
    cluster.start_nodes().wait_until_ready()
    for height in (5, 10, 15):
        cluster.submit_blocks(workload.write_blocks(height - 4, height))
        cluster.run_command("backup", "--to", location, "--once", "--base-interval", "0s")
    index_path = location / f"bases/{10:012}"
    assert index_path.exists()
    library = directory / "incomplete_listing.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("incomplete_listing.c"), "-ldl"], check=True)
    prefix = [] if IS_CONTROL else ["env", f"LD_PRELOAD={library}", f"OMITTED_DIRECTORY={location}/segments/{10:012}"]
    result = subprocess.run([*prefix, KIROA, "backup", "--dir", cluster.directory, "--to", location, "--once"], timeout=60)
    base_heights = sorted(int(path.name) for path in index_path.parent.iterdir())
    return not index_path.exists(), f"the backup exited with {result.returncode}, and has bases at heights {base_heights}"


run_script(run_case)
