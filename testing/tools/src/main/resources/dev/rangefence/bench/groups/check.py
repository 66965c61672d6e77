"""The check from Python, and its SQL. Its input is lines of JSON: a setup, cases and orders."""

import asyncio
import itertools
import json
import random
import statistics
import sys
import time
from collections.abc import Awaitable, Callable, Generator, Iterator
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


def commands() -> int:
    with redis.Redis.from_url(setup["gateway"]) as gateway:
        return gateway.info()["total_commands_processed"]


class Timing:
    def __init__(self, order: dict, cases: Iterator[tuple[Question, Answer]]) -> None:
        self.sql, self.cases = order["sql"], cases
        self.commands = commands()
        self.end = time.perf_counter() + order["seconds"]
        self.micros: list[float] = []
        self.wrong = 0

    def questions(self) -> Generator[Question | None, Answer, None]:
        """Is sent the answer to each question, and times and checks it."""
        while (began := time.perf_counter()) < self.end or len(self.micros) < 2:
            question, right = next(self.cases)
            answer = yield question
            self.micros.append((time.perf_counter() - began) * 1e6)
            self.wrong += answer != right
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
        figures |= {"wrong": self.wrong, "commands": commands() - self.commands}
        print(json.dumps(figures), flush=True)


def timings() -> Iterator[Timing]:
    cases: list[tuple[Question, Answer]] = []
    for line in map(json.loads, sys.stdin):
        if "cases" in line:
            cases = [
                (
                    tuple(it["question"]),
                    line["properties"][it["question"][3]] if it["allowed"] else None,
                )
                for it in random.sample(line["cases"], len(line["cases"]))
            ]
            print(flush=True)
        else:
            yield (timing := Timing(line, itertools.cycle(cases)))
            timing.report()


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
        for timing in timings():
            list(threads.map(timing.call, by_sql if timing.sql else [by_keys] * len(by_sql)))


async def in_tasks() -> None:
    client = rangefence.asyncio.Client(redis.asyncio.Redis.from_url(setup["gateway"]))

    def by_keys(question: Question) -> Awaitable[Answer]:
        return client.snapshot(lambda view: load_later(view, question))

    async def connect() -> Callable[[Question], Awaitable[Answer]]:
        query = await (await asyncpg.connect(DATABASE)).prepare(SQL)
        return lambda question: query.fetchval(*question)

    by_sql = [await connect() for _ in range(setup["callers"])]
    for timing in timings():
        askers = by_sql if timing.sql else [by_keys] * len(by_sql)
        await asyncio.gather(*map(timing.call_later, askers))


if setup["language"] == "asyncio":
    asyncio.run(in_tasks())
else:
    blocking()
