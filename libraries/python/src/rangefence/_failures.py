"""Turns what redis-py reports into the error that says what became of a command, and why."""

from typing import get_args

from redis import exceptions

from rangefence._errors import (
    ConflictError,
    RangefenceError,
    ReadError,
    Reason,
    RefusedError,
    UnknownOutcomeError,
)

_OUTCOMES = {"CONFLICT": ConflictError, "UNKNOWN": UnknownOutcomeError}
_BY_FIRST_WORD: dict[str, Reason] = {
    "CONFLICT": "conflict",
    "CROSSSLOT": "invalid",
    "ERR": "invalid",
    "NOPERM": "denied",
}
_BY_LAST_WORD: dict[str, Reason] = {f"({reason})": reason for reason in get_args(Reason)}


def failure_of(error: exceptions.RedisError, *, writes: bool, sent: bool) -> RangefenceError:
    """For a command that got no reply of its own."""
    logged_out = isinstance(error, exceptions.AuthenticationError)
    silent = isinstance(error, exceptions.TimeoutError)
    reason: Reason = "denied" if logged_out else "timeout" if silent else "unavailable"
    if not writes:
        return ReadError(str(error), reason)
    return (UnknownOutcomeError if sent and not logged_out else RefusedError)(str(error), reason)


def checked(reply: object, *, writes: bool) -> object:
    """Raises if the gateway's reply is an error."""
    if not isinstance(reply, exceptions.ResponseError):
        return reply
    text = str(reply)
    word = reply.status_code or text.partition(" ")[0]  # redis-py cuts off those that it knows.
    reason = _BY_LAST_WORD.get(text.rpartition(" ")[2]) or _BY_FIRST_WORD.get(word, "unavailable")
    raise (_OUTCOMES.get(word, RefusedError) if writes else ReadError)(text, reason)
