"""Copies in this process, under the leases of a gateway on the same host (U1, U2).

Nothing runs in the background or answers the gateway, so a busy, idle or frozen process delays no
write. In any doubt a copy does not count, and the gateway is asked.
"""

import struct
import sys
import time
from collections import OrderedDict
from collections.abc import Generator, Iterable
from dataclasses import dataclass
from itertools import count
from typing import Any, NamedTuple

from redis import ConnectionPool
from redis.asyncio import ConnectionPool as AsyncConnectionPool

from rangefence._answers import Answers, Clause, Listing, to_text
from rangefence._board import Board, Term
from rangefence._errors import ReadError

DEFAULT_MEMORY = 32 << 20

Pool = ConnectionPool | AsyncConnectionPool

_HEAD = struct.Struct("<3q")
_ROW = struct.Struct("<5q")
_CONTACT_MILLIS = 1000
_RETRY_MILLIS = 10_000
_ROUNDING_MILLIS = 2
_COPY_BYTES = 600
_LISTED_KEY_BYTES = 130
_RECALL_BYTES = 100

_serials = count()


@dataclass(slots=True)
class Copy:
    answer: Any
    ticket: int
    term: Term
    serial: int
    size: int


@dataclass(slots=True)
class Clocks:
    """How far the gateway's clocks are ahead of ours at most, and until when we go by that."""

    monotonic: int
    wall: int
    good_until: int
    good_until_wall: int


class Shelf:
    """The copies under one board, of one user. The oldest leave first."""

    def __init__(self, board: Board, user: str, clocks: Clocks) -> None:
        self.board = board
        self.user = user
        self.clocks = clocks
        self.held: OrderedDict[Clause, Copy] = OrderedDict()
        self.size = 0

    def put(self, clause: Clause, copy: Copy, limit: int) -> None:
        self.drop(clause)
        if copy.size > limit // 4:
            return
        self.size += copy.size
        self.held[clause] = copy
        while self.size + _RECALL_BYTES * len(self.board.recalled) > limit:
            try:
                oldest = self.held.popitem(last=False)[1]
            except KeyError:
                self.size = 0
                return
            self.size -= oldest.size

    def drop(self, clause: Clause) -> None:
        if (copy := self.held.pop(clause, None)) is not None:
            self.size -= copy.size


class Sight:
    """Tells which copies were storage's latest all the time from a mark until it was taken."""

    __slots__ = ("_mark", "_monotonic", "_wall", "shelf")

    def __init__(self, shelf: Shelf, mark: int, monotonic: int, wall: int) -> None:
        self.shelf = shelf
        self._mark = mark
        self._monotonic = monotonic
        self._wall = wall

    def take(self, clauses: Iterable[Clause], into: Answers) -> bool:
        """Adds the answers that it has and `into` lacks. Says whether that has them all now."""
        held, recalled = self.shelf.held.get, self.shelf.board.recalled
        complete = True
        for clause in clauses:
            if clause not in into:
                copy = held(clause)
                # The term first: another thread may apply a recall, and then extend it (R4).
                if (
                    copy is not None
                    and copy.term.monotonic > self._monotonic
                    and copy.term.wall > self._wall
                    and copy.ticket not in recalled
                    and copy.serial < self._mark
                ):
                    into[clause] = copy.answer
                else:
                    complete = False
        return complete


def _now() -> tuple[int, int]:
    return time.monotonic_ns() // 1_000_000, time.time_ns() // 1_000_000


