"""Sends reads and writes to the gateway, and waits for their replies."""

import builtins
from collections.abc import Callable
from typing import TypeVar, cast

from redis import Redis
from redis.asyncio import Redis as AsyncRedis

from rangefence._answers import Answers, Clause, Key, Version
from rangefence._batch import Batch
from rangefence._connections import connections_of, exchange
from rangefence._copies import DEFAULT_MEMORY, Copies
from rangefence._errors import RangefenceError
from rangefence._protocol import Exchanges, Run, finished, read_at_once, read_locally, write
from rangefence._reads import Reader, Snapshot

T = TypeVar("T")


class Client(Reader):
    """Threads may share it. The address, TLS, login and timeouts are those of `redis`.

    A read that fails raises ReadError. A write returns only if it has committed, and otherwise
    raises ConflictError, RefusedError or UnknownOutcomeError.

    If the gateway is on this host, it keeps up to `copy_memory` bytes of copies, which are as fresh.
    """

    def __init__(self, redis: Redis, *, copy_memory: int = DEFAULT_MEMORY) -> None:
        if isinstance(redis, AsyncRedis):
            raise TypeError("a redis.asyncio.Redis needs rangefence.asyncio.Client")
        self._redis = redis
        self._copies = Copies.of(redis.connection_pool, copy_memory)

    def snapshot(self, reader: Callable[[Snapshot], T], *, timeout: float = 5) -> T:
        """Runs a function whose reads are all as of one instant during this call.

        The function runs again if something that it has read changes meanwhile, so it must have
        no other effect. No step begins after `timeout` seconds. A result that has yet to be
        computed, such as a coroutine or a generator, raises TypeError.
        """
        run = Run.first(self._copies, timeout)
        while True:
            view = Snapshot(run, self._exchange)
            try:
                result = reader(view)
            except Exception:
                if view._end():
                    raise
            else:
                if view._end():
                    return finished(result)
            run = run.next()

    def put(self, key: Key, value: str | bytes, *, if_version: Version) -> Version:
        """Sets a key that still has the version that was read, and returns its new one."""
        return self._write(b"RF.CAS", key, if_version, value)

    def delete(self, key: Key, *, if_version: Version) -> None:
        self._write(b"RF.CAD", key, if_version)

    def commit(self, batch: Batch) -> Version | None:
        """Returns the new version of the keys that it sets, or None if it only checks."""
        version = self._write(b"RF.BATCH", *batch._words)
        return None if version == "OK" else version

    def close(self) -> None:
        """Closes the pool's idle connections, and drops its copies. A later call starts anew."""
        self._copies.close()
        connections_of(self._redis).close_idle()

    def _answer(self, clauses: builtins.list[Clause]) -> Answers:
        if (local := read_locally(self._copies, clauses)) is not None:
            return local
        return self._exchange(read_at_once(self._copies, clauses))

    def _write(self, *words: Key) -> Version:
        return self._exchange(write(self._copies, *words), writes=True)

    def _exchange(self, work: Exchanges[T], *, writes: bool = False) -> T:
        try:
            command = next(work)
            while True:
                try:
                    reply = exchange(self._redis, command, writes=writes)
                except RangefenceError as error:
                    command = work.throw(error)
                else:
                    command = work.send(reply)
        except StopIteration as done:
            return cast(T, done.value)
