"""Judges the record in a folder against each promise. Exits with 1 if any falls short."""
import gc
import json
import multiprocessing
import sys
from collections import Counter, defaultdict, namedtuple
from concurrent.futures import ProcessPoolExecutor
from math import inf
from pathlib import Path

import backups
import heirlooms
import instants
from linearize import ABSENT, DOUBTFUL, Op, first_unexplained

SECOND = 10**9
DOORS = ("client", "linked", "gateway")
WAYS = ("leased reads of the holder", "keys read in place", "reads that shared a reply",
        "reads held back until a later write had passed", "copies that a backup confirmed",
        "values that a backup sent", "closed clients whose leases held up no write", "pipelines in RESP3",
        "values withdrawn from a provisional reader", "functions that were run again")
WAYS_OF_FULL_RUNS = ("reads begun together", "large values that were announced", "writes refused in a surge",
                     "copies that outlasted a lapse")
Event = namedtuple("Event", "what start end detail")
RECORD = []  # Forked workers inherit it, which is far quicker than sending it to each.


def grouped(ops, by):
    groups = defaultdict(list)
    for op in ops:
        groups[by(op)].append(op)
    return groups


def named(events, what):
    return [event for event in events if event.what == what]


def spans(events, first, last):
    return zip(named(events, first), named(events, last))


def within(op, event):
    return event.start < op.start and op.end < event.end


def writes(ops):
    return [op for op in ops if op.kind != "read"]


def with_deadline(op, moves):
    """A doubtful write can land only until its range next changes owner."""
    if op.outcome in DOUBTFUL and op.key.startswith("{stall}"):
        return op._replace(deadline=min((m.end for m in moves if m.start > op.end), default=inf))
    return op


def linearizable(ops, events):
    """Promises 1 to 3: each key is linearizable, up to and including the export from storage"""
    moves = named(events, "moved")
    keys = grouped((with_deadline(op, moves) for op in ops if not op.key.startswith("ordered")),
                   lambda op: op.key)
    return f"{len(keys)} keys", [op for op in map(first_unexplained, keys.values()) if op]


def in_order(ops, _):
    """Gateway: a connection's commands take effect in the order sent"""
    # The record has them in that order, and the export last. Nobody else uses their keys.
    keys = grouped((op for op in ops if op.key.startswith("ordered")), lambda op: op.key)
    turns = ([op._replace(start=turn, end=turn + 0.5) for turn, op in enumerate(commands)]
             for commands in keys.values())
    faults = [op for op in map(first_unexplained, turns) if op]
    return f"{sum(map(len, keys.values()))} commands", faults if keys else ["not exercised"]


def applied_once(ops, _):
    """Promise 3: no value has two versions"""
    versioned = (op for op in ops if op.outcome == "ok" and ABSENT not in (op.value, op.version))
    values = grouped({(op.value, op.version) for op in versioned}, lambda pair: pair[0])
    return f"{len(values)} values", [pairs for pairs in values.values() if len(pairs) > 1]


def versions_differ(ops, _):
    """Identity: no version of a key stands for two values"""
    versioned = (op for op in ops if op.outcome == "ok" and ABSENT not in (op.value, op.version))
    versions = grouped({(op.key, op.version, op.value) for op in versioned}, lambda row: row[:2])
    return f"{len(versions)} versions", [rows for rows in versions.values() if len(rows) > 1]


def whole_reads(ops):
    answers = (op for op in ops if op.kind == "read" and op.outcome == "ok" and op.door != "ordered")
    return grouped(answers, lambda op: (op.door, op.start, op.end)).values()


def by_door(firsts, faults):
    counts = Counter("gateway" if op.door == "watcher" else op.door for op in firsts)
    return (", ".join(f"{counts[door]} by {door}" for door in DOORS),
            faults + [f"not exercised: {door}" for door in DOORS if not counts[door]])


def one_instant(ops, _):
    """Promise 5: the keys and listings of one read are as of one instant, across tags"""
    reads = [read for read in whole_reads(ops) if len(read) > 1 and read[0].door not in ("export", "backup")]
    lifetimes = instants.lifetimes(ops)
    return by_door((read[0] for read in reads),
                   [read for read in reads if instants.spans_two_instants(read, lifetimes)])


