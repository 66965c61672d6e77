"""Reads one group after another until its input ends, and prints what it has counted.

The file `floors` has the last number that was acknowledged for each group.
"""

import asyncio
import http.client
import json
import os
import random
import select
import signal
import sys
import threading
from collections import Counter
from collections.abc import Callable
from functools import partial

import rangefence
import rangefence.asyncio
from walks import Found, connect, connect_later, walk, walk_later

floors_path, groups, kind, *port = sys.argv[1:]
floors = os.open(floors_path, os.O_RDONLY)
counts: Counter[str] = Counter()
interruptible = False


class Interruption(BaseException):
    pass


def interrupt(*_: object) -> None:
    if interruptible:
        raise Interruption


def begin() -> tuple[int, int]:
    group = random.randrange(int(groups))
    return group, int.from_bytes(os.pread(floors, 1, group))


def judge(floor: int, found: Found) -> None:
    one, two, names, rows = found
    counts["reads"] += 1
    counts["stale"] += any((it - floor) % 256 > 128 for it in [one, *(rows or [])])
    counts["torn"] += (
        one - two not in (0, 1) or names != [str(one)] or rows not in (None, [one], [two])
    )


def goes_on() -> bool:
    return counts["reads"] % 64 > 0 or not select.select([sys.stdin], [], [], 0)[0]


def read(client: rangefence.Client, signalled: bool) -> None:
    global interruptible
    while goes_on():
        group, floor = begin()
        try:
            try:
                interruptible |= signalled
                found = client.snapshot(partial(walk, group=group))
            finally:
                interruptible &= not signalled
            judge(floor, found)
        except rangefence.ReadError:
            counts["failed"] += 1
        except Interruption:
            interruptible = False
            counts["interrupted"] += 1


async def read_in_task(client: rangefence.asyncio.Client) -> None:
    while goes_on():
        group, floor = begin()
        try:
            async with asyncio.timeout(random.choice([0.001, 5])):
                judge(floor, await client.snapshot(partial(walk_later, group=group)))
        except (rangefence.ReadError, TimeoutError):
            counts["failed"] += 1


def read_from_server() -> None:
    server = http.client.HTTPConnection("127.0.0.1", int(port[0]))
    while not select.select([sys.stdin], [], [], 0)[0]:
        group, floor = begin()
        try:
            server.request("GET", f"/{group}")
            reply = server.getresponse()
        except ConnectionError:
            server.close()
            counts["not listening"] += 1
            select.select([sys.stdin], [], [], 0.2)
            continue
        body = reply.read()
        if reply.status != 200:
            counts["crashed"] += 1
        elif found := json.loads(body):
            judge(floor, found)
        else:
            counts["failed"] += 1


async def in_tasks() -> None:
    client = connect_later()
    await asyncio.gather(*(read_in_task(client) for _ in range(4)))


def in_threads(work: Callable[[], None]) -> None:
    threads = [threading.Thread(target=work) for _ in range(3)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def with_signals() -> None:
    signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    read(connect(), True)
    signal.setitimer(signal.ITIMER_REAL, 0)


{
    "asyncio": lambda: asyncio.run(in_tasks()),
    "threads": lambda: in_threads(partial(read, connect(), False)),
    "signals": with_signals,
    "server": lambda: in_threads(read_from_server),
}[kind]()
print(json.dumps(counts))
