"""The files in monitoring/ and docs/monitoring.md against a live cluster and a real Prometheus."""

import json
import re
import shutil
import urllib.parse
import urllib.request

import pytest
from support import PROGRAM, REPOSITORY, reserve_ports, run_command, start_process, wait_until

MANUAL = (REPOSITORY / "docs/monitoring.md").read_text()
RULES = (REPOSITORY / "monitoring/alerts.yml").read_text()
# A healthy cluster has no series of these.
FAULT_METRICS = {"kiroa_link_relayed_peers"}
ROLE_SECTIONS = {"coordinator": "Coordinator", "shard": "Shard", "state": "State node"}


def get_section(title):
    return re.search(rf"^#+ {title}\n(.*?)(?=^#|\Z)", MANUAL, re.DOTALL | re.MULTILINE)[1]


def list_metric_names(text):
    crate_names = {f"kiroa_{path.name}".replace("-", "_") for path in REPOSITORY.glob("crates/*")}
    return set(re.findall(r"\bkiroa_\w+", text)) - crate_names - FAULT_METRICS


class Prometheus:
    """Prometheus with the shipped files, set up as the manual describes."""

    def __init__(self, cluster):
        for name in ("prometheus.yml", "alerts.yml"):
            shutil.copy(REPOSITORY / "monitoring" / name, cluster.directory)
        targets = run_command("targets", "--dir", cluster.directory)
        (cluster.directory / "targets.json").write_text(targets)
        self.address = f"127.0.0.1:{reserve_ports(1, cluster.resources)}"
        command = [
            "prometheus",
            f"--config.file={cluster.directory / 'prometheus.yml'}",
            f"--storage.tsdb.path={cluster.directory / 'metrics'}",
            f"--web.listen-address={self.address}",
        ]
        log_path = cluster.directory / "prometheus.log"
        start_process(command, log_path, cluster.resources)
        wait_until("Prometheus is ready", lambda: "Server is ready" in log_path.read_text())
        wait_until("all nodes are up", lambda: len(self.run_query("up == 1")) == len(cluster.nodes))

    def run_query(self, expression):
        """Returns the labels of each resulting series."""
        url = f"http://{self.address}/api/v1/query?query={urllib.parse.quote(expression)}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url) as response:
            return [series["metric"] for series in json.load(response)["data"]["result"]]

    def list_alerts(self, selector=""):
        alerts = self.run_query(f"ALERTS{selector}")
        return {(labels["alertname"], labels.get("node")) for labels in alerts}


@pytest.fixture
def cluster(start_cluster, dense):
    cluster = start_cluster("--coordinators 2")
    list(cluster.open_client().submit_blocks(dense.blocks))
    return cluster


def test_every_alert_is_documented_and_tested():
    alerts = set(re.findall(r"alert: (\w+)", RULES))
    assert set(re.findall(r"\| `(Kiroa\w+)`", MANUAL)) == alerts
    rule_tests = (REPOSITORY / "monitoring/alerts_test.yml").read_text()
    assert set(re.findall(r"alertname: (\w+)", rule_tests)) == alerts


def test_named_metrics_exist_on_their_roles_and_example_queries_answer(cluster):
    prometheus = Prometheus(cluster)
    address = f"127.0.0.1:{reserve_ports(1, cluster.resources)}"
    (cluster.directory / "backup-targets.json").write_text(json.dumps([{"targets": [address]}]))
    arguments = ["--dir", cluster.directory, "--to", cluster.directory / "backup"]
    command = [PROGRAM, "backup", *arguments, "--metrics-address", address]
    start_process(command, cluster.directory / "backup.log", cluster.resources)
    wait_until("the backup has a base", lambda: prometheus.run_query("kiroa_backup_height"))
    series = prometheus.run_query('{job=~"kiroa.*"}')
    pages = "".join(path.read_text() for path in REPOSITORY.glob("docs/*.md"))
    assert list_metric_names(RULES + pages) - {labels["__name__"] for labels in series} == set()
    for role, title in ROLE_SECTIONS.items():
        expected = list_metric_names(get_section("Every node") + get_section(title))
        assert (
            expected - {labels["__name__"] for labels in series if labels.get("role") == role}
            == set()
        )
    stages = {labels["stage"] for labels in series if "stage" in labels}
    assert stages == set(re.findall(r"`(\w+ed)`", get_section("Stages")))
    queries = re.findall(
        r"^[^#\n].*", re.search(r"```promql\n(.*?)```", MANUAL, re.DOTALL)[1], re.M
    )
    assert len(queries) >= 4
    for query in queries:
        wait_until(f"{query} has a result", lambda query=query: prometheus.run_query(query))


def test_alerts_fire_for_a_dead_state_node_and_resolve_when_it_returns(cluster):
    prometheus = Prometheus(cluster)
    firing = '{alertstate="firing", alertname=~"KiroaNodeDown|KiroaNotReady|KiroaDivergence"}'
    assert prometheus.list_alerts(firing) == set()
    cluster.kill_node("state-1-0")
    expected = {("KiroaNodeDown", "state-1-0"), ("KiroaNotReady", None)}
    wait_until("both alerts fire", lambda: prometheus.list_alerts(firing) == expected)
    assert prometheus.run_query('ALERTS{alertname="KiroaPartitionDegraded", partition="1"}')
    cluster.start_node("state-1-0")
    wait_until("both alerts resolve", lambda: not prometheus.list_alerts(firing))


def test_json_logs_of_every_role_carry_the_node_and_the_session(cluster, dense):
    client = cluster.open_client()
    parent, header = client.get_result(1).header, client.get_result(2).header
    roles = set()
    for node in cluster.nodes:
        cluster.kill_node(node)
        for line in (cluster.directory / f"{node}.log").read_text().splitlines():
            event = json.loads(line)
            assert event["node"] == node
            fields = event["fields"]
            if fields["message"] == "stage reached" and fields["height"] == 2:
                assert fields["block_hash"] == header.block_hash.hex()
                assert parent.lineage.hex()[:8] in fields["base_version"]
                roles.add(node.split("-")[0])
    assert roles == set(ROLE_SECTIONS)
