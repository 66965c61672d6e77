"""Sends reads and writes to the gateway."""

import builtins
from collections.abc import Callable
from itertools import chain
from typing import Any, TypeVar

from redis import Redis

from rangefence._answers import Key, Version, to_bytes
from rangefence._batch import Batch
from rangefence._connections import connections_of, exchange
from rangefence._errors import ReadError
from rangefence._reads import CLAUSES_IN_A_COMMAND, Answers, Clause, Reader, Snapshot, read_in_steps

T = TypeVar("T")


class Client(Reader):
    """Threads may share it. The address, TLS, login and timeouts are those of `redis`.

    A read that fails raises ReadError. A write returns only if it has committed, and otherwise
    raises ConflictError, RefusedError or UnknownOutcomeError.
    """

    def __init__(self, redis: Redis) -> None:
        self._redis = redis

    def snapshot(self, reader: Callable[[Snapshot], T], *, timeout: float = 5) -> T:
        """Runs a function whose reads are all as of one instant during this call.

        The function runs again if something that it has read changes meanwhile, so it must have
        no other effect. No step begins after `timeout` seconds. A result that has yet to be
        computed, such as a coroutine or a generator, raises TypeError.
        """
        return read_in_steps(self._read, reader, timeout)

    def put(self, key: Key, value: str | bytes, *, if_version: Version) -> Version:
        """Sets a key that still has the version that was read, and returns its new one."""
        return Version(self._write(b"RF.CAS", key, if_version, value))

    def delete(self, key: Key, *, if_version: Version) -> None:
        self._write(b"RF.CAD", key, if_version)

    def commit(self, batch: Batch) -> Version | None:
        """Returns the new version of the keys that it sets, or None if it only checks."""
        reply = self._write(b"RF.BATCH", *batch._words)
        return None if reply == "OK" else Version(reply)

    def close(self) -> None:
        """Closes the connections that no call is using. A later call opens a new one."""
        connections_of(self._redis).close_idle()

    def _answer(self, clauses: dict[Clause, None]) -> Answers:
        if len(clauses) > CLAUSES_IN_A_COMMAND:
            raise ReadError(
                f"too many keys; outside a snapshot the limit is {CLAUSES_IN_A_COMMAND}"
            )
        answers = self._read([b"RF.READ", *chain(*clauses)]) if clauses else []
        return dict(zip(clauses, answers, strict=True))

    def _read(self, words: builtins.list[bytes]) -> builtins.list[Any]:
        reply: builtins.list[Any] = exchange(self._redis, words, writes=False)
        return reply

    def _write(self, *words: Key) -> str:
        reply: bytes = exchange(self._redis, [to_bytes(word) for word in words], writes=True)
        return reply.decode()
