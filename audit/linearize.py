"""Searches for an order of one key's operations that explains every answer. It uses no versions.

The search walks through time and keeps every state that the key could be in. A state is a value,
the open operations that have already taken effect, and the doubtful writes that have been used up.
"""
from collections import namedtuple
from math import inf

ABSENT = "-"
UNSEEN = "?"
DOUBTFUL = ("unknown", "closed")

# `test` is any, present, or =VALUE. A doubtful write may land until `deadline`.
Op = namedtuple("Op", "door kind key value test start end outcome version deadline", defaults=[inf])


def holds(test, value):
    return test == "any" or (value != ABSENT if test == "present" else value == test[1:])


def fits(op, value):
    if op.kind == "read":
        return op.value == value
    return holds(op.test, value) != (op.outcome == "conflict")


def changes(op):
    return op.kind != "read" and op.outcome != "conflict"


def timeline(ops):
    """Yields (time, order, what, op). A doubtful write that somebody saw must have happened."""
    first_seen = {}
    for op in ops:
        if op.kind == "read" and op.outcome == "ok" and op.value != ABSENT:
            first_seen[op.value] = min(op.end, first_seen.get(op.value, inf))
    for op in ops:
        if op.outcome in ("ok", "conflict"):
            yield op.start, 0, "open", op
            yield op.end, 1, "close", op
        elif op.kind != "read" and op.outcome in DOUBTFUL:
            if first_seen.get(op.value, -inf) >= op.start:
                yield op.start, 0, "open", op
                yield min(first_seen[op.value], op.deadline), 1, "close", op
            else:
                yield op.start, 0, "offer", op
                yield op.deadline, 1, "withdraw", op


def first_unexplained(ops):
    """Returns the first operation that no order explains, or None."""
    states = {(ABSENT, frozenset(), frozenset())}
    pending, offered = {}, {}
    for _, _, what, op in sorted(timeline(ops), key=lambda event: event[:2]):
        me = id(op)
        if what == "open":
            pending[me] = op
            if not changes(op):
                states = {(v, done | {me} if fits(op, v) else done, used) for v, done, used in states}
        elif what == "offer":
            offered[me] = op
        elif what == "withdraw":
            del offered[me]
        else:
            states = complete(me, states, pending, offered)
            del pending[me]
            if not states:
                return op
    return None


def complete(me, states, pending, offered):
    """The states in which operation `me` has just taken effect, or had already."""
    reached, visited, stack = {}, set(states), list(states)
    while stack:
        value, done, used = state = stack.pop()
        if me in done:
            reached.setdefault((value, done - {me}), []).append(used)
            continue
        for after in successors(state, pending, offered):
            if after not in visited:
                visited.add(after)
                stack.append(after)
    # Of two like states, the one with more doubtful writes in hand can do all that the other can.
    return {(*like, used) for like, uses in reached.items() for used in uses
            if not any(other < used for other in uses)}


def successors(state, pending, offered):
    value, done, used = state
    waiting = {n: op for n, op in pending.items() if n not in done}

    def satisfied_by(new):
        return {n for n, op in waiting.items() if not changes(op) and fits(op, new)}

    for n, op in waiting.items():
        if changes(op) and fits(op, value):
            yield op.value, done | {n} | satisfied_by(op.value), used
    # A doubtful write is spent only when an open operation needs it, and like ones in order.
    tried = set()
    for n, op in offered.items():
        new = ABSENT if op.value == ABSENT else UNSEEN
        if n not in used and (new, op.test) not in tried and fits(op, value):
            tried.add((new, op.test))
            if any(fits(other, new) and not fits(other, value) for other in waiting.values()):
                yield new, done | satisfied_by(new), used | {n}
