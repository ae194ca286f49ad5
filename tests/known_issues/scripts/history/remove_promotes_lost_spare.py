"""A replica and the first of two spares are lost together, as with their zone, and the second spare votes. The documented
`kiroa cluster remove` of the lost replica makes the lost spare its successor, so `kiroa cluster wait` fails. In the control, both spares run."""

import json
import tomllib

from cluster_fixture import Cluster, SetupError, run_scenario, wait_until


def check_removal(is_control):
    with Cluster("--shards=1", "--partitions=1", "--replicas=3", "--coordinators=1") as cluster:
        spares = [cluster.run_command("cluster", "add-spare", "0").stdout.split()[0] for _ in range(2)]
        cluster.start_missing_nodes()
        cluster.run_command("cluster", "wait")
        cluster.commit_blocks(1, 5)
        cluster.stop_nodes(["state-0-2"] + spares[:1] * (not is_control))

        def find_voting_spare():
            replicas = json.loads(cluster.run_command("status", "--json").stdout)["replicas"]
            return next((it["node"] for it in replicas if it["node"] in spares and it["standing"] == "voting"), None)

        if not (voting_spare := wait_until(find_voting_spare, 90, 1)):
            raise SetupError("no spare votes after 90 s")
        removal = cluster.run_command("cluster", "remove", "state-0-2")
        target = tomllib.loads((cluster.directory / "cluster.toml").read_text())["targets"][0]
        output = cluster.run_command("cluster", "wait", "--timeout=10s", is_checked=False)
        return int(voting_spare.split("-")[2]) not in target["replicas"], (
            f"{voting_spare} votes; remove printed {(removal.stdout + removal.stderr)!r} and wrote {target}; wait exits {output.returncode}: {output.stderr!r}"
        )


run_scenario(check_removal)