def under_contention(ops, events):
    """Promise 5: reads are of one instant while writes keep spoiling them"""
    reads = [read for read in whole_reads(ops) if read[0].door == "contended"]
    lifetimes = instants.lifetimes(ops)
    repeated = counted(events)["contended reads with further rounds"]
    paused = counted(events)["paused writes"]
    return (f"{len(reads)} reads, {repeated} with further rounds, {paused} paused writes",
            [read for read in reads if instants.spans_two_instants(read, lifetimes)]
            + ([] if repeated and paused else ["not exercised"]))


def backups_of_one_instant(ops, _):
    """Backups: each is of one instant. The search and the check of batches take it for a read too"""
    reads = grouped((op for op in ops if op.door == "backup"), lambda op: op.start).values()
    lifetimes = instants.lifetimes(ops)
    torn = [(max(read, key=lambda op: instants.lifetime(op, lifetimes)[0]),
             min(read, key=lambda op: instants.lifetime(op, lifetimes)[1]))
            for read in reads if instants.spans_two_instants(read, lifetimes)]
    return f"{len(reads)} backups", torn


def restored(_, events):
    """Backups: a new cluster gets the last one's keys and values, and no others"""
    for event in named(events, "restored"):
        saved, found = event.detail
        return f"{len(saved)} keys", [key for key in saved.keys() | found.keys() if saved.get(key) != found.get(key)]
    return "not checked on PostgreSQL", []


def whole_batches(ops, _):
    """Promise 5: no read, listing or count of deleted keys shows part of a batch, nor does the export"""
    batches = {(op.door, op.start): op for op in ops if op.kind == "batch" and op.outcome == "ok"}
    shelved = (op for op in ops if op.key.startswith(("{set", "{shelf")))
    return by_door(batches.values(), [op for op in ops if op.outcome == "partial"]
                   + [read for read in whole_reads(shelved) if instants.shows_part_of_a_batch(read)])


def whole_pairs(ops, _):
    """Promise 5: a batch stays whole when it queues among writes of only one of its keys"""
    reads = [{op.key: op.value for op in read} for read in whole_reads(op for op in ops if op.key.startswith("{pair}"))]
    batched = [read for read in reads if read["{pair}first"].endswith("pair")]
    return (f"{len(batched)} of {len(reads)} reads showed a batch last",
            [read for read in batched if read["{pair}first"] != read["{pair}second"]] if batched else ["not exercised"])


def one_winner(ops, _):
    """Promise 5: of "create table" and "drop if empty", racing from three doors, one at most succeeds"""
    races = grouped((op for op in writes(ops) if op.key.startswith("{race")), lambda op: op.key).values()
    winners = [[op for op in race if op.outcome == "ok"] for race in races]
    close = sum(any(op.outcome == "conflict" and op.start < won[0].end for op in race)
                for race, won in zip(races, winners) if won)
    return (f"{close} races with overlap",
            [won for won in winners if len(won) > 1] + ([] if close else ["not exercised"]))


def stalled(ops, events):
    """Promise 3: writes did stall through two changes of owner, and none of them landed"""
    last = {op.key: op.value for op in ops if op.door == "export"}
    doubtful = [op for op in writes(ops) if op.key.startswith("{stall}") and op.outcome == "unknown"]
    figures, faults = [], []
    for held, released in spans(events, "held", "released"):
        moves = [m for m in named(events, "moved") if held.end < m.start < released.start]
        # One that began before the hold may have passed it, and one after a move went elsewhere.
        caught = [op for op in doubtful if held.start < op.start and op.end < moves[-2].start]
        lost = [op for op in doubtful if held.start - 2 * SECOND < op.start
                and op.end < moves[-2].start and last[op.key] != op.value]
        figures.append(f"{len(lost)} {held.detail}")
        if held.detail == "before storage":
            faults += [op for op in caught if last[op.key] == op.value]
        if not lost:
            faults.append(f"no write stalled {held.detail}")
    return ", ".join(figures), faults


