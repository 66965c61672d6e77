"""The calls that read, and the view through which a coroutine reads in steps."""

import asyncio
import builtins
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Iterable

from rangefence._answers import Answers, Clause, Entry, Key, Listing, clauses_of, results_of
from rangefence._errors import ReadError
from rangefence._protocol import Exchanges, Run


class Reader(ABC):
    """A client or a snapshot. All that one call returns is as of one instant."""

    async def get(self, key: Key) -> Entry:
        return (await self.read([key]))[0][0]

    async def get_all(self, keys: Iterable[Key]) -> builtins.list[Entry]:
        return (await self.read(keys))[0]

    async def list(self, prefix: Key, *, values: bool = False) -> Listing:
        """Lists all keys under a prefix, which must hold a whole {tag}."""
        return (await self.read(prefixes=[prefix], values=values))[1][0]

    async def list_all(
        self, prefixes: Iterable[Key], *, values: bool = False
    ) -> builtins.list[Listing]:
        return (await self.read(prefixes=prefixes, values=values))[1]

    async def read(
        self, keys: Iterable[Key] = (), prefixes: Iterable[Key] = (), *, values: bool = False
    ) -> tuple[builtins.list[Entry], builtins.list[Listing]]:
        """Does get_all and list_all in one round trip."""
        clauses = clauses_of(keys, prefixes, values)
        return results_of(clauses, await self._answer(clauses))

    @abstractmethod
    async def _answer(self, clauses: builtins.list[Clause]) -> Answers: ...


class Snapshot(Reader):
    """The data as of one instant. Calls that are made side by side travel as one step."""

    def __init__(self, run: Run, exchange: Callable[[Exchanges[None]], Awaitable[None]]) -> None:
        self._run = run
        self._exchange = exchange
        self._lock = asyncio.Lock()
        self._wanted: builtins.list[builtins.list[Clause]] = []

    async def _answer(self, clauses: builtins.list[Clause]) -> Answers:
        while (answers := self._run.known(clauses)) is None:
            self._wanted.append(clauses)
            try:
                await self._step(clauses)
            finally:
                self._wanted.remove(clauses)
        return answers

    async def _step(self, own: builtins.list[Clause]) -> None:
        """A call that is cancelled or fails leaves the others to ask for themselves."""
        async with self._lock:
            await asyncio.sleep(0)  # Lets the other tasks of a gather get this far.
            if self._run.known(own) is not None:
                return
            wanted = [it for each in self._wanted for it in each]
            try:
                await self._exchange(self._run.learn(wanted))
                return
            except ReadError as error:
                if error.reason not in ("denied", "invalid") or wanted == own:
                    raise
            await self._exchange(self._run.learn(own))  # The fault may be another call's.
