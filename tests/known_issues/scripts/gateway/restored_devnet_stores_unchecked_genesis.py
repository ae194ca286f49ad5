"""A restored devnet whose block file lacks the blocks up to the restored height stores a foreign --genesis, and then refuses
the chain's own. With --control, the block file is complete.
"""

from block_files import *


def run_case(fixture):
    write_genesis(fixture)
    fixture.start_devnet()
    commit_payments(range(3))
    location, old_directory = fixture.root / "backup", fixture.root / "old"
    fixture.run_command("backup", "--dir", fixture.directory, "--to", location, "--once")
    fixture.stop_devnet()
    fixture.directory.rename(old_directory)
    fixture.run_command("restore", "--from", location, "--dir", fixture.directory, "--shards", 2, "--partitions", 2, "--base-port", BASE_PORT)
    (fixture.directory / "blocks.bin").write_bytes((old_directory / "blocks.bin").read_bytes() if IS_CONTROL else b"")
    write_genesis(fixture, balance=20_000)
    print("with a foreign genesis:", get_start_error(fixture) or "the devnet serves")
    fixture.stop_devnet()
    write_genesis(fixture)
    error = get_start_error(fixture)
    require(not error or "another genesis" in error, f"the devnet has failed for another cause: {error}")
    return bool(error), f"with the chain's own genesis: {error or 'the devnet serves'}"


run_script(run_case)
