"""The header hash, as docs/ledger.md defines it."""

import json

from blake3 import blake3
from support import run_command


def compute_expected_hashes(vector) -> list[str]:
    """Returns the header hash of each height, from the vector's roots alone."""
    lineage = bytes.fromhex(vector.expected[0]["state_root"])
    version, rules_hash = 0, blake3(b"kiroa/runtime/v1kiroa-ledger").digest()
    hashes = []
    for height, line in enumerate(vector.expected):
        fields = ("block_hash", "state_root", "receipts_root")
        digests = [bytes.fromhex(line.get(field, "00" * 32)) for field in fields]
        if height == 1:
            entry = (1).to_bytes(8, "little") + (1).to_bytes(4, "little")
            version, rules_hash = 1, blake3(b"kiroa/rules/v1" + rules_hash + entry).digest()
        if height > 0:
            lineage = blake3(lineage + digests[0]).digest()
        numbers = height.to_bytes(8, "little") + bytes(8) + version.to_bytes(4, "little")
        preimage = b"".join([b"kiroa/header/v1", numbers, rules_hash, lineage, *digests])
        hashes.append(blake3(preimage).hexdigest())
    return hashes


def test_every_interface_gives_the_specified_header_hash(start_cluster, dense):
    expected = compute_expected_hashes(dense)
    cluster = start_cluster("--set storage.is_feed_enabled=true")
    client = cluster.open_client()
    assert client.get_status().committed.compute_hash().hex() == expected[0]
    arguments = ["--json", "--blocks", dense.directory / "blocks.bin"]
    for output in (
        run_command("submit", "--dir", cluster.directory, *arguments),
        run_command("reference", "--genesis", dense.genesis_path, *arguments),
    ):
        assert [json.loads(line)["header_hash"] for line in output.splitlines()] == expected[1:]
    results = [client.get_result(height) for height in range(len(expected))]
    assert [result.header.compute_hash().hex() for result in results] == expected
    assert next(client.stream_changes(2)).header.compute_hash().hex() == expected[2]
