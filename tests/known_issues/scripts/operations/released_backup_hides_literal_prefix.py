"""A backup is begun at s3://backups/chain~1. Its host goes back to release 71430b70 for one run, as an unfinalized upgrade
permits, and forward again. The earlier heights then cannot be listed or restored by either program.
With --control, the prefix is chain-1. It needs $KIROA_PREVIOUS_PROGRAM, the program of 71430b70, and SeaweedFS's `weed` on $PATH.
"""

import json
import os
import shutil
import subprocess
import urllib.request

from local_cluster import BASE_PORT, IS_CONTROL, PROCESSES, Workload, create_cluster, format_layout, list_covered_heights, run_script, wait_until

RELEASED_PROGRAM = os.environ["KIROA_PREVIOUS_PROGRAM"]
WEED = shutil.which("weed")
S3_PORT = BASE_PORT + 100
PORT_FLAGS = "s3.port filer.port master.port volume.port s3.port.grpc filer.port.grpc master.port.grpc volume.port.grpc"
SERVER_FLAGS = """server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none
    -master.volumeSizeLimitMB=64 -volume.max=32 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3
    -s3.ip.bind=127.0.0.1 -s3.port.iceberg=0 -s3.localSocket=s3.sock -s3.config=s3.json"""


def send_request(port, method, path):
    try:
        return urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{port}{path}", method=method)).status
    except OSError:
        return None


def start_server(directory):
    directory.mkdir()
    identity = {"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    port_flags = [f"-{flag}={port}" for port, flag in enumerate(PORT_FLAGS.split(), S3_PORT)]
    PROCESSES.append(
        subprocess.Popen(
            [WEED, *SERVER_FLAGS.split(), *port_flags], cwd=directory, env={"PATH": "/usr/bin"}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
    )
    for name in [name for name in os.environ if name.startswith("AWS_") or "proxy" in name.lower()]:
        del os.environ[name]
    os.environ.update(
        AWS_ENDPOINT=f"http://127.0.0.1:{S3_PORT}",
        AWS_ALLOW_HTTP="true",
        AWS_REGION="us-east-1",
        AWS_ACCESS_KEY_ID="test-key",
        AWS_SECRET_ACCESS_KEY="test-secret",
    )
    wait_until(lambda: send_request(S3_PORT, "GET", "/healthz"), "the S3 server answers")
    wait_until(lambda: send_request(S3_PORT + 1, "POST", "/buckets/backups/"), "the bucket exists")


def run_case(directory):
    start_server(directory / "s3")
    workload, location = Workload(directory, 20), f"s3://backups/chain{'-' if IS_CONTROL else '~'}1"
    cluster = create_cluster(directory / "cluster", workload.genesis, *format_layout(), binary=RELEASED_PROGRAM)
    cluster.start_nodes().wait_until_ready()
    for height, program in [(5, None), (10, None), (15, RELEASED_PROGRAM), (20, None)]:
        cluster.submit_blocks(workload.write_blocks(height - 4, height))
        cluster.run_command("backup", "--to", location, "--once", binary=program)
    result, spans = list_covered_heights(location)
    return spans != [(5, 20)], f"heights 5 to 20 were backed up; restore --list exited with {result.returncode} and has {spans}"


run_script(run_case)
