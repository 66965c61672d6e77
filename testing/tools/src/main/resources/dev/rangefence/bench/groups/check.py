"""The check from Python, and its SQL. Its input is a setup and then orders, a line of JSON each."""

import asyncio
import json
import random
import statistics
import sys
import time
from collections.abc import Awaitable, Callable, Generator
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg2
import rangefence
import rangefence.asyncio
import redis
import redis.asyncio

Question = tuple[int, str, str, str]
Answer = str | None
setup = json.loads(input())
DATABASE = setup["database"].removeprefix("jdbc:")
SQL = setup["sql"].replace("?", "${}").format(1, 2, 3, 4)


def steps(question: Question) -> Generator[tuple[list[str], list[str]], tuple, Answer]:
    """Each step goes one name down the path, and one level up the groups."""
    user, *names = question
    level = {str(user)}
    principals, path, tag = set(level), ["0"], "{c0}"
    properties, grantees = None, set()
    while level or properties is None:
        keys, grants = [], []
        if len(path) <= len(names):
            keys = [f"{tag}/name/{path[-1]}/{names[len(path) - 1]}"]
        elif properties is None:
            keys, grants = [f"{tag}/ent/{path[-1]}"], [f"{tag}/grant/{it}/" for it in path[1:]]
        entries, listings = yield keys, grants + [f"{{p{it}}}/in/" for it in level]
        if grants:
            properties = entries[0].value.decode()
            grantees = {name for it in listings[: len(grants)] for name in it.names}
        elif keys:
            path.append(entries[0].value.decode())
            tag = f"{{c{path[1]}}}"
        level = {name for it in listings[len(grants) :] for name in it.names} - principals
        principals |= level
    return None if principals.isdisjoint(grantees) else properties


def load(view: rangefence.Reader, question: Question) -> Answer:
    walk, found = steps(question), None
    try:
        while True:
            found = view.read(*walk.send(found))
    except StopIteration as done:
        return done.value


async def load_later(view: rangefence.asyncio.Reader, question: Question) -> Answer:
    walk, found = steps(question), None
    try:
        while True:
            found = await view.read(*walk.send(found))
    except StopIteration as done:
        return done.value


class Timing:
    def __init__(self, seconds: float) -> None:
        self.end = time.perf_counter() + seconds
        self.micros: list[float] = []
        self.wrong = 0

    def questions(self) -> Generator[Question | None, Answer, None]:
        """Is sent the answer to each question, and times and checks it."""
        while len(self.micros) < 2 or time.perf_counter() < self.end:
            user, table = random.choice(setup["users"]), random.choice(setup["tables"])
            began = time.perf_counter()
            answer = yield user["id"], *table["path"]
            self.micros.append((time.perf_counter() - began) * 1e6)
            allowed = user["allowed"][table["index"]] == "1"
            self.wrong += answer != (table["properties"] if allowed else None)
        yield None

    def call(self, ask: Callable[[Question], Answer]) -> None:
        questions, answer = self.questions(), None
        while question := questions.send(answer):
            answer = ask(question)

    async def call_later(self, ask: Callable[[Question], Awaitable[Answer]]) -> None:
        questions, answer = self.questions(), None
        while question := questions.send(answer):
            answer = await ask(question)

    def report(self) -> None:
        cuts = statistics.quantiles(self.micros, n=100, method="inclusive")
        figures = {"p50Micros": cuts[49], "p99Micros": cuts[98], "answers": len(self.micros)}
        print(json.dumps(figures | {"wrong": self.wrong}), flush=True)


def blocking() -> None:
    client = rangefence.Client(redis.Redis.from_url(setup["gateway"]))

    def by_keys(question: Question) -> Answer:
        return client.snapshot(lambda view: load(view, question))

    def connect() -> Callable[[Question], Answer]:
        database = psycopg2.connect(DATABASE)
        database.autocommit = True
        cursor = database.cursor()
        cursor.execute("prepare load as " + SQL)

        def by_sql(question: Question) -> Answer:
            cursor.execute("execute load(%s, %s, %s, %s)", question)
            return (cursor.fetchone() or [None])[0]

        return by_sql

    by_sql = [connect() for _ in range(setup["callers"])]
    with ThreadPoolExecutor(len(by_sql)) as threads:
        for order in map(json.loads, sys.stdin):
            timing = Timing(order["seconds"])
            list(threads.map(timing.call, by_sql if order["sql"] else [by_keys] * len(by_sql)))
            timing.report()


async def in_tasks() -> None:
    client = rangefence.asyncio.Client(redis.asyncio.Redis.from_url(setup["gateway"]))

    def by_keys(question: Question) -> Awaitable[Answer]:
        return client.snapshot(lambda view: load_later(view, question))

    async def connect() -> Callable[[Question], Awaitable[Answer]]:
        query = await (await asyncpg.connect(DATABASE)).prepare(SQL)
        return lambda question: query.fetchval(*question)

    by_sql = [await connect() for _ in range(setup["callers"])]
    for order in map(json.loads, sys.stdin):
        timing = Timing(order["seconds"])
        askers = by_sql if order["sql"] else [by_keys] * len(by_sql)
        await asyncio.gather(*map(timing.call_later, askers))
        timing.report()


if setup["language"] == "asyncio":
    asyncio.run(in_tasks())
else:
    blocking()
