"""Why a call failed. A write has three ways not to commit, and each has a class."""

from typing import Literal

Reason = Literal["invalid", "denied", "conflict", "timeout", "unavailable"]


class RangefenceError(Exception):
    """Any failed read or write. Whether a write was applied is told by the class, not the reason."""

    def __init__(self, message: str = "", reason: Reason = "unavailable") -> None:
        super().__init__(message)
        self.reason = reason


class ReadError(RangefenceError):
    """There is no fresh answer. Deny access, or try again."""


class WriteError(RangefenceError):
    """The write is not known to have committed."""


class ConflictError(WriteError):
    """A condition did not hold, and nothing changed. Read again, and decide again."""


class RefusedError(WriteError):
    """The write was not applied, and never will be."""


class UnknownOutcomeError(WriteError):
    """The write may have been applied, or may still be, as long as its conditions hold."""
