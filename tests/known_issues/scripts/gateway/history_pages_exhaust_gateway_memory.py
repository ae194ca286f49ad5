"""A page is limited by its number of transactions but not by bytes, so 150 requests of 120 bytes take gigabytes of memory.

The account has sent 1,000 payouts of 256 outputs. 150 of the 1,024 connections ask for that page within the rate limit,
and read nothing for 30 s. The gateway must grow by less than 1 GiB. With --control, each payout has one output.
"""

import socket

from local_devnet import *

CONNECTION_COUNT = 150
MAX_GROWTH_MIB = 1024


def read_resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def run_case(fixture):
    payer, payee = derive_key("payer"), derive_key("payee")
    fixture.write_genesis(build_genesis([(payer, 0, 10**9)], {0: derive_key("issuer")}))
    fixture.start_devnet()
    payout = kiroa.Transfer([kiroa.Output(payee.address, 1)] * (1 if IS_CONTROL else 256))
    commit_successfully([sign_operation(payer, payout, nonce, fee=256) for nonce in range(1000)])
    gateway_pid, connections = fixture.find_component("gateway"), []
    initial_mib = peak_mib = read_resident_mib(gateway_pid)
    for _ in range(CONNECTION_COUNT):
        connections.append(socket.create_connection(("127.0.0.1", GATEWAY_PORT)))
        connections[-1].sendall(f"GET /v1/accounts/{payer.address.hex()}/transactions?limit=1000 HTTP/1.1\r\nHost: a\r\n\r\n".encode())
        time.sleep(0.1)
        peak_mib = max(peak_mib, read_resident_mib(gateway_pid))
    for _ in range(150):
        time.sleep(0.1)
        peak_mib = max(peak_mib, read_resident_mib(gateway_pid))
    return peak_mib - initial_mib > MAX_GROWTH_MIB, (
        f"{CONNECTION_COUNT} page requests took the gateway from {initial_mib} to {peak_mib} MiB; it still has {read_resident_mib(gateway_pid)} MiB after 15 s"
    )


run_script(run_case)
