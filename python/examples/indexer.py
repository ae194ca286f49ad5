"""Keeps balances and transaction statuses in SQLite, from the change feed of a cluster.

The feed names a record by its key and a transaction by its position, so the addresses and ids come
from the block file of consensus. One SQLite transaction holds all of a block, with its height, so
the indexer resumes after a crash at exactly the next block. A balance appears at its first change.
It refuses a block file or a cluster whose chain, results or history differ from the indexed one.
"""

import argparse
import sqlite3
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import assert_never

import kiroa

SCHEMA = """
CREATE TABLE IF NOT EXISTS blocks (height INTEGER PRIMARY KEY, state_root BLOB NOT NULL);
-- One row. A recovery starts another history, which may lack indexed blocks.
CREATE TABLE IF NOT EXISTS history (id TEXT PRIMARY KEY);
-- A height does not identify a chain: a restored cluster can commit other blocks at it.
CREATE TABLE IF NOT EXISTS versions (
    height INTEGER PRIMARY KEY, block_hash BLOB NOT NULL, lineage BLOB NOT NULL
);
-- A lineage covers no result: a restored cluster can execute the same blocks under other rules.
CREATE TABLE IF NOT EXISTS results (height INTEGER PRIMARY KEY, header_hash BLOB NOT NULL);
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


def list_accounts(transaction: kiroa.Transaction) -> list[tuple[bytes, int]]:
    """Returns the address and asset of each balance that `transaction` can change.

    The block's fee recipient is not included.
    """
    addresses = [transaction.sender, transaction.fee_payer or transaction.sender]
    leg_accounts = []
    match operation := transaction.operation:
        case kiroa.Transfer():
            addresses += [output.recipient for output in operation.outputs]
        case kiroa.Sweep() | kiroa.Mint():
            addresses.append(operation.recipient)
        case kiroa.BurnFrozen():
            addresses.append(operation.address)
        case kiroa.Capture() | kiroa.Void():
            addresses.append(operation.payer)
        case kiroa.Exchange():
            for leg in operation.legs:
                leg_accounts += [(leg.payer, leg.asset), (leg.recipient, leg.asset)]
        case kiroa.Burn() | kiroa.Hold() | kiroa.SetFrozen() | kiroa.SetIssuer():
            pass
        case kiroa.CreateAsset() | kiroa.SetMinFee() | kiroa.SetAuthority():
            pass
        case _:
            assert_never(operation)
    return [(address, transaction.asset) for address in addresses] + leg_accounts


def create_chain_error(height: int) -> ValueError:
    return ValueError(f"the database has another chain at height {height}; index into a new one")


def check_last_result(database: sqlite3.Connection, client: kiroa.Client) -> None:
    """Fails unless the cluster has the last indexed result. In one history, no result changes."""
    query = """
        SELECT height, state_root, lineage, header_hash
        FROM blocks LEFT JOIN versions USING (height) LEFT JOIN results USING (height)
        WHERE NOT EXISTS (SELECT 1 FROM history) ORDER BY height DESC LIMIT 1
    """
    for height, *stored in database.execute(query).fetchall():
        header = client.get_result(height).header
        expected = header.state_root, header.lineage, header.compute_hash()
        # An earlier version of this program stored only the first one or two.
        if any(value not in (None, other) for value, other in zip(stored, expected, strict=True)):
            raise create_chain_error(height)


def check_earlier_balances(database: sqlite3.Connection, client: kiroa.Client) -> None:
    """Fails if a version of this program without the table `results` indexed rules 2."""
    query = """
        SELECT height FROM blocks LEFT JOIN results USING (height)
        WHERE height = (SELECT max(height) FROM blocks) AND header_hash IS NULL
    """
    for (height,) in database.execute(query).fetchall():
        rules = client.get_result(height).header.rules
        if rules is not None and rules.version >= 2:
            raise ValueError(
                f"an earlier version indexed height {height} under rules 2, and may have stored "
                "wrong balances; index into a new database"
            )


def check_indexed_block(database: sqlite3.Connection, block: kiroa.Block) -> None:
    """Fails if another block was indexed at the height of `block`."""
    query = "SELECT 1 FROM versions WHERE height = ? AND block_hash != ?"
    if database.execute(query, (block.height, block.compute_hash())).fetchone():
        raise create_chain_error(block.height)


def index_block(
    database: sqlite3.Connection, block: kiroa.Block, changes: kiroa.BlockChanges, history_id: str
) -> None:
    """Stores all of `block`, or nothing."""
    if block.compute_hash() != changes.header.block_hash:
        raise ValueError(f"the block file lacks the committed block {changes.header.height}")
    statuses, rows, accounts = changes.list_statuses(), [], set[tuple[bytes, int]]()
    for position, transaction in iter_decoded(block):
        rows.append((transaction.compute_id(), block.height, position, statuses[position].name))
        accounts.update(list_accounts(transaction), [(block.fee_recipient, transaction.asset)])
    balances = [
        (address, asset, str(kiroa.decode_counter(value)))
        for address, asset in accounts
        if (value := changes.records.get(kiroa.derive_balance_key(address, asset))) is not None
    ]
    with database:
        database.executemany("INSERT INTO transactions VALUES (?, ?, ?, ?)", rows)
        database.executemany("REPLACE INTO balances VALUES (?, ?, ?)", balances)
        header = changes.header
        database.execute("INSERT INTO blocks VALUES (?, ?)", (block.height, header.state_root))
        version = block.height, header.block_hash, header.lineage
        database.execute("INSERT INTO versions VALUES (?, ?, ?)", version)
        database.execute("INSERT INTO results VALUES (?, ?)", (block.height, header.compute_hash()))
        database.execute("INSERT OR IGNORE INTO history VALUES (?)", (history_id,))


def open_client(database: sqlite3.Connection, directory: str) -> kiroa.Client:
    """Opens a client in the history that `database` was filled from."""
    (history_id,) = database.execute("SELECT max(id) FROM history").fetchone()
    # The bundle of an added client has only the key of its own role.
    has_query_key = Path(directory, "credentials", "query.key").exists()
    return kiroa.Client(directory, role="query" if has_query_key else None, history_id=history_id)


def index_file(database: sqlite3.Connection, client: kiroa.Client, path: str) -> None:
    check_last_result(database, client)
    check_earlier_balances(database, client)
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
