"""A client that stops reading, as a paused process does."""

import socket
import ssl
import time
import tomllib

from support import wait_until


def test_node_closes_the_connection_of_a_client_that_takes_no_byte(start_cluster, resources):
    cluster = start_cluster(layout="--shards 1 --partitions 1")
    credentials = cluster.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.crt")
    context.check_hostname = False
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(credentials / "query.crt", credentials / "query.key")
    nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["nodes"]
    connection = resources.enter_context(context.wrap_socket(socket.socket()))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect(("127.0.0.1", nodes["state-0-0"]["port"]))

    def is_closed():
        try:
            connection.sendall(b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n")
        except OSError:
            return True
        return False

    assert not is_closed()
    assert connection.recv(12) == b"HTTP/1.1 200"
    start_time = time.monotonic()
    wait_until("the node closes the connection", is_closed)
    # The kernel's timer ends it after 10 s. Others must get their answer within their 60 s.
    assert time.monotonic() - start_time < 45
