"""Lends a connection to one command at a time, and reuses it only after a whole reply.

A signal's exception can end a call at any line, also in an `except` or `finally` block. So no
answer depends on cleaning up: a connection is lost unless it is put back. redis-py's pool works the
other way round, and takes back connections with a reply outstanding. Only its settings are used.
"""

import os
import queue
from contextlib import suppress
from typing import Any
from weakref import WeakSet

from redis import ConnectionPool, DriverInfo, Redis
from redis.connection import Connection
from redis.exceptions import MaxConnectionsError, RedisError, ResponseError

from rangefence._failures import checked, failure_of

_NAME = DriverInfo(name="rangefence-py", lib_version="")


def named(settings: dict[str, Any]) -> dict[str, Any]:
    """Under redis-py's own name, the gateway would take a first write for one that is resent."""
    return {**settings, "driver_info": _NAME}


class Turn:
    """The right to use one connection. If an exception loses it, another is made."""


class Connections:
    """Those of one process, with the settings and the limit of a pool of redis-py."""

    def __init__(self, settings: ConnectionPool) -> None:
        self.pid = os.getpid()
        self.idle: list[Connection] = []
        # Looked up only now: gevent may replace the class after this module has been imported.
        self.free_turns: queue.SimpleQueue[Turn] = queue.SimpleQueue()
        self._turns: WeakSet[Turn] = WeakSet()
        self._settings = settings

    def await_turn(self) -> Turn:
        with suppress(queue.Empty):
            return self.free_turns.get_nowait()
        turn = Turn()
        if len(self._turns) < self._settings.max_connections:
            self._turns.add(turn)
            return turn
        try:  # Only a BlockingConnectionPool waits.
            return self.free_turns.get(timeout=getattr(self._settings, "timeout", 0))
        except queue.Empty:
            raise MaxConnectionsError("all of max_connections are in use") from None

    def take(self) -> Connection:
        with suppress(IndexError):
            while True:
                connection = self.idle.pop()
                with suppress(RedisError):  # The gateway has closed it.
                    if not connection.can_read():
                        return connection
                connection.disconnect()
        new: Connection = self._settings.connection_class(**named(self._settings.connection_kwargs))
        new.connect()
        return new

    def close_idle(self) -> None:
        with suppress(IndexError):
            while True:
                self.idle.pop().disconnect()


def connections_of(redis: Redis) -> Connections:
    """They are kept on the pool, so that all its users share them, and they end with it."""
    pool = redis.connection_pool
    connections: Connections | None = vars(pool).get("_rangefence")
    if connections is None or connections.pid != os.getpid():
        connections = vars(pool)["_rangefence"] = Connections(pool)
    return connections


def exchange(redis: Redis, command: list[bytes], *, writes: bool) -> Any:  # noqa: ANN401
    """Returns the command's own reply, or raises the error that says what became of it."""
    connections = connections_of(redis)
    turn = connection = None
    try:
        turn = connections.await_turn()
        connection = connections.take()
        # After a resend, a conflict or a refusal could hide the first copy's commit.
        reply = _ask(connection, command) if writes else _ask_with_retries(connection, command)
        answered, connection = connection, None
        connections.idle.append(answered)
    except RedisError as error:
        if connection is not None:
            connections.close_idle()  # Or each would cost a timeout, if their gateway is frozen.
        raise failure_of(error, writes=writes, sent=connection is not None) from error
    finally:
        if turn is not None:
            connections.free_turns.put(turn)
        if connection is not None:
            connection.disconnect()
    return checked(reply, writes=writes)


def _ask(connection: Connection, command: list[bytes]) -> object:
    connection.send_command(*command)
    try:
        return connection.read_response(disable_decoding=True)
    except ResponseError as reply:
        return reply.with_traceback(None)  # Or a cycle would keep the caller's turn alive.


def _ask_with_retries(connection: Connection, command: list[bytes]) -> object:
    return connection.retry.call_with_retry(
        lambda: _ask(connection, command), lambda _: connection.disconnect()
    )
