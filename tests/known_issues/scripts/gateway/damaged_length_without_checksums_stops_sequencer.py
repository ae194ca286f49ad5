"""A flipped bit in a length of a long-committed block stops the devnet if the block file has no checksums, as at the first
start after the upgrade. The cluster and the index are intact. With --control, the checksums exist.
"""

from block_files import *


def run_case(fixture):
    write_genesis(fixture)
    fixture.start_devnet()
    commit_payments(range(10))
    fixture.stop_devnet()
    path = fixture.directory / "blocks.bin"
    content = bytearray(path.read_bytes())
    offset = next(offset for _, offset, transactions in parse_block_file(path) if transactions)
    content[offset + 52] ^= 1  # The length of the first transaction.
    path.write_bytes(content)
    if not IS_CONTROL:
        path.with_name("blocks.bin.checksums").unlink()
    error = get_start_error(fixture)
    return bool(error), error or "the devnet serves"


run_script(run_case)