def back_in_time(ops, events):
    """Promise 4: every door reads and writes every probe key within 30 s, with the fault still on"""
    probes = grouped((op for op in ops if op.key.startswith("probe") and op.door in DOORS),
                     lambda op: (op.kind, op.door, op.key))
    figures, faults = [], []
    for fault, repair in spans(events, "fault", "repair"):
        worst = {"read": 0, "write": 0}
        # An answer during a fault's command may precede the fault. One during a restart is real.
        since = fault.start if fault.detail.startswith("cluster up") else fault.end
        for (kind, *_), tries in probes.items():
            served = min((op.end for op in tries if op.outcome == "ok" and op.start > since
                          and op.end < repair.end), default=inf)
            worst[kind] = max(worst[kind], (served - fault.start) / SECOND)
        figures.append(f"{fault.detail}: reads {worst['read']:.1f} s, writes {worst['write']:.1f} s")
        if max(worst.values()) > 30:
            faults.append(figures[-1])
    return "\n       ".join(figures), faults


def swept(ops, _):
    """Promise 4: with the fault still on, 5,000 keys across all ranges take a write"""
    sweeps = grouped((op for op in writes(ops) if op.door.startswith("sweep")), lambda op: op.door).values()
    return (", ".join(f"slowest {max(op.end - op.start for op in sweep) / SECOND:.1f} s" for sweep in sweeps),
            [op for sweep in sweeps for op in sweep if op.outcome != "ok"] if sweeps else ["not exercised"])


def unaided(_, events):
    """Promise 4: only lost or restored controllers need `recover`"""
    rescues = [event.detail for event in named(events, "rescued")]
    return f"{len(rescues)} other faults needed it", rescues


def older_disks(ops, events):
    """Promise 1: an older disk or a replaced process makes no majority with a peer that lags"""
    acknowledged = [op for op in writes(ops) if op.outcome == "ok"]
    figures, faults = [], []
    for lagging, outdated in spans(events, "lagging", "outdated"):
        at_stake = sum(within(op, lagging) for op in acknowledged)
        figures.append(f"{lagging.detail}: {at_stake} writes while the peer lagged")
        if not at_stake:
            faults.append(f"not exercised: {lagging.detail}")
        # The controllers' turn is judged by the exit code of `status`.
        if not outdated.detail.startswith("controller"):
            faults += [op for op in acknowledged if within(op, outdated)]
    return "\n       ".join(figures), faults


def around(op, events):
    """A client finds an idle connection closed only when it next uses it."""
    return any(op.end > event.start and op.start < event.end + 5 * SECOND for event in events)


def unnoticed(ops, events):
    """Moves, a drain and a rolling restart fail no read and no write. The gateway's clients reconnect"""
    restarts, spells = named(events, "gateway-restart"), named(events, "maintenance")
    seen = {op.value for op in ops if op.kind == "read" and op.outcome == "ok"} - {ABSENT}
    during = [op for op in ops if op.door not in ("closing", "closed", "forbidden", "removed", "rotated")
              and any(e.start < op.start < e.end for e in spells)]

    def only_reconnected(op):
        return (op.door in ("gateway", "ordered", "watcher") and op.outcome in ("closed", "unsent")
                and around(op, restarts) and op.value not in seen)

    slowest = max(op.end - op.start for op in during) / SECOND
    return (f"{len(during)} operations, slowest {slowest:.2f} s",
            [op for op in during if op.outcome not in ("ok", "conflict") and not only_reconnected(op)])


def unrecorded(ops: list[Op], spell: Event) -> list[object]:
    """The faults of one spell on PostgreSQL. Its detail is when the last controller was dead."""
    struck = int(spell.detail)
    tried = [op for op in writes(ops) if struck < op.start < spell.end]
    late = [op for op in ops if op.kind == "read" and struck + 3 * SECOND < op.start < spell.end]
    return [*(op for op in [*tried, *late] if op.outcome == "ok" and op.end < spell.end),
            *([] if tried and late else ["not exercised"])]


def without_controllers(ops, events):
    """Promise 4: while all controllers are down for longer than a lease, no read and no write fails.
       On PostgreSQL no write succeeds, and no read does after 3 s"""
    spells = named(events, "headless")
    during = [op for op in ops if op.door not in ("closing", "closed") and any(within(op, e) for e in spells)]
    if any(spell.detail for spell in spells):
        return (f"{len(during)} operations",
                [fault for spell in spells for fault in unrecorded(ops, spell)])
    late = sum(any(e.start + 7 * SECOND < op.start < e.end for e in spells) for op in writes(during))
    return (f"{len(during)} operations, of which {late} writes after 7 s",
            [op for op in during if op.outcome not in ("ok", "conflict")] + ([] if late else ["not exercised"]))


