"""The read of one group, whichever program makes it, and the bug that is planted in it.

A group has a counter under two tags, which the writer raises one after the other, and a listing
that changes with the first. If tables are fronted, a row is raised between the two. It moves
between two keys, so one of them has no rows.
"""

import asyncio
import json
import os

import rangefence
import rangefence.asyncio
import redis
import redis.asyncio
from rangefence import _board

Found = tuple[int, int, list[str], list[int] | None]
"""The first counter, the second, the listing's names and the fronted rows."""

SETTINGS = {"socket_timeout": 1, "driver_info": redis.DriverInfo()}
FRONTED = bool(os.environ["SOAK_FRONTED"])


def connect() -> rangefence.Client:
    return rangefence.Client(redis.Redis.from_url(os.environ["GATEWAY_URL"], **SETTINGS))


def connect_later() -> rangefence.asyncio.Client:
    gateway = redis.asyncio.Redis.from_url(os.environ["GATEWAY_URL"], **SETTINGS)
    return rangefence.asyncio.Client(gateway)


def fronted_keys(group: int) -> list[str]:
    return [f"sql/counters/{group}/{parity}" for parity in range(2 * FRONTED)]


def rows_of(entries: list[rangefence.Entry]) -> list[int] | None:
    return [row["n"] for it in entries if it for row in json.loads(it.value)] if FRONTED else None


def walk(view: rangefence.Reader, group: int) -> Found:
    first, second = view.get(f"{{a{group}}}"), view.get(f"{{b{group}}}")
    rows = rows_of([view.get(key) for key in fronted_keys(group)])
    return int(first.value), int(second.value), view.list(f"{{a{group}}}/").names, rows


async def walk_later(view: rangefence.asyncio.Reader, group: int) -> Found:
    rows = rows_of(await view.get_all(fronted_keys(group)))
    names = (await view.list(f"{{a{group}}}/")).names
    await asyncio.sleep(0)
    first, second = await view.get(f"{{a{group}}}"), await view.get(f"{{b{group}}}")
    return int(first.value), int(second.value), names, rows


if os.environ["SOAK_PLANT"] == "recalls":
    _board.Board.recalled = property(lambda _: set(), lambda *_: None)
elif os.environ["SOAK_PLANT"] == "deadlines":
    _board.Term.monotonic = _board.Term.wall = property(lambda _: 1 << 62, lambda *_: None)
