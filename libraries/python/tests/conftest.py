import os
import select
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from functools import partial
from urllib.parse import urlsplit

import pytest
import redis
from rangefence import Client


def without_copies(gateway: redis.Redis) -> Client:
    """For tests of connections, whose reads must all use one."""
    return Client(gateway, copy_memory=0)


class Relay(socketserver.ThreadingTCPServer):
    """Passes connections on to the gateway, and can close one in place of a reply."""

    daemon_threads = True
    lose_reply_to: bytes | None = None
    lost = 0
    sent = b""


class Connection(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        url = urlsplit(os.environ["GATEWAY_URL"])
        doomed = False
        with socket.create_connection((url.hostname, url.port)) as gateway:
            while True:
                source = select.select([self.request, gateway], [], [])[0][0]
                data = source.recv(65536)
                if not data or (doomed and source is gateway):
                    return
                if self.server.lose_reply_to and self.server.lose_reply_to in data:
                    doomed, self.server.lose_reply_to = True, None
                    self.server.lost += 1
                if source is not gateway:
                    self.server.sent += data
                (self.request if source is gateway else gateway).sendall(data)


@pytest.fixture
def relay() -> Iterator[Relay]:
    with Relay(("127.0.0.1", 0), Connection) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.fixture
def relayed(relay: Relay) -> Client:
    """It has redis-py's default retries."""
    return Client(redis.Redis(*relay.server_address))


@pytest.fixture(params=[{}, {"protocol": 3, "decode_responses": True}], ids=["resp2", "resp3"])
def client(request: pytest.FixtureRequest) -> Client:
    return Client(redis.Redis.from_url(os.environ["GATEWAY_URL"], **request.param))


@pytest.fixture(params=[2, 3], ids=["resp2", "resp3"])
def connect(request: pytest.FixtureRequest) -> Callable[..., redis.Redis]:
    """Without driver_info, each connection takes 5,000 lines to look up redis-py's version."""
    url = os.environ["GATEWAY_URL"]
    return partial(
        redis.Redis.from_url, url, protocol=request.param, driver_info=redis.DriverInfo()
    )


@pytest.fixture
def tag(request: pytest.FixtureRequest) -> str:
    return "{" + request.node.name + "}"
