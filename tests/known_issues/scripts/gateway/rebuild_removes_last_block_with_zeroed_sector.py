"""A rebuild takes a zeroed sector in the last committed block for a power loss, and removes that block, if the checksums were
copied before it. It must keep every payment or refuse. With --control, the checksums have that block.
"""

from block_files import *

SECTOR_BYTES = 512


def run_case(fixture):
    write_genesis(fixture)
    fixture.start_devnet()
    commit_payments(range(2))
    source = fixture.directory
    checksums = (source / "blocks.bin.checksums").read_bytes()
    reports = commit_successfully([sign_transfer(PAYER, PAYEE, 10, nonce) for nonce in range(2, 42)])
    require(len({report["height"] for report in reports}) == 1, "the 40 payments are in several blocks")
    fixture.stop_devnet()
    blocks, content = parse_block_file(source / "blocks.bin"), bytearray((source / "blocks.bin").read_bytes())
    require(len(blocks[-1][2]) == 40, "the last block lacks the 40 payments")
    offset = (blocks[-1][1] // SECTOR_BYTES + 2) * SECTOR_BYTES
    content[offset : offset + SECTOR_BYTES] = bytes(SECTOR_BYTES)
    fixture.directory = fixture.root / "rebuilt"
    fixture.directory.mkdir()
    (fixture.directory / "blocks.bin").write_bytes(content)
    (fixture.directory / "blocks.bin.checksums").write_bytes((source / "blocks.bin.checksums").read_bytes() if IS_CONTROL else checksums)
    if error := get_start_error(fixture):
        return False, f"the rebuild was refused: {error}"
    balance = get_balance(PAYEE)
    return balance != 420, f"the rebuilt devnet serves the balance {balance}, expected 420"


run_script(run_case)
