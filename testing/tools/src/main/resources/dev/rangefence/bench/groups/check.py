"""The hot check from Python, beside its SQL. It takes one JSON argument, and prints rows."""

import json
import random
import statistics
import sys
import time

import psycopg2
import redis
from rangefence import Client, Reader

Question = tuple[int, str, str, str]


def load(view: Reader, question: Question) -> str | None:
    """Each round trip goes one name down the path, and one level up the groups."""
    user, *names = question
    principals = level = {str(user)}

    def step(keys: list[str], prefixes: list[str]) -> tuple[list[str], set[str]]:
        nonlocal principals, level
        entries, listings = view.read(keys, prefixes + [f"{{p{it}}}/in/" for it in level])
        level = {name for it in listings[len(prefixes) :] for name in it.names} - principals
        principals = principals | level
        listed = {name for it in listings[: len(prefixes)] for name in it.names}
        return [entry.value.decode() for entry in entries], listed

    path, tag = ["0"], "{c0}"
    for name in names:
        path += step([f"{tag}/name/{path[-1]}/{name}"], [])[0]
        tag = f"{{c{path[1]}}}"
    grants = [f"{tag}/grant/{securable}/" for securable in path[1:]]
    [properties], grantees = step([f"{tag}/ent/{path[-1]}"], grants)
    while level:
        step([], [])
    return properties if principals & grantees else None


def main(setup: dict) -> None:
    client = Client(redis.Redis.from_url("redis://" + setup["gateway"]))
    database = psycopg2.connect(setup["database"].removeprefix("jdbc:"))
    database.autocommit = True
    cursor = database.cursor()
    cursor.execute("prepare load as " + setup["sql"].replace("?", "${}").format(1, 2, 3, 4))

    def by_keys(question: Question) -> str | None:
        return client.snapshot(lambda view: load(view, question))

    def by_sql(question: Question) -> str | None:
        cursor.execute("execute load(%s, %s, %s, %s)", question)
        return (cursor.fetchone() or [None])[0]

    runs: dict[str, list[dict]] = {"python": [], "python, sql": []}
    wrong = 0
    for seconds in setup["seconds"]:
        asked: list[Question] = []
        answers: list[str | None] = []
        micros: dict[str, list[float]] = {name: [] for name in runs}
        end = time.perf_counter() + seconds
        while len(asked) < 2 or time.perf_counter() < end:
            asked.append((random.choice(setup["users"]), *random.choice(setup["paths"])))
            began = time.perf_counter()
            answers.append(by_keys(asked[-1]))
            micros["python"].append((time.perf_counter() - began) * 1e6)
        for question, answer in zip(asked, answers, strict=True):
            began = time.perf_counter()
            wrong += by_sql(question) != answer
            micros["python, sql"].append((time.perf_counter() - began) * 1e6)
        for name, times in micros.items():
            cuts = statistics.quantiles(times, n=100, method="inclusive")
            runs[name].append(
                {
                    "p50Micros": cuts[49],
                    "p99Micros": cuts[98],
                    "perCoreSecond": "NaN",
                    "answers": len(times),
                }
            )
    rows = [
        {"part": "HOT", "system": name, "runs": timed[1:], "wrongAnswers": wrong}
        for name, timed in runs.items()
    ]
    json.dump(rows, sys.stdout)


main(json.loads(sys.argv[1]))
