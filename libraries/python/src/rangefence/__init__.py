"""A client of Rangefence's gateway, on redis-py."""

from rangefence._answers import Entry, Key, Listing, Version
from rangefence._batch import Batch
from rangefence._client import Client
from rangefence._errors import (
    ConflictError,
    RangefenceError,
    ReadError,
    Reason,
    RefusedError,
    UnknownOutcomeError,
    WriteError,
)
from rangefence._reads import Reader, Snapshot

__all__ = [
    "Batch",
    "Client",
    "ConflictError",
    "Entry",
    "Key",
    "Listing",
    "RangefenceError",
    "ReadError",
    "Reader",
    "Reason",
    "RefusedError",
    "Snapshot",
    "UnknownOutcomeError",
    "Version",
    "WriteError",
]
