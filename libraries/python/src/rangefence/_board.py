"""Follows the file in which a gateway on this host publishes what becomes of its leases (U1).

There is no lock here. Each notice can be applied twice, and the position moves only afterwards. So
threads may race, and a signal or a fork may come between any two lines.
"""

import os
import struct
import weakref
from contextlib import suppress
from zlib import crc32

NOTICES = 8192
NOTICE = struct.Struct("<4qI4x")
RECALLED, EXTENDED = 1, 2

_WHOLE = 0x2144DF1C
"""The CRC-32 of any bytes that end in their own CRC-32."""


class Term:
    """Until when the leases of one link run, by each of the gateway's clocks."""

    __slots__ = ("monotonic", "wall")

    def __init__(self) -> None:
        self.monotonic = self.wall = -(1 << 63)


class Board:
    """What the notices from `start` on have said. Once it has ended, no copy under it counts."""

    def __init__(self, name: bytes, start: int) -> None:
        """Raises OSError unless this process sees the very file that the gateway writes."""
        device, inode, path = name.split(b":", 2)
        identity = int(device), int(inode)
        if _identity(os.stat(path)) != identity:
            raise FileNotFoundError(path)
        self._file = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        opened = _identity(os.fstat(self._file))
        self._close = weakref.finalize(self, _close_if_still, self._file, opened)
        self._close.atexit = False  # type: ignore[misc]
        if opened != identity:
            self._close()
            raise FileNotFoundError(path)
        self.name = name
        self.start = self._position = start
        self.ended = False
        self.recalled: set[int] = set()
        self._terms: dict[int, Term] = {}

    def end(self) -> None:
        self.ended = True  # First, since the next file that is opened may get the same number.
        self._close()

    def extend(self, serial: int, monotonic: int, wall: int) -> Term:
        """Only once the recalls before this deadline have been applied (R4)."""
        term = self._terms.get(serial) or self._terms.setdefault(serial, Term())
        if monotonic > term.monotonic:
            term.wall = wall
            term.monotonic = monotonic
        return term

    def catch_up(self) -> bool:
        """Says whether it has applied every notice that was published before this call."""
        position, ahead = self._position, 2
        while not self.ended:
            try:
                data = os.pread(self._file, ahead * NOTICE.size, position % NOTICES * NOTICE.size)
            except OSError:
                data = b""
            if self.ended or len(data) < NOTICE.size:
                self.end()
                return False
            for at in range(0, len(data), NOTICE.size):
                notice = data[at : at + NOTICE.size]
                if crc32(notice) != _WHOLE:
                    return False  # Most likely it is being written.
                number, subject, monotonic, wall, kind = NOTICE.unpack(notice)
                if number == position - NOTICES:
                    self._position = position
                    return True
                if number == position and kind == RECALLED:
                    self.recalled.add(subject)
                elif number == position and kind == EXTENDED:
                    self.extend(subject, monotonic, wall)
                else:  # All leases have ended, or the ring has overtaken this reader.
                    self.end()
                    return False
                position += 1
            ahead = 256
        return False


def _close_if_still(file: int, identity: tuple[int, int]) -> None:
    """A daemon closes all its descriptors, after which this number may be one of its own files."""
    with suppress(OSError):
        if _identity(os.fstat(file)) == identity:
            os.close(file)


def _identity(file: os.stat_result) -> tuple[int, int]:
    return file.st_dev, file.st_ino
