"""Checks and writes that apply together."""

from typing import Self

from rangefence._answers import Key, Listing, Version, to_bytes


class Batch:
    """Applies whole or not at all. Its keys share one {tag}, and it names each of them once."""

    def __init__(self) -> None:
        self._words: list[bytes] = []

    def put(self, key: Key, value: str | bytes, *, if_version: Version) -> Self:
        return self._add(b"CAS", key, if_version, value)

    def delete(self, key: Key, *, if_version: Version) -> Self:
        return self._add(b"CAD", key, if_version)

    def check(self, key: Key, version: Version) -> Self:
        """Requires that a key which the batch does not write has this version."""
        return self._add(b"IF", key, version)

    def check_empty(self, prefix: Key) -> Self:
        return self._add(b"IFEMPTY", prefix)

    def check_unchanged(self, listing: Listing) -> Self:
        """Requires that the prefix has just the listed keys, with the versions that they had."""
        return self._add(b"IFLIST", listing.prefix, listing.digest)

    def _add(self, *words: Key) -> Self:
        self._words += [to_bytes(word) for word in words]
        return self
