"""What to send the gateway, and what its replies mean. Nothing here waits or has a socket.

Work that needs the gateway is a generator, which yields commands and is sent their replies, or
thrown their errors. The blocking client and that for asyncio differ only in how they run one.
"""

import time
from collections.abc import AsyncIterator, Awaitable, Coroutine, Generator, Iterator
from itertools import chain
from typing import Any, NamedTuple, TypeVar

from rangefence._answers import Answers, Clause, Key, Version, answers_of, to_bytes
from rangefence._errors import ReadError

T = TypeVar("T")
Exchanges = Generator[list[bytes], Any, T]

CLAUSES_IN_A_COMMAND = 1024


def write(*words: Key) -> Exchanges[Version]:
    reply: bytes = yield [to_bytes(word) for word in words]
    return Version(reply.decode())


def read_at_once(clauses: list[Clause]) -> Exchanges[Answers]:
    asked = dict.fromkeys(clauses)
    if len(asked) > CLAUSES_IN_A_COMMAND:
        raise ReadError(
            f"too many keys; outside a snapshot the limit is {CLAUSES_IN_A_COMMAND}", "invalid"
        )
    return answers_of(asked, (yield [b"RF.READ", *chain(*asked)])) if asked else {}


class Seen(NamedTuple):
    """What a snapshot knows. It is one value, so that no exception can part its pieces."""

    token: bytes
    answers: Answers
    """In the token's order."""


class Run:
    """One run of a snapshot's function, for one caller at a time."""

    __slots__ = ("_changed", "_deadline", "_ended", "_seen")

    def __init__(self, deadline: float, seen: Seen) -> None:
        self._deadline = deadline
        self._seen = seen
        self._changed = False
        self._ended = False

    @classmethod
    def first(cls, timeout: float) -> "Run":
        return cls(time.monotonic() + timeout, Seen(b"0", {}))

    def next(self) -> "Run":
        """It begins with all that this one asked for, as of one newer instant."""
        return Run(self._deadline, self._seen)

    def known(self, clauses: list[Clause]) -> Answers | None:
        """None if the gateway must be asked first."""
        if self._ended:
            raise RuntimeError("a snapshot may be used only until its function has ended")
        if self._changed:
            raise ReadError("a key of the snapshot has changed; the read starts again", "conflict")
        answers = self._seen.answers
        return answers if all(clause in answers for clause in clauses) else None

    def learn(self, clauses: list[Clause]) -> Exchanges[None]:
        new = [clause for clause in dict.fromkeys(clauses) if clause not in self._seen.answers]
        for start in range(0, len(new), CLAUSES_IN_A_COMMAND):
            yield from self._step(new[start : start + CLAUSES_IN_A_COMMAND])

    def _step(self, new: list[Clause]) -> Exchanges[None]:
        if time.monotonic() >= self._deadline:
            raise ReadError("the snapshot's time is up", "timeout")
        token, answers = self._seen
        token, earlier, replies = yield [b"RF.STEP", token, *chain(*new)]
        if earlier is not None:
            self._changed = True
            answers = answers_of(answers, earlier)
        self._seen = Seen(token, answers | answers_of(new, replies))

    def end(self) -> bool:
        """Says whether what the function made of this run stands."""
        self._ended = True
        return not self._changed


def finished(result: T) -> T:
    """These are all true, whatever they would come to, and would read after the view has ended."""
    if not isinstance(result, (Awaitable, Iterator, AsyncIterator)):
        return result
    if isinstance(result, Coroutine):
        result.close()  # Or Python would also warn that it was never awaited.
    raise TypeError(
        f"a snapshot's function must return a finished result, not a {type(result).__name__}:"
        " put an iterator into list() or any(), and await in an async def of rangefence.asyncio"
    )
