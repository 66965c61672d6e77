"""The client for asyncio. Its answers, batches and errors are those of `rangefence`."""

from rangefence.asyncio._client import Client
from rangefence.asyncio._reads import Reader, Snapshot

__all__ = ["Client", "Reader", "Snapshot"]