def rejoined(_, events):
    """Leases: an owner did lose its lease and rejoin, while its clients kept their links"""
    lost = [event.detail for event in named(events, "rejoined")]
    return f"after silences of {', '.join(lost)} s", [] if lost else ["not exercised"]


def fell_back(_, events):
    """Moves: an old owner did take ranges back when the controllers died, but none on PostgreSQL"""
    taken = [event.detail for event in named(events, "fallback")]
    if named(events, "unrecorded"):
        return f"{' and '.join(taken)} ranges", [count for count in taken if int(count)]
    return f"{' and '.join(taken)} ranges", [] if any(map(int, taken)) else ["not exercised"]


def gateway_up(ops, events):
    """The gateway's operations, but for those around the time when it was killed, or cut short by its restart."""
    blackouts, restarts = named(events, "blackout"), named(events, "gateway-restart")
    return [op for op in ops if op.door in ("gateway", "pipeline") and not around(op, blackouts)
            and not (op.outcome in ("closed", "unsent") and around(op, restarts))]


def gateway_answers(ops, events):
    """Gateway: a command is answered within 2 s, in a documented word, and never by closing"""
    ops = gateway_up(ops, events)
    ready = named(events, "ready")[0].end
    single = [op for op in ops if op.kind != "piped" and op.start > ready]
    words = ("ok", "conflict", "refused", "unknown", "failed")
    slowest = max(op.end - op.start for op in single) / SECOND
    return f"{len(single)} answers, slowest {slowest:.2f} s", (
        [op for op in single if op.end - op.start > 2 * SECOND]
        + [op for op in ops if op.outcome not in words])


def gateway_pipelines(ops, events):
    """Gateway: so is a pipelined write, not counting time behind writes that succeeded"""
    piped = (op for op in gateway_up(ops, events) if op.kind == "piped")
    pipelines = grouped(piped, lambda op: (op.door, op.start))
    faults, slowest, longest = [], 0, 0
    for (_, previous), replies in pipelines.items():
        waited = 0
        for op in replies:
            gap, previous = op.end - previous, op.end
            slowest, longest = max(slowest, waited + gap), max(longest, op.end - op.start)
            if waited + gap > 2 * SECOND:
                faults.append(op)
            waited += 0 if op.outcome == "ok" else gap
    return (f"{len(pipelines)} pipelines, slowest {slowest / SECOND:.2f} s, "
            f"or {longest / SECOND:.2f} s counting all"), faults


def pipeline_stalled(ops, _):
    """The long pipeline did meet an owner without storage"""
    failed = sum(op.door == "pipeline" and op.outcome != "ok" for op in ops)
    return f"{failed} writes failed", [] if failed else ["not exercised"]


def paused_holder(ops, events):
    """Leases: keys were written while a client that leased them was paused"""
    pauses = [e for e in named(events, "paused") if e.detail == "holder"]
    waits = [op.end - op.start for op in writes(ops) if op.key.startswith("mostly")
             and op.outcome == "ok" and any(within(op, e) for e in pauses)]
    return (f"{len(waits)} writes, slowest {max(waits, default=0) / SECOND:.2f} s",
            [] if waits else ["not exercised"])


def closed_client(ops, _):
    """Client: once closed, it answers no read and refuses every write"""
    late = [op for op in ops if op.door == "closed"]
    return f"{len(late)} attempts", (
        [op for op in late if op.outcome not in ("failed", "refused")] if late else ["not exercised"])


def leases_given_back(ops, _):
    """Leases: a client that has closed holds up no write. Faults may delay a fifth of them"""
    waits = [op.end - op.start for op in writes(ops)
             if op.door == "crowd" and op.key == "parting:1" and op.outcome == "ok"]
    late = sum(wait > 0.4 * SECOND for wait in waits)
    figure = f"{late} of {len(waits)} writes just after a close took over 400 ms"
    return figure, [] if 5 * late < len(waits) else [figure]


