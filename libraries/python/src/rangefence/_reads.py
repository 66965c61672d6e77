"""The calls that read, and the view through which a function reads in steps."""

import builtins
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable

from rangefence._answers import Answers, Clause, Entry, Key, Listing, clauses_of, results_of
from rangefence._protocol import Exchanges, Run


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
        clauses = clauses_of(keys, prefixes, values)
        return results_of(clauses, self._answer(clauses))

    @abstractmethod
    def _answer(self, clauses: builtins.list[Clause]) -> Answers: ...


class Snapshot(Reader):
    """The data as of one instant. It is good until the function that was given it ends."""

    def __init__(self, run: Run, exchange: Callable[[Exchanges[None]], None]) -> None:
        self._run = run
        self._exchange = exchange
        self._lock = threading.RLock()  # An interruption may leave it held.

    def _answer(self, clauses: builtins.list[Clause]) -> Answers:
        with self._lock:
            while (answers := self._run.known(clauses)) is None:
                self._exchange(self._run.learn(clauses))
            return answers

    def _end(self) -> bool:
        with self._lock:
            return self._run.end()
