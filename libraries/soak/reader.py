"""Reads one group after another until its input ends, and prints what it has counted.

A group has a counter under two tags, which the writer raises one after the other, and a listing
that changes with the first. The file `floors` has the last number that was acknowledged for each.
"""

import asyncio
import json
import os
import random
import select
import signal
import sys
import threading
from collections import Counter

import rangefence
import rangefence.asyncio
import redis
import redis.asyncio
from rangefence import _board

kind, url, floors_path, groups, plant = sys.argv[1:]
floors = os.open(floors_path, os.O_RDONLY)
counts: Counter[str] = Counter()
interruptible = False
SETTINGS = {"socket_timeout": 1, "driver_info": redis.DriverInfo()}


class Interruption(BaseException):
    pass


def interrupt(*_: object) -> None:
    if interruptible:
        raise Interruption


def begin() -> tuple[int, int]:
    group = random.randrange(int(groups))
    return group, int.from_bytes(os.pread(floors, 1, group))


def judge(floor: int, first: rangefence.Entry, second: rangefence.Entry, names: list[str]) -> None:
    one, two = int(first.value), int(second.value)
    counts["reads"] += 1
    counts["stale"] += (one - floor) % 256 > 128
    counts["torn"] += one - two not in (0, 1) or names != [str(one)]


def goes_on() -> bool:
    return counts["reads"] % 64 > 0 or not select.select([sys.stdin], [], [], 0)[0]


def read(client: rangefence.Client, signalled: bool) -> None:
    global interruptible
    while goes_on():
        group, floor = begin()

        def walk(view: rangefence.Reader, group: int = group) -> tuple:
            first, second = view.get(f"{{a{group}}}"), view.get(f"{{b{group}}}")
            return first, second, view.list(f"{{a{group}}}/").names

        try:
            try:
                interruptible |= signalled
                found = client.snapshot(walk)
            finally:
                interruptible &= not signalled
            judge(floor, *found)
        except rangefence.ReadError:
            counts["failed"] += 1
        except Interruption:
            interruptible = False
            counts["interrupted"] += 1


async def read_in_task(client: rangefence.asyncio.Client) -> None:
    while goes_on():
        group, floor = begin()

        async def walk(view: rangefence.asyncio.Reader, group: int = group) -> tuple:
            names = (await view.list(f"{{a{group}}}/")).names
            await asyncio.sleep(0)
            return await view.get(f"{{a{group}}}"), await view.get(f"{{b{group}}}"), names

        try:
            async with asyncio.timeout(random.choice([0.001, 5])):
                judge(floor, *await client.snapshot(walk))
        except (rangefence.ReadError, TimeoutError):
            counts["failed"] += 1


async def in_tasks() -> None:
    client = rangefence.asyncio.Client(redis.asyncio.Redis.from_url(url, **SETTINGS))
    await asyncio.gather(*(read_in_task(client) for _ in range(4)))


def in_threads() -> None:
    client = rangefence.Client(redis.Redis.from_url(url, **SETTINGS))
    threads = [threading.Thread(target=read, args=[client, False]) for _ in range(3)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def with_signals() -> None:
    signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    read(rangefence.Client(redis.Redis.from_url(url, **SETTINGS)), True)
    signal.setitimer(signal.ITIMER_REAL, 0)


if plant == "recalls":
    _board.Board.recalled = property(lambda _: set(), lambda *_: None)
elif plant == "deadlines":
    _board.Term.monotonic = _board.Term.wall = property(lambda _: 1 << 62, lambda *_: None)
{"asyncio": lambda: asyncio.run(in_tasks()), "threads": in_threads, "signals": with_signals}[kind]()
print(json.dumps(counts))