def counted(events):
    counts = Counter()
    for event in named(events, "count"):
        counts[event.detail[0]] += int(event.detail[1])
    return counts


def exercised(_, events):
    """The load took each way of answering a read"""
    counts = counted(events)
    ways = WAYS if named(events, "short") else WAYS + WAYS_OF_FULL_RUNS
    return ("\n       ".join(f"{counts[way]} {way}" for way in ways),
            [f"no {way}" for way in ways if not counts[way]])


def inherited(_, events):
    """Upgrade: what an earlier release stored is all there at the end, with its versions"""
    for event in named(events, "inherited"):
        given, before, after = event.detail
        faults = [key for key in given.keys() | before.keys() | after.keys()
                  if given.get(key, (None,))[0] != before.get(key, (None,))[0]
                  or before.get(key) != after.get(key)]
        return f"{len(given)} keys", faults
    return "not checked, since AUDIT_OLD_RELEASE is not set", []


def only_with_rights(ops, events):
    """Security: whatever fails, nobody reads, lists or writes without the right, or outside its prefix"""
    tried = [op for op in ops if op.door == "forbidden"]
    allowed = sum(op.door == "allowed" and op.outcome == "ok" for op in ops)
    return (f"{len(tried)} forbidden attempts, beside {allowed} allowed ones that succeeded",
            [op for op in tried if op.outcome in ("ok", "conflict")]
            + ["a scan"] * counted(events)["scans that a tenant was shown"]
            + ([] if tried and allowed else ["not exercised"]))


def denied_alone(_, events):
    """Security: a call that is denied fails no other call of its client"""
    denied = counted(events)["allowed reads that were denied"]
    return f"{denied} allowed reads were denied", [denied] if denied else []


def revoked(ops, events):
    """Security: a removed user, or an old secret, gets nothing after 2 s: a second, a read lease and a margin"""
    figures, faults = [], []
    for event in named(events, "revoked"):
        served = [op for op in ops if op.door == event.detail and op.outcome == "ok"]
        last = max((op.start - event.end for op in served), default=-inf) / SECOND
        figures.append(f"{event.detail}: last served after {last:.2f} s")
        faults += [op for op in served if op.start > event.end + 2 * SECOND]
        if last < -10:
            faults.append(f"not exercised: {event.detail}")
    return ", ".join(figures), faults if figures else ["not exercised"]


def overloaded(_, events):
    """Overload: surplus reads fail in time, for a documented reason. The search judges a quarter of the others"""
    counts = {what.removeprefix("flooding reads that "): n for what, n in counted(events).items()
              if what.startswith("flooding") and n}
    fine = ("were answered", "ended with OVERLOADED", "ended with TIMEOUT", "ended with UNAVAILABLE")
    return (", ".join(f"{n} {what}" for what, n in sorted(counts.items())),
            [what for what in counts if what not in fine]
            + [f"not exercised: none {what}" for what in fine[:2] if what not in counts])


def exit_codes(_, events):
    """Exit codes: of writes, `status` beside an older controller disk, `recover`, health checks and SQL past the cache"""
    pairs = [event.detail.split() for event in named(events, "exit")]
    return (" ".join(got for _, got, *_ in pairs),
            [" ".join([got, "in place of", due, *command]) for due, got, *command in pairs if due != got])


CHECKS = (linearizable, applied_once, versions_differ, one_instant, whole_batches, one_winner, stalled,
          older_disks, back_in_time, unaided, unnoticed, gateway_answers, gateway_pipelines,
          pipeline_stalled, in_order, paused_holder, closed_client, leases_given_back, exit_codes,
          without_controllers, rejoined, fell_back, swept, whole_pairs,
          backups_of_one_instant, restored, inherited, exercised)
CHECKS_OF_CONTENTION = (linearizable, applied_once, versions_differ, under_contention)
CHECKS_OF_DEPLOYMENTS = (linearizable, applied_once, versions_differ, one_instant, whole_batches, one_winner,
                         older_disks, back_in_time, unnoticed, gateway_answers, gateway_pipelines, in_order,
                         closed_client, exit_codes, backups_of_one_instant, restored, only_with_rights, revoked,
                         denied_alone, overloaded, swept)
