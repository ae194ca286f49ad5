"""One client's stalled uploads take the memory for request bodies, so another's large request fails."""

import json
import socket
from contextlib import ExitStack

from local_devnet import GATEWAY_PORT, IS_CONTROL, build_genesis, derive_key, require, run_script, send_request

CONNECTION_COUNT = 0 if IS_CONTROL else 200
# A body reserves its whole length once 64 KiB of it have arrived.
PARTIAL_REQUEST = b"POST /v1/transactions HTTP/1.1\r\nHost: a\r\nContent-Length: 2097152\r\n\r\n" + b" " * 66_000
LARGE_BODY = json.dumps({"transactions": []}).encode() + b" " * 2_000_000


def run_case(fixture):
    key = derive_key("alice")
    fixture.write_genesis(build_genesis([(key, 0, 1000)], {0: key}))
    fixture.start_devnet()
    with ExitStack() as connections:
        for _ in range(CONNECTION_COUNT):
            connection = socket.create_connection(("127.0.0.1", GATEWAY_PORT), source_address=("127.0.0.2", 0))
            connections.enter_context(connection).sendall(PARTIAL_REQUEST)
        require(send_request("/v1/status")[0] == 200, "a small request failed")
        # The first request can be granted when those before it in the queue time out.
        for _ in range(3):
            status, body = send_request("/v1/transactions", LARGE_BODY)
            if status != 200:
                require(status == 503, f"the large request returned {status}: {body}")
                return True, f"beside {CONNECTION_COUNT} stalled uploads of another address: {body['error']['message']}"
    return False, "the large requests were answered"


run_script(run_case)
