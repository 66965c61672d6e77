"""Sends reads and writes to the gateway, and awaits their replies."""

import builtins
from collections.abc import Awaitable, Callable
from typing import TypeVar, cast

from redis.asyncio import Redis

from rangefence._answers import Answers, Clause, Key, Version
from rangefence._batch import Batch
from rangefence._copies import DEFAULT_MEMORY, Copies
from rangefence._errors import RangefenceError
from rangefence._protocol import Exchanges, Run, finished, read_at_once, read_locally, write
from rangefence.asyncio._connections import connections_of, exchange
from rangefence.asyncio._reads import Reader, Snapshot

T = TypeVar("T")


class Client(Reader):
    """As `rangefence.Client`, for tasks. Any call may be cancelled at any point.

    A write that is cancelled may have been applied, or may still be, while its conditions hold.
    """

    def __init__(self, redis: Redis, *, copy_memory: int = DEFAULT_MEMORY) -> None:
        if not isinstance(redis, Redis):
            raise TypeError("this client needs a redis.asyncio.Redis")
        self._redis = redis
        self._copies = Copies.of(redis.connection_pool, copy_memory)

    async def snapshot(
        self, reader: Callable[[Snapshot], Awaitable[T]], *, timeout: float = 5
    ) -> T:
        """Runs a coroutine function whose reads are all as of one instant during this call.

        It runs again if something that it has read changes meanwhile, so it must have no other
        effect. No step begins after `timeout` seconds.
        """
        run = Run.first(self._copies, timeout)
        while True:
            try:
                result = await reader(Snapshot(run, self._exchange))
            except Exception:
                if run.end():
                    raise
            else:
                if run.end():
                    return finished(result)
            run = run.next()

    async def put(self, key: Key, value: str | bytes, *, if_version: Version) -> Version:
        """Sets a key that still has the version that was read, and returns its new one."""
        return await self._write(b"RF.CAS", key, if_version, value)

    async def delete(self, key: Key, *, if_version: Version) -> None:
        await self._write(b"RF.CAD", key, if_version)

    async def commit(self, batch: Batch) -> Version | None:
        """Returns the new version of the keys that it sets, or None if it only checks."""
        version = await self._write(b"RF.BATCH", *batch._words)
        return None if version == "OK" else version

    async def close(self) -> None:
        """Closes this loop's idle connections, and drops the copies. A later call starts anew."""
        self._copies.close()
        await connections_of(self._redis).close_idle()

    async def _answer(self, clauses: builtins.list[Clause]) -> Answers:
        if (local := read_locally(self._copies, clauses)) is not None:
            return local
        return await self._exchange(read_at_once(self._copies, clauses))

    async def _write(self, *words: Key) -> Version:
        return await self._exchange(write(self._copies, *words), writes=True)

    async def _exchange(self, work: Exchanges[T], *, writes: bool = False) -> T:
        try:
            command = next(work)
            while True:
                try:
                    reply = await exchange(self._redis, command, writes=writes)
                except RangefenceError as error:
                    command = work.throw(error)
                else:
                    command = work.send(reply)
        except StopIteration as done:
            return cast(T, done.value)
