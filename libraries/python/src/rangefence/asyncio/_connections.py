"""Lends a connection to one command at a time, and reuses it only after a whole reply.

As in the blocking client, a connection is lost unless it is put back. So a call that is cancelled,
even again while it cleans up, leaves its reply to nobody.
"""

import asyncio
from contextlib import suppress
from typing import Any

from redis.asyncio import ConnectionPool, Redis
from redis.asyncio.connection import AbstractConnection
from redis.exceptions import MaxConnectionsError, RedisError, ResponseError

from rangefence._connections import named
from rangefence._failures import checked, failure_of


class Connections:
    """Those of one event loop, with the settings and the limit of a pool of redis-py."""

    def __init__(self, settings: ConnectionPool) -> None:
        self.idle: list[AbstractConnection] = []
        self.turns = asyncio.Semaphore(settings.max_connections)
        self._settings = settings

    async def await_turn(self) -> None:
        try:  # Only a BlockingConnectionPool waits.
            async with asyncio.timeout(
                getattr(self._settings, "timeout", 0) if self.turns.locked() else None
            ):
                await self.turns.acquire()
        except TimeoutError:
            raise MaxConnectionsError("all of max_connections are in use") from None

    async def take(self) -> AbstractConnection:
        while self.idle:
            connection = self.idle.pop()
            with suppress(RedisError):  # The gateway has closed it.
                if not await _can_read(connection):
                    return connection
            await connection.disconnect(nowait=True)
        new = self._settings.connection_class(**named(self._settings.connection_kwargs))
        try:
            await new.connect()
        except BaseException:
            await new.disconnect(nowait=True)
            raise
        return new

    async def close_idle(self) -> None:
        while self.idle:
            await self.idle.pop().disconnect(nowait=True)


async def _can_read(connection: AbstractConnection) -> bool:
    """redis-py 8 has renamed the method, and warns of its old name."""
    can_read = getattr(connection, "can_read", None) or connection.can_read_destructive
    return bool(await can_read())


def connections_of(redis: Redis) -> Connections:
    """They are kept on the pool, so that all its users share them, and they end with it."""
    pool, loop = redis.connection_pool, asyncio.get_running_loop()
    by_loop: dict[asyncio.AbstractEventLoop, Connections] = vars(pool).setdefault("_rangefence", {})
    if loop not in by_loop:
        for other in list(by_loop):
            if other.is_closed():
                by_loop.pop(other, None)
        by_loop[loop] = Connections(pool)
    return by_loop[loop]


async def exchange(redis: Redis, command: list[bytes], *, writes: bool) -> Any:  # noqa: ANN401
    """Returns the command's own reply, or raises the error that says what became of it."""
    connections = connections_of(redis)
    has_turn, connection = False, None
    try:
        await connections.await_turn()
        has_turn = True
        connection = await connections.take()
        # After a resend, a conflict or a refusal could hide the first copy's commit.
        reply = await (_ask if writes else _ask_with_retries)(connection, command)
        answered, connection = connection, None
        connections.idle.append(answered)
    except RedisError as error:
        if connection is not None:
            await connections.close_idle()  # Or each would cost a timeout at a frozen gateway.
        raise failure_of(error, writes=writes, sent=connection is not None) from error
    finally:
        if has_turn:
            connections.turns.release()
        if connection is not None:
            await connection.disconnect(nowait=True)
    return checked(reply, writes=writes)


async def _ask(connection: AbstractConnection, command: list[bytes]) -> object:
    await connection.send_command(*command)
    try:
        return await connection.read_response(disable_decoding=True)
    except ResponseError as reply:
        return reply.with_traceback(None)


async def _ask_with_retries(connection: AbstractConnection, command: list[bytes]) -> object:
    return await connection.retry.call_with_retry(
        lambda: _ask(connection, command), lambda _: connection.disconnect(nowait=True)
    )
