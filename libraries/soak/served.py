"""Answers GET /GROUP with that group's read, or with null, under gunicorn or uvicorn."""

import json
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import rangefence
from walks import connect, connect_later, walk, walk_later

client, later = connect(), connect_later()
for _ in range(3):  # So that the workers of a preloading server inherit copies.
    with suppress(rangefence.ReadError):
        client.snapshot(partial(walk, group=0))


def wsgi(request: dict, start: Callable) -> list[bytes]:
    found = None
    with suppress(rangefence.ReadError):
        found = client.snapshot(partial(walk, group=int(request["PATH_INFO"][1:])))
    start("200 OK", [])
    return [json.dumps(found).encode()]


async def asgi(request: dict, _receive: Callable, send: Callable) -> None:
    found = None
    with suppress(rangefence.ReadError):
        found = await later.snapshot(partial(walk_later, group=int(request["path"][1:])))
    await send({"type": "http.response.start", "status": 200})
    await send({"type": "http.response.body", "body": json.dumps(found).encode()})