class Copies:
    """Those of one pool of redis-py. They count only while its settings name their user."""

    def __init__(self, pool: Pool, memory: int) -> None:
        self._pool = pool
        self._memory = memory
        self._shelf: Shelf | None = None
        self._uses = 0
        self._retry_at = _now()[0]

    @staticmethod
    def of(pool: Pool, memory: int) -> "Copies":
        """They are kept on the pool, so that a client for each request finds them too."""
        if memory < 0:
            raise ValueError("copy_memory must be a number of bytes, or 0 for no copies")
        shared: dict[int, Copies] = vars(pool).setdefault("_rangefence_copies", {})
        return shared.get(memory) or shared.setdefault(memory, Copies(pool, memory))

    def _user(self) -> str | None:
        """Whom the next connection would log in as. None if the application's code decides."""
        settings = self._pool.connection_kwargs
        if settings.get("credential_provider") or settings.get("redis_connect_func"):
            return None
        return settings.get("username") or ("default" if settings.get("password") else "")

    @staticmethod
    def mark() -> int:
        return next(_serials)

    def sight(self, mark: int) -> Sight | None:
        shelf = self._shelf
        if shelf is None or shelf.user != self._user():
            return None
        clocks, (monotonic, wall) = shelf.clocks, _now()
        if monotonic >= clocks.good_until or wall >= clocks.good_until_wall:
            return None
        if not shelf.board.catch_up():
            return None
        return Sight(shelf, mark, monotonic + clocks.monotonic, wall + clocks.wall)

    def count_use(self) -> None:
        """The gateway keeps its leases alive only for as long as it hears that they are used."""
        self._uses += 1

    def forget(self, keys: Iterable[bytes]) -> None:
        if (shelf := self._shelf) is not None:
            for key in keys:
                shelf.drop("G" + to_text(key))

    def ask(
        self, verb: bytes, words: list[bytes]
    ) -> Generator[list[bytes], Any, tuple[Any, "Offer | None"]]:
        """Sends a read, and asks for subleases unless this gateway has lately had none to give."""
        sent = _now()
        if self._memory and sent[0] >= self._retry_at and self._user() is not None:
            uses, self._uses = min(self._uses, 1_000_000), 0
            try:
                reply, name, table, user = yield [verb + b".SUBLET", b"%d" % uses, *words]
            except ReadError as error:
                if not str(error).startswith("unknown command"):  # As from a gateway of 0.4.1.
                    raise
                self._do_without()
            else:
                if name is not None and user.decode() == self._user():
                    return reply, Offer(name, table, user.decode(), sent)
                self._do_without()
                return reply, None
        return (yield [verb, *words]), None

    def close(self) -> None:
        """Drops the copies, and closes the board. A later read opens it again."""
        shelf, self._shelf = self._shelf, None
        if shelf is not None:
            shelf.board.end()

    def _do_without(self) -> None:
        self.close()
        self._retry_at = _now()[0] + _RETRY_MILLIS

    def keep(self, offer: "Offer", answers: Answers) -> None:
        """Takes the answers to the command's own clauses, in their order."""
        position, monotonic, wall = _HEAD.unpack_from(offer.table)
        clocks = Clocks(
            monotonic - offer.sent[0] + _ROUNDING_MILLIS,
            wall - offer.sent[1] + _ROUNDING_MILLIS,
            offer.sent[0] + _CONTACT_MILLIS,
            offer.sent[1] + _CONTACT_MILLIS,
        )
        shelf = self._shelf_for(offer, position, clocks)
        if shelf is None or position < shelf.board.start or not shelf.board.catch_up():
            return
        shelf.clocks = clocks
        clauses = list(answers)
        for index, ticket, serial, until, until_wall in _ROW.iter_unpack(offer.table[_HEAD.size :]):
            clause, term = clauses[index], shelf.board.extend(serial, until, until_wall)
            answer, held = answers[clause], shelf.held.get(clause)
            if held is None or held.ticket != ticket or held.term is not term:
                copy = Copy(answer, ticket, term, next(_serials), _size_of(clause, answer))
                shelf.put(clause, copy, self._memory)

    def _shelf_for(self, offer: "Offer", position: int, clocks: Clocks) -> Shelf | None:
        shelf = self._shelf
        if shelf is not None and shelf.board.name == offer.name and shelf.user == offer.user:
            shelf.board.catch_up()
            outgrown = _RECALL_BYTES * len(shelf.board.recalled) > self._memory // 4
            if not shelf.board.ended and not outgrown:
                return shelf
        self.close()
        try:
            self._shelf = shelf = Shelf(Board(offer.name, position), offer.user, clocks)
        except OSError:
            self._do_without()
            return None
        return shelf


class Offer(NamedTuple):
    name: bytes
    table: bytes
    user: str
    sent: tuple[int, int]


def _size_of(clause: Clause, answer: Any) -> int:  # noqa: ANN401
    if isinstance(answer, Listing):
        own = 2 * sum(map(len, answer._keys)) + _LISTED_KEY_BYTES * len(answer)
    else:
        own = len(answer[0] or b"")
    return _COPY_BYTES + sys.getsizeof(clause) + own
