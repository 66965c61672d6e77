"""A link is cut, or goes silent, at each byte of a handshake, a command and its reply."""

import socket
from collections.abc import Callable
from contextlib import suppress
from itertools import count

import pytest
import redis
from rangefence import Client, ReadError, RefusedError, UnknownOutcomeError


class Fault:
    """Strikes once, after so many bytes in both directions together."""

    def __init__(self, after: int, error: type[OSError]) -> None:
        self.left = after
        self.error = error

    def pass_a_byte(self) -> None:
        self.left -= 1
        if self.left == -1:
            raise self.error("a planted fault")


class FaultySocket(socket.socket):
    """It stays open after its fault, so the late bytes would reach whoever used it again."""

    fault: Fault

    def sendall(self, data: bytes) -> None:
        for byte in bytes(data):
            self.fault.pass_a_byte()
            super().sendall(bytes([byte]))

    def recv_into(self, buffer: bytearray) -> int:
        self.recv(1, socket.MSG_PEEK)
        self.fault.pass_a_byte()
        return super().recv_into(buffer, 1)


class FaultyConnection(redis.Connection):
    def __init__(self, fault: Fault, **settings: object) -> None:
        super().__init__(**settings)
        self.fault = fault

    def _connect(self) -> socket.socket:
        link = FaultySocket(fileno=super()._connect().detach())
        link.fault = self.fault
        return link


@pytest.mark.parametrize("writes", [False, True], ids=["read", "write"])
@pytest.mark.parametrize("error", [ConnectionResetError, TimeoutError])
def test_a_link_fails_at_each_byte(
    connect: Callable[..., redis.Redis], tag: str, error: type[OSError], writes: bool
) -> None:
    witness = Client(connect())
    witness.put(tag, "allow", if_version=witness.get(tag).version)
    refused, unknown = [], []
    for byte in count():
        key, fault = f"{tag}{byte:04}", Fault(byte, error)
        client = Client(connect(connection_class=FaultyConnection, fault=fault))
        if writes:
            try:
                version = client.put(key, "", if_version=witness.get(key).version)
                assert witness.get(key).version == version
            except RefusedError:
                refused.append(key)
            except UnknownOutcomeError:
                unknown.append(key)
        else:
            with suppress(ReadError):
                assert client.get(tag).value == b"allow"
        if fault.left >= 0:
            break
        assert client.get(tag + "mallory").value is None
    assert byte > 100
    assert bool(refused) == bool(unknown) == writes
    assert not any(witness.get_all(refused))
