"""`get_records` with more keys than one request holds, while their version expires."""

import itertools

import pytest
from support import derive_synthetic_key, wait_until

import kiroa

KEYS = [kiroa.derive_nonce_key(index.to_bytes(32)) for index in range(1500)]


def is_expired(client, height):
    try:
        client.get_records(KEYS[1024:], height=height)
    except kiroa.ApiError as error:
        return error.kind == "not_retained"
    return False


@pytest.fixture
def open_reader(start_cluster, monkeypatch):
    cluster = start_cluster("--set replica.retained_version_count=4")
    writer = cluster.open_client()
    fee_recipient = derive_synthetic_key(0, 0).address

    def open_client(expiry_count, **options):
        """After each of the client's first `expiry_count` responses, 8 blocks commit."""
        reader = cluster.open_client(role="query", **options)
        request_records = reader._request_records
        response_indices = itertools.count()

        def request_and_expire(*arguments):
            response = request_records(*arguments)
            if next(response_indices) < expiry_count:
                height = response.header.height
                for next_height in range(height + 1, height + 9):
                    block = kiroa.Block.from_transactions(next_height, fee_recipient, [])
                    writer.submit_block(block)
                wait_until(f"height {height} expires", lambda: is_expired(writer, height))
            return response

        monkeypatch.setattr(reader, "_request_records", request_and_expire)
        return reader

    return open_client


def test_latest_records_are_read_again_if_their_version_expires(open_reader):
    result = open_reader(expiry_count=2).get_records(KEYS)
    assert result.header.height == 16
    assert [record.key for record in result.records] == KEYS


def test_records_of_a_named_height_are_refused_if_it_expires(open_reader):
    with pytest.raises(kiroa.ApiError) as raised:
        open_reader(expiry_count=1).get_records(KEYS, height=0)
    assert raised.value.kind == "not_retained"


def test_latest_records_time_out_if_every_version_expires(open_reader):
    with pytest.raises(kiroa.ClusterTimeoutError, match="1500 keys"):
        open_reader(expiry_count=float("inf"), timeout=5).get_records(KEYS)


def test_latest_records_are_read_again_while_a_replica_is_down(start_cluster, monkeypatch):
    layout = "--shards 1 --partitions 1 --replicas 3"
    cluster = start_cluster("--set replica.retained_version_count=4", layout=layout)
    writer, reader = cluster.open_client(), cluster.open_client(role="query")
    cluster.kill_node("state-0-2")
    blocks = [kiroa.Block.from_transactions(height, bytes(32), []) for height in range(1, 65)]
    request_records = reader._request_records

    def request_and_expire(*arguments):
        response = request_records(*arguments)
        while blocks:
            writer.submit_block(blocks.pop(0))
        return response

    monkeypatch.setattr(reader, "_request_records", request_and_expire)
    result = reader.get_records(KEYS)
    assert result.header.height == 64
    assert [record.key for record in result.records] == KEYS
