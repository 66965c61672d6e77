"""Keys, and what reads find."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, NewType

Key = str | bytes
"""Text is sent as UTF-8. A listed key that is not UTF-8 has surrogate escapes, and can be sent back."""

Version = NewType("Version", str)
"""Names one state of a key, with a value or without. Every write of the key ends it for good."""

Clause = str
"""One thing to read: G, L or V for GET, LIST or VALUES, and then a key or prefix.

Text stays text, since a read that copies answer needs no bytes, and a str remembers its hash.
"""

Answers = dict[Clause, Any]
"""A value and its version for each GET, and a Listing for each other clause. None can change."""

_VERBS = {"G": b"GET", "L": b"LIST", "V": b"VALUES"}
_FRONTED_VERSIONS = range(0b11100 << 58, 0b11110 << 58)


def to_bytes(text: Key) -> bytes:
    if isinstance(text, str):
        return text.encode("utf-8", "surrogateescape")
    if isinstance(text, bytes):
        return text
    raise TypeError(f"expected str or bytes, not {type(text).__name__}")


def to_text(key: bytes) -> str:
    return key.decode("utf-8", "surrogateescape")


@dataclass(slots=True)
class Entry:
    """A key's value, or None, and its version. It is true if the key has a value."""

    value: bytes | None
    version: Version

    def __bool__(self) -> bool:
        return self.value is not None


def _state_of(value: bytes | None, version: bytes) -> tuple[bytes | None, Version]:
    """A gateway of 0.4.1 still gives a fronted key with no rows the value []."""
    no_rows = value == b"[]" and int(version) in _FRONTED_VERSIONS
    return None if no_rows else value, Version(version.decode())


class Listing:
    """All keys under a prefix, in the order of their bytes. It is true if there are any."""

    __slots__ = ("_digest", "_keys", "_names", "_prefix", "_values", "_versions")

    def __init__(self, prefix: bytes, reply: list[Any]) -> None:
        self._prefix = prefix
        self._digest: bytes = reply[0]
        self._keys: list[bytes] = reply[1]
        self._names: list[str] | None = None
        self._versions: list[bytes] | None = reply[2]
        self._values: list[bytes] | None = reply[3]

    @property
    def prefix(self) -> str:
        return to_text(self._prefix)

    @property
    def digest(self) -> str:
        """Stands for these keys and their versions."""
        return self._digest.decode()

    @property
    def keys(self) -> list[str]:
        return [to_text(key) for key in self._keys]

    @property
    def names(self) -> list[str]:
        """The keys without the prefix."""
        if self._names is None:
            start = len(self._prefix)
            self._names = [to_text(key[start:]) for key in self._keys]
        return self._names.copy()

    @property
    def entries(self) -> dict[str, Entry]:
        """Each key's value and version, if the listing was read with values."""
        if self._versions is None or self._values is None:
            raise ValueError("this listing has only keys: read it with values=True")
        return {
            to_text(key): Entry(*_state_of(value, version))
            for key, value, version in zip(self._keys, self._values, self._versions, strict=True)
        }

    def __len__(self) -> int:
        return len(self._keys)

    def __repr__(self) -> str:
        return f"<Listing of {len(self)} keys under {self.prefix!r}>"


def clauses_of(keys: Iterable[Key], prefixes: Iterable[Key], values: bool) -> list[Clause]:
    if isinstance(keys, (str, bytes)) or isinstance(prefixes, (str, bytes)):
        raise TypeError("expected several keys or prefixes, such as a list, not a single one")
    clauses = []
    for kind, names in ("G", keys), ("V" if values else "L", prefixes):
        for name in names:
            clauses.append(kind + (name if type(name) is str else to_text(to_bytes(name))))
    return clauses


def words_of(clauses: Iterable[Clause]) -> list[bytes]:
    return [word for it in clauses for word in (_VERBS[it[0]], to_bytes(it[1:]))]


def results_of(clauses: list[Clause], answers: Answers) -> tuple[list[Entry], list[Listing]]:
    entries, listings = [], []
    for clause in clauses:
        if type(answer := answers[clause]) is Listing:
            listings.append(answer)
        else:
            entries.append(Entry(*answer))
    return entries, listings


def answers_of(clauses: Iterable[Clause], replies: list[Any]) -> Answers:
    return {
        clause: _state_of(*reply) if clause[0] == "G" else Listing(to_bytes(clause[1:]), reply)
        for clause, reply in zip(clauses, replies, strict=True)
    }


def is_same(one: Any, other: Any) -> bool:  # noqa: ANN401
    """For two answers to one clause. Any two absences are the same."""
    if isinstance(one, Listing):
        return bool(one._digest == other._digest)
    return bool(one == other or (one[0] is None and other[0] is None))
