"""The links of three zones slow to 4 Mbit/s while a client submits a block of 1 MB every 600 ms.

The backlog must not lower the commit rate far below that of one block at a time, which `--control` measures.
It needs root and `iproute2`, and creates its links in its own network namespaces.
"""

import contextlib
import tomllib

from local_cluster import *

ZONES = (1, 2, 3)
SLOW_SECONDS, MIN_COMMIT_COUNT = 36, 4


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def create_zone_namespace(zone, resources):
    """Returns the command prefix that enters a new network namespace, which has a link to the bridge."""
    process = resources.enter_context(subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    process.stdout.readline()
    prefix = f"nsenter --net --target {process.pid}"
    run_shell(f"ip link add zone{zone} type veth peer name uplink netns {process.pid} && ip link set zone{zone} master bridge0 up")
    run_shell(f"{prefix} sh -c 'ip link set lo up && ip address add 192.0.2.{zone}/24 dev uplink && ip link set uplink up'")
    return prefix


class ZonedCluster(Cluster):
    def __init__(self, directory, genesis, prefixes):
        super().__init__(directory, genesis, 3, 1, 3, 2, init_options=["--hosts", ",".join(f"192.0.2.{zone}@zone{zone}" for zone in ZONES)])
        self.prefixes = prefixes

    def start_node(self, name):
        host = tomllib.loads((self.directory / "cluster.toml").read_text())["nodes"][name]["host"]
        prefix = self.prefixes[int(host.rsplit(".", 1)[1])]
        with (self.root / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen([*prefix.split(), KIROA, "node", "--dir", self.directory, "--name", name], stdout=log, stderr=log)


def run_scenario(directory):
    genesis, path, output_path = directory / "genesis.json", directory / "blocks.bin", directory / "rows.jsonl"
    sizes = ["--accounts", 100_000, "--signers", 20_000, "--block-count", 70, "--transactions", 6000]
    run_kiroa("generate", "--genesis", genesis, "--blocks", path, *sizes, "--workload", "uniform")
    run_shell("ip link set lo up && ip link add bridge0 type bridge && ip address add 192.0.2.100/24 dev bridge0")
    run_shell("ip link set bridge0 address 02:00:00:00:00:99 up")
    with contextlib.ExitStack() as resources:
        prefixes = {zone: create_zone_namespace(zone, resources) for zone in ZONES}
        cluster = resources.enter_context(ZonedCluster(directory, genesis, prefixes))
        command = [KIROA, "submit", "--dir", cluster.directory, "--blocks", path, "--json", "--interval=600ms", f"--max-pending={1 if IS_CONTROL else 128}"]
        cluster.processes["submit"] = subprocess.Popen(command, stdout=resources.enter_context(output_path.open("w")), stderr=subprocess.DEVNULL)
        time.sleep(4)
        for zone, prefix in prefixes.items():
            discipline = "root tbf rate 4mbit burst 70k limit 400k"
            run_shell(f"tc qdisc add dev zone{zone} {discipline} && {prefix} tc qdisc add dev uplink {discipline}")
        initial_count = output_path.read_text().count("\n")
        time.sleep(SLOW_SECONDS)
        commit_count = output_path.read_text().count("\n") - initial_count
        if not initial_count or cluster.list_exited_nodes():
            raise SetupError(f"{initial_count} blocks committed on fast links, and these processes exited: {cluster.list_exited_nodes()}")
    return commit_count < MIN_COMMIT_COUNT, f"{commit_count} blocks committed in {SLOW_SECONDS} s"


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
run_script(run_scenario)
