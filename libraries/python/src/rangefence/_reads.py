"""The calls that read, and the view through which a function reads in steps."""

import builtins
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Iterator
from itertools import chain
from typing import Any, TypeVar

from rangefence._answers import Entry, Key, Listing, entry_of, to_bytes
from rangefence._errors import ReadError

T = TypeVar("T")
Clause = tuple[bytes, bytes]
Answers = dict[Clause, Any]
Send = Callable[[list[bytes]], list[Any]]

CLAUSES_IN_A_COMMAND = 1024


def _clauses(kind: bytes, names: Iterable[Key]) -> list[Clause]:
    if isinstance(names, (str, bytes)):
        raise TypeError("expected several keys or prefixes, such as a list, not a single one")
    return [(kind, to_bytes(name)) for name in names]


class Reader(ABC):
    """A client or a snapshot. All that one call returns is as of one instant."""

    def get(self, key: Key) -> Entry:
        return self.read([key])[0][0]

    def get_all(self, keys: Iterable[Key]) -> builtins.list[Entry]:
        return self.read(keys)[0]

    def list(self, prefix: Key, *, values: bool = False) -> Listing:
        """Lists all keys under a prefix, which must hold a whole {tag}."""
        return self.read(prefixes=[prefix], values=values)[1][0]

    def list_all(self, prefixes: Iterable[Key], *, values: bool = False) -> builtins.list[Listing]:
        return self.read(prefixes=prefixes, values=values)[1]

    def read(
        self, keys: Iterable[Key] = (), prefixes: Iterable[Key] = (), *, values: bool = False
    ) -> tuple[builtins.list[Entry], builtins.list[Listing]]:
        """Does get_all and list_all in one round trip."""
        gets = _clauses(b"GET", keys)
        lists = _clauses(b"VALUES" if values else b"LIST", prefixes)
        found = self._answer(dict.fromkeys(gets + lists))
        return (
            [entry_of(*found[clause]) for clause in gets],
            [Listing(clause[1], found[clause]) for clause in lists],
        )

    @abstractmethod
    def _answer(self, clauses: dict[Clause, None]) -> Answers: ...


class Snapshot(Reader):
    """The data as of one instant. It is good until the function that was given it ends."""

    def __init__(self, send: Send, deadline: float, token: bytes, known: Answers) -> None:
        self._send = send
        self._deadline = deadline
        # The answers are in the token's order. They are one value, so no exception can part them.
        self._seen = token, known
        self._lock = threading.RLock()  # An interruption may leave it held.
        self._changed = False
        self._ended = False

    def _answer(self, clauses: dict[Clause, None]) -> Answers:
        with self._lock:
            if self._ended:
                raise RuntimeError("a snapshot may be used only until its function has ended")
            new = [clause for clause in clauses if clause not in self._seen[1]]
            for start in range(0, len(new), CLAUSES_IN_A_COMMAND):
                self._step(new[start : start + CLAUSES_IN_A_COMMAND])
            if self._changed:
                raise ReadError("a key of the snapshot has changed; the read starts again")
            return self._seen[1]

    def _step(self, new: builtins.list[Clause]) -> None:
        if time.monotonic() >= self._deadline:
            raise ReadError("the snapshot's time is up")
        token, known = self._seen
        token, earlier, answers = self._send([b"RF.STEP", token, *chain(*new)])
        if earlier is not None:
            self._changed = True
            known = dict(zip(known, earlier, strict=True))
        self._seen = token, known | dict(zip(new, answers, strict=True))

    def _end(self) -> bool:
        """Says whether what the function made of this view stands."""
        with self._lock:
            self._ended = True
            return not self._changed


def _finished(result: T) -> T:
    """These are all true, whatever they would come to, and would read after the view has ended."""
    if not isinstance(result, (Awaitable, Iterator, AsyncIterator)):
        return result
    if isinstance(result, Coroutine):
        result.close()  # Or Python would also warn that it was never awaited.
    raise TypeError(
        f"a snapshot's function must return a finished result, not a {type(result).__name__}:"
        " use a plain def with no yield, and put an iterator into list() or any()"
    )


def read_in_steps(send: Send, reader: Callable[[Snapshot], T], timeout: float) -> T:
    """A later run begins with all that the run before it asked for, as of one newer instant."""
    view = Snapshot(send, time.monotonic() + timeout, b"0", {})
    while True:
        try:
            result = reader(view)
        except Exception:
            if view._end():
                raise
        else:
            if view._end():
                return _finished(result)
        view = Snapshot(send, view._deadline, *view._seen)
