"""A service beside a gateway. It fails unless copies answer it, and follow each write."""

import sys
import time
import tomllib
from pathlib import Path

import redis
from rangefence import Client


class CountedConnection(redis.SSLConnection):
    sends = 0

    def send_packed_command(self, command: list[bytes], check_health: bool = True) -> None:
        CountedConnection.sends += 1
        super().send_packed_command(command, check_health)


def connect(port: int, keys: Path) -> Client:
    login = tomllib.loads((keys / "login").read_text())
    pool = redis.ConnectionPool(
        connection_class=CountedConnection,
        host="localhost",
        port=port,
        ssl_ca_certs=str(keys / "ca.pem"),
        username=login["user"],
        password=login["secret"],
    )
    return Client(redis.Redis(connection_pool=pool))


def read_until_a_copy_answers(client: Client, expected: bytes) -> None:
    give_up = time.monotonic() + 300
    while time.monotonic() < give_up:
        before = CountedConnection.sends
        assert client.get("grant").value == expected
        if CountedConnection.sends == before:
            return
    raise AssertionError("every read went to the gateway")


reader, writer = (connect(int(sys.argv[1]), Path(sys.argv[2])) for _ in range(2))
for value in b"allowed", b"revoked":
    writer.put("grant", value, if_version=writer.get("grant").version)
    read_until_a_copy_answers(reader, value)
assert CountedConnection.sends > 0