NOT_IN_SHORT_RUNS = (stalled, unnoticed, pipeline_stalled, without_controllers, rejoined, fell_back, swept,
                     whole_pairs, restored)


def rows(path):
    return (line.split("\t") for line in path.read_text().splitlines())


def load(folder):
    events = [Event(what, int(start), int(end), detail)
              for what, start, end, detail in rows(folder / "events")]
    events += [Event("count", 0, 0, row) for path in folder.glob("*.counts") for row in rows(path)]
    if (folder / "inherited.jsonl").exists():
        files = ("heirlooms.jsonl", "inherited.jsonl", "export.jsonl")
        events.append(Event("inherited", 0, 0, [heirlooms.read(folder / name) for name in files]))
    ops = [Op(*map(sys.intern, row[:5]), int(row[5]), int(row[6]), *map(sys.intern, row[7:]))
           for path in folder.glob("*.ops") for row in rows(path)]
    stored = {row.get("key"): row for row in map(json.loads, (folder / "export.jsonl").open())}
    first_used = {op.key: op.start for op in sorted(ops, key=lambda op: -op.start)}
    ops += exported(stored, first_used, named(events, "export")[0])
    for number, backup in enumerate(named(events, "backup"), 1):
        saved = backups.read(folder / "backups", number)
        keys = [key for key, start in first_used.items() if start < backup.end and not key.startswith("ordered")]
        ops += exported(backups.as_rows(saved), keys, backup)
    for dump in named(events, "dump"):
        rows_dumped = {row.get("key"): row for row in map(json.loads, (folder / "dumped.jsonl").open())}
        keys = [key for key, start in first_used.items() if start < dump.end and not key.startswith("ordered")]
        ops += exported(rows_dumped, keys, dump._replace(what="backup"))
    if (folder / "restored.jsonl").exists():
        found = heirlooms.read(folder / "restored.jsonl", b"")
        events.append(Event("restored", 0, 0, ({key: value for key, (_, value) in saved.items()},
                                               {key: value for key, (value, _) in found.items()})))
    return [instants.as_head(op) if op.kind == "list" else op for op in ops], events


def exported(stored, keys, export):
    """An export or a backup as a read of each key. A race's key stands for all under its tag."""
    under = grouped(sorted(key for key in stored if key), lambda key: key[:key.find("}") + 1])
    for key in keys:
        last = Op(export.what, "read", key, ABSENT, "-", export.start, export.end, "ok", "0")
        if key.endswith("item/"):
            items = [item[len(key):] for item in under[key[:-len("item/")]] if item.startswith(key)]
            yield last._replace(kind="list", value=",".join(items) or ABSENT, version="-")
            continue
        found = [stored[each] for each in (under[key] if key.startswith("{race") else [key]) if each in stored]
        yield from [last._replace(value=row["value"].split(" ")[0], version=str(row["version"]))
                    for row in found] or [last]


def main(folder):
    gc.disable()  # It would spend most of the time on millions of operations that all stay alive.
    ops, events = load(folder)
    print(len(ops), "operations, counting each key of a read")
    for (door, kind), group in sorted(grouped(ops, lambda op: (op.door, op.kind)).items()):
        print(f"  {door} {kind}:", dict(Counter(op.outcome for op in group).most_common()))
    checks = CHECKS_OF_CONTENTION if named(events, "contended") else CHECKS
    checks = CHECKS_OF_DEPLOYMENTS if named(events, "deployed") else checks
    if named(events, "short"):
        checks = [check for check in checks if check not in NOT_IN_SHORT_RUNS]
        return report(checks, (check(ops, events) for check in checks))
    RECORD[:] = ops, events
    with ProcessPoolExecutor(4, multiprocessing.get_context("fork")) as pool:
        return report(checks, pool.map(judge, checks))


def judge(check):
    return check(*RECORD)


def report(checks, verdicts):
    failed = False
    for check, (figures, faults) in zip(checks, verdicts):
        print("FAIL  " if faults else "ok    ", f"{check.__doc__}\n       {figures}")
        for fault in faults[:5]:
            print(f"       one of {len(faults)}: {fault}")
        failed |= bool(faults)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
