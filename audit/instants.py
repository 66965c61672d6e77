"""Finds reads of several keys that no one instant explains. It uses no versions."""
from bisect import bisect_right
from collections import defaultdict
from itertools import accumulate
from math import inf

from linearize import ABSENT, DOUBTFUL

TORN = "torn:"


def as_head(listing):
    """A shelf's listing counts as a read of its head, after whose value its three items are named."""
    items = listing.value.split(",")
    name = items[0].split(":")[0]
    whole = listing.value == ABSENT or items == [f"{name}:{n}" for n in range(3)]
    return listing._replace(kind="read", key=listing.key.replace("item/", "head"),
                            value=name if whole else TORN + listing.value)


def lifetimes(ops):
    """Maps (key, value) to when it can first have been the latest, and by when it no longer was."""
    known, writes = defaultdict(lambda: inf), defaultdict(list)
    for op in ops:
        if op.outcome == "ok" and op.value != ABSENT:
            known[op.key, op.value] = min(known[op.key, op.value], op.end)
        if op.kind != "read" and op.outcome in ("ok", *DOUBTFUL):
            writes[op.key].append(op)
    spans = {}
    for key, tries in writes.items():
        tries.sort(key=lambda op: op.start)
        starts = [op.start for op in tries]
        landed = [op.end if op.value == ABSENT and op.outcome == "ok" else known[key, op.value] for op in tries]
        first_landed = [*accumulate(reversed(landed), min)][::-1] + [inf]
        for op, by in zip(tries, landed):
            # Whatever is sent after this write has landed comes after it.
            spans[key, op.value] = op.start, first_landed[bisect_right(starts, by)]
        deleted = (key, ABSENT) in spans
        spans[key, ABSENT] = -inf, inf if deleted else first_landed[0]
    return spans


def lifetime(answer, spans):
    return spans.get((answer.key, answer.value), (-inf, inf))


def spans_two_instants(read, spans):
    """One answer was overwritten before the write of another had been sent."""
    bounds = [lifetime(op, spans) for op in read]
    return max(first for first, _ in bounds) > min(last for _, last in bounds)


def shows_part_of_a_batch(read):
    """Answers that must be equal are not: those of one key, or of one set."""
    values = defaultdict(set)
    for op in read:
        values[op.key.split("}")[0] if op.key.startswith("{set") else op.key].add(op.value)
    return any(len(each) > 1 for each in values.values()) or any(op.value.startswith(TORN) for op in read)
