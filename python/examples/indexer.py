"""Keeps balances and transaction statuses in SQLite, from the change feed of a cluster.

The feed names a record by its key and a transaction by its position, so the addresses and ids come
from the block file of consensus. One SQLite transaction holds all of a block, with its height, so
the indexer resumes after a crash at exactly the next block. A balance appears at its first change.
It refuses a block file or a cluster whose chain or history differs from the indexed one.
"""

import argparse
import sqlite3
from collections.abc import Iterator
from contextlib import closing, suppress

from blake3 import blake3

import kiroa

SCHEMA = """
CREATE TABLE IF NOT EXISTS blocks (height INTEGER PRIMARY KEY, state_root BLOB NOT NULL);
-- One row. A recovery starts another history, which may lack indexed blocks.
CREATE TABLE IF NOT EXISTS history (id TEXT PRIMARY KEY);
-- A height does not identify a chain: a restored cluster can commit other blocks at it.
CREATE TABLE IF NOT EXISTS versions (
    height INTEGER PRIMARY KEY, block_hash BLOB NOT NULL, lineage BLOB NOT NULL
);
-- An amount is text, because SQLite's integers end at 2^63 - 1.
CREATE TABLE IF NOT EXISTS balances (
    address BLOB, asset INTEGER, amount TEXT NOT NULL, PRIMARY KEY (address, asset)
) WITHOUT ROWID;
-- One id can occur several times, and succeed at most once.
CREATE TABLE IF NOT EXISTS transactions (
    id BLOB, height INTEGER, position INTEGER, status TEXT NOT NULL,
    PRIMARY KEY (id, height, position)
) WITHOUT ROWID;
"""


def iter_decoded(block: kiroa.Block) -> Iterator[tuple[int, kiroa.Transaction]]:
    """Yields each transaction with its position. A malformed one has no id and changes nothing."""
    for position, encoded in enumerate(block.iter_transactions()):
        with suppress(ValueError):
            yield position, kiroa.Transaction.decode(encoded)


def list_addresses(transaction: kiroa.Transaction) -> list[bytes]:
    """Returns the addresses whose balance `transaction` can change, except the fee recipient."""
    addresses = [transaction.sender, transaction.fee_payer or transaction.sender]
    match transaction.operation:
        case kiroa.Transfer(outputs=outputs):
            addresses += [output.recipient for output in outputs]
        case kiroa.Sweep(recipient=recipient) | kiroa.Mint(recipient=recipient):
            addresses.append(recipient)
    return addresses


def create_chain_error(height: int) -> ValueError:
    return ValueError(f"the database has another chain at height {height}; index into a new one")


def store_version(database: sqlite3.Connection, header: kiroa.Header) -> None:
    row = header.height, header.block_hash, header.lineage
    database.execute("INSERT INTO versions VALUES (?, ?, ?)", row)


def migrate_database(database: sqlite3.Connection, client: kiroa.Client) -> None:
    """Adds the last block's version to a database that has only state roots."""
    height, state_root = database.execute("SELECT max(height), state_root FROM blocks").fetchone()
    if height and not database.execute("SELECT 1 FROM versions").fetchone():
        with closing(client.stream_changes(height)) as feed:
            header = next(feed).header
        if header.state_root != state_root:
            raise create_chain_error(height)
        with database:
            store_version(database, header)


def check_indexed_block(database: sqlite3.Connection, block: kiroa.Block) -> None:
    """Fails if another block was indexed at the height of `block`."""
    query = "SELECT 1 FROM versions WHERE height = ? AND block_hash != ?"
    if database.execute(query, (block.height, block.compute_hash())).fetchone():
        raise create_chain_error(block.height)


def check_parent(database: sqlite3.Connection, header: kiroa.Header) -> None:
    """Fails unless `header` follows the indexed block below it, if there is one."""
    query = "SELECT lineage FROM versions WHERE height = ?"
    parent = database.execute(query, (header.height - 1,)).fetchone()
    if parent and blake3(parent[0] + header.block_hash).digest() != header.lineage:
        raise create_chain_error(header.height - 1)


def index_block(
    database: sqlite3.Connection, block: kiroa.Block, changes: kiroa.BlockChanges, history_id: str
) -> None:
    """Stores all of `block`, or nothing."""
    if block.compute_hash() != changes.header.block_hash:
        raise ValueError(f"the block file lacks the committed block {changes.header.height}")
    check_parent(database, changes.header)
    statuses, rows, accounts = changes.list_statuses(), [], set()
    for position, transaction in iter_decoded(block):
        rows.append((transaction.compute_id(), block.height, position, statuses[position].name))
        for address in [*list_addresses(transaction), block.fee_recipient]:
            accounts.add((address, transaction.asset))
    balances = [
        (address, asset, str(kiroa.decode_counter(value)))
        for address, asset in accounts
        if (value := changes.records.get(kiroa.derive_balance_key(address, asset))) is not None
    ]
    with database:
        database.executemany("INSERT INTO transactions VALUES (?, ?, ?, ?)", rows)
        database.executemany("REPLACE INTO balances VALUES (?, ?, ?)", balances)
        state_root = changes.header.state_root
        database.execute("INSERT INTO blocks VALUES (?, ?)", (block.height, state_root))
        store_version(database, changes.header)
        database.execute("INSERT OR IGNORE INTO history VALUES (?)", (history_id,))


def open_client(database: sqlite3.Connection, directory: str) -> kiroa.Client:
    """Opens a client in the history that `database` was filled from."""
    (history_id,) = database.execute("SELECT max(id) FROM history").fetchone()
    return kiroa.Client(directory, role="query", history_id=history_id)


def index_file(database: sqlite3.Connection, client: kiroa.Client, path: str) -> None:
    migrate_database(database, client)
    (indexed_height,) = database.execute("SELECT max(height) FROM blocks").fetchone()
    feed = None
    for block in kiroa.read_block_file(path):
        if block.height > (indexed_height or 0):
            feed = feed or client.stream_changes((indexed_height or block.height - 1) + 1)
            index_block(database, block, next(feed), client.history_id)
        else:
            check_indexed_block(database, block)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", required=True, help="a cluster directory or a query bundle")
    parser.add_argument("--blocks", required=True, help="the block file; the run ends with it")
    parser.add_argument("--database", required=True, help="the SQLite file to create or continue")
    arguments = parser.parse_args()
    with closing(sqlite3.connect(arguments.database)) as database:
        database.executescript("PRAGMA journal_mode = WAL;" + SCHEMA)
        with open_client(database, arguments.dir) as client:
            index_file(database, client, arguments.blocks)


if __name__ == "__main__":
    main()
