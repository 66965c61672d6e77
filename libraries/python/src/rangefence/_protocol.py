"""What to send the gateway, and what its replies mean. Nothing here waits or has a socket.

Work that needs the gateway is a generator, which yields commands and is sent their replies, or
thrown their errors. The blocking client and that for asyncio differ only in how they run one.
"""

import time
from collections.abc import AsyncIterator, Awaitable, Coroutine, Generator, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

from rangefence._answers import (
    Answers,
    Clause,
    Key,
    Version,
    answers_of,
    is_same,
    to_bytes,
    words_of,
)
from rangefence._copies import Copies
from rangefence._errors import ConflictError, ReadError

T = TypeVar("T")
Exchanges = Generator[list[bytes], Any, T]

CLAUSES_IN_A_COMMAND = 1024

_PLAIN = frozenset([type(None), bool, int, str, bytes, tuple, list, set, dict])


def write(copies: Copies, *words: Key) -> Exchanges[Version]:
    command = [to_bytes(word) for word in words]
    try:
        reply: bytes = yield command
    except ConflictError:
        copies.forget(command)  # The version of a missing key can end with no write, or recall.
        raise
    return Version(reply.decode())


def read_locally(copies: Copies, clauses: list[Clause]) -> Answers | None:
    answers: Answers = {}
    sight = copies.sight(copies.mark())
    if sight is None or not sight.take(clauses, answers) or len(answers) > CLAUSES_IN_A_COMMAND:
        return None
    copies.count_use()
    return answers


def read_at_once(copies: Copies, clauses: list[Clause]) -> Exchanges[Answers]:
    asked = dict.fromkeys(clauses)
    if len(asked) > CLAUSES_IN_A_COMMAND:
        raise ReadError(
            f"too many keys; outside a snapshot the limit is {CLAUSES_IN_A_COMMAND}", "invalid"
        )
    if not asked:
        return {}
    replies, offer = yield from copies.ask(b"RF.READ", words_of(asked))
    answers = answers_of(asked, replies)
    if offer is not None:
        copies.keep(offer, answers)
    return answers


@dataclass(slots=True)
class Seen:
    """What a snapshot knows. It is one value, so that no exception can part its pieces."""

    token: bytes
    remote: Answers
    """What the gateway reads again at each step, in the token's order."""

    answers: Answers
    """Those, and what copies have answered. All are of one instant, except for the doubted."""

    doubted: list[Clause]
    """Copies have answered these, but were not seen to outlast the latest step."""

    mark: int | None
    """From before the instant: that of the latest step, or else the snapshot's start."""

    def has(self, clauses: list[Clause], copies: Copies) -> bool:
        """Takes what copies can answer, and says whether all these are known now."""
        if self.doubted:
            return False
        if all(map(self.answers.__contains__, clauses)):
            return True
        # Each time anew, since the user's rights may have been withdrawn after the instant.
        sight = None if self.mark is None else copies.sight(self.mark)
        return sight is not None and sight.take(clauses, self.answers)


class Run:
    """One run of a snapshot's function, for one caller at a time (U3)."""

    __slots__ = ("_changed", "_copies", "_deadline", "_ended", "_seen")

    def __init__(self, copies: Copies, deadline: float, seen: Seen) -> None:
        self._copies = copies
        self._deadline = deadline
        self._seen = seen
        self._changed = False
        self._ended = False

    @classmethod
    def first(cls, copies: Copies, timeout: float) -> "Run":
        mark = copies.mark() if timeout > 0 else None
        return cls(copies, time.monotonic() + timeout, Seen(b"0", {}, {}, [], mark))

    def next(self) -> "Run":
        """It begins with all that this one asked for, as of one newer instant."""
        return Run(self._copies, self._deadline, self._seen)

    def known(self, clauses: list[Clause]) -> Answers | None:
        """None if the gateway must be asked first."""
        if self._ended:
            raise RuntimeError("a snapshot may be used only until its function has ended")
        if self._changed:
            raise ReadError("a key of the snapshot has changed; the read starts again", "conflict")
        seen = self._seen
        return seen.answers if seen.has(clauses, self._copies) else None

    def learn(self, clauses: list[Clause]) -> Exchanges[None]:
        self._seen.has(clauses, self._copies)
        new = [clause for clause in dict.fromkeys(clauses) if clause not in self._seen.answers]
        while new or self._seen.doubted:
            part = (self._seen.doubted + new[:CLAUSES_IN_A_COMMAND])[:CLAUSES_IN_A_COMMAND]
            yield from self._step(part)
            new = [clause for clause in new if clause not in self._seen.answers]

    def _step(self, part: list[Clause]) -> Exchanges[None]:
        if time.monotonic() >= self._deadline:
            raise ReadError("the snapshot's time is up", "timeout")
        token, remote, answers = self._seen.token, self._seen.remote, self._seen.answers
        mark = self._copies.mark()
        (token, earlier, replies), offer = yield from self._copies.ask(
            b"RF.STEP", [token, *words_of(part)]
        )
        added = answers_of(part, replies)
        if offer is not None:
            self._copies.keep(offer, added)
        if earlier is not None:
            self._changed = True
            remote = answers_of(remote, earlier)
        remote = remote | added
        sight = self._copies.sight(mark)
        local = [clause for clause in answers if clause not in remote]
        outlasting: Answers = {}
        if sight is not None:
            sight.take(local, outlasting)
        if any(it in answers and not is_same(answers[it], added[it]) for it in part):
            self._changed = True
        doubted = [it for it in local if outlasting.get(it) is not answers[it]]
        self._seen = Seen(token, remote, answers | remote, doubted, mark)

    def end(self) -> bool:
        """Says whether what the function made of this run stands."""
        self._ended = True
        if not self._seen.remote:
            self._copies.count_use()
        return not self._changed


def finished(result: T) -> T:
    """These are all true, whatever they would come to, and would read after the view has ended."""
    if type(result) in _PLAIN or not isinstance(result, (Awaitable, Iterator, AsyncIterator)):
        return result
    if isinstance(result, Coroutine):
        result.close()  # Or Python would also warn that it was never awaited.
    raise TypeError(
        f"a snapshot's function must return a finished result, not a {type(result).__name__}:"
        " put an iterator into list() or any(), and await in an async def of rangefence.asyncio"
    )
