"""Plants a violation of each promise, and compares the search with trying every order."""
import random
import unittest
from itertools import combinations, permutations

import check
import instants
from check import SECOND, Event
from linearize import ABSENT, Op, changes, first_unexplained, fits


def put(value, start, end, outcome="ok", test="any", key="k", door="client", kind="write", version="-"):
    return Op(door, kind, key, value, test, start * SECOND, end * SECOND, outcome, version)


def get(value, start, end, **rest):
    return put(value, start, end, kind="read", **rest)


def listing(items, start, end):
    return instants.as_head(put(items, start, end, kind="list", key="{shelf0}item/"))


def event(what, time, detail=""):
    return Event(what, time * SECOND, time * SECOND, detail)


def some_order_explains(ops):
    certain = [op for op in ops if op.outcome in ("ok", "conflict")]
    doubtful = [op._replace(end=float("inf")) for op in ops if op.outcome == "unknown"]
    return any(explains(order) for count in range(len(doubtful) + 1)
               for landed in combinations(doubtful, count)
               for order in permutations(certain + list(landed)))


def explains(order):
    value, latest_start = ABSENT, 0
    for op in order:
        if op.end < latest_start or not fits(op, value):
            return False
        value, latest_start = op.value if changes(op) else value, max(latest_start, op.start)
    return True


class PlantedViolations(unittest.TestCase):
    def catches(self, judge, good, bad, events=()):
        self.assertFalse(judge(good, events)[1])
        self.assertTrue(judge(bad, events)[1])

    def test_an_outage_of_the_controllers_on_postgres(self) -> None:
        spell = [Event("headless", 0, 20 * SECOND, str(SECOND))]
        good = [put("a", 0.5, 10, "unknown"), get("-", 5, 6, outcome="refused"), put("b", 3, 13, "refused", key="other")]
        for bad in put("c", 3, 4, key="other"), get("-", 5, 6, key="other"):
            self.catches(check.without_controllers, good, [*good, bad], spell)

    def last_answer(self, before, good, bad, events=()):
        self.catches(check.linearizable, before + [good], before + [bad], events)

    def test_stale_read(self):
        self.last_answer([put("a", 0, 1), put("b", 2, 4)], get("a", 3, 6), get("a", 5, 6))

    def test_lost_write_or_stale_not_found(self):
        self.last_answer([put("a", 0, 1)], get("a", 2, 3), get("-", 2, 3))

    def test_going_back_during_a_write(self):
        before = [put("a", 0, 1), put("b", 2, 9), get("b", 3, 4)]
        self.last_answer(before, get("b", 5, 6), get("a", 5, 6))

    def test_refused_write_applied(self):
        self.last_answer([get("a", 2, 3)], put("a", 0, 1, "unknown"), put("a", 0, 1, "refused"))

    def test_doubtful_delete_applied_twice(self):
        before = [put("a", 0, 1), put("-", 2, 3, "unknown"), get("-", 4, 5), put("b", 6, 7)]
        self.last_answer(before, get("b", 8, 9), get("-", 8, 9))

    def test_two_winners_of_one_condition(self):
        before = [put("a", 0, 3, test="=-")]
        self.last_answer(before, put("b", 1, 2, "conflict", "=-"), put("b", 1, 2, "ok", "=-"))

    def test_former_owners_write(self):
        key = {"key": "{stall}1"}
        before = [put("a", 0, 1, "unknown", **key), get("-", 3, 4, **key)]
        self.last_answer(before, get("-", 5, 6, **key), get("a", 5, 6, **key), [event("moved", 2)])

    def test_two_versions(self):
        first = put("a", 0, 1, version="1")
        self.catches(check.applied_once, [first, get("a", 2, 3, version="1")],
                     [first, get("a", 2, 3, version="2")])

    def test_version_used_again(self):
        first = put("a", 0, 1, version="1")
        self.catches(check.versions_differ, [first, put("b", 2, 3, version="2")],
                     [first, put("b", 2, 3, version="1")])

    def test_fresh_keys_of_two_instants(self):
        # The member is removed, and then the secret is shared. One read overlaps both.
        for outcome, witness in ("ok", []), ("unknown", [get("out", 3.5, 4, key="member")]):
            story = [put("in", 0, 1, key="member"), put("out", 3, 4, outcome, key="member"), *witness,
                     put("shared", 5, 6, key="secret")]

            def seen(member, secret, story=story):
                return story + [get(value, 2, 7, key=key, door=door) for door in check.DOORS
                                for key, value in (("member", member), ("secret", secret))]

            self.assertFalse(check.linearizable(seen("in", "shared"), [])[1])
            for good in ("in", "-"), ("out", "-"), ("out", "shared"):
                self.catches(check.one_instant, seen(*good), seen("in", "shared"))

    def test_absence_from_an_earlier_instant(self):
        story = [put("a", 1, 2, key="x"), put("b", 3, 4, key="y")]
        good, bad = (story + [get(value, 0, 5, key=key, door=door) for door in check.DOORS
                              for key, value in (("x", x), ("y", "b"))] for x in "a-")
        self.catches(check.one_instant, good, bad)

    def test_part_of_a_batch(self):
        done = [put("a", 0, 9, kind="batch", door=door) for door in check.DOORS]
        first, head = get("a", 1, 2, key="{set0}:0"), get("a", 1, 2, key="{shelf0}head")
        good = done + [first, get("a", 1, 2, key="{set0}:1"), head, listing("a:0,a:1,a:2", 1, 2)]
        for bad in ([first, get("b", 1, 2, key="{set0}:1")], [head, listing("b:0,b:1,b:2", 1, 2)],
                    [head, listing("-", 1, 2)], [listing("a:0,a:1,b:2", 1, 2)], [listing("a:0,a:1", 1, 2)],
                    [listing("a:1,a:0,a:2", 1, 2)], [put("-", 1, 2, "partial")]):
            self.catches(check.whole_batches, good, done + bad)

    def test_stale_listing(self):
        before = [put(name, start, start + 1, key="{shelf0}head") for name, start in (("a", 0), ("b", 2))]
        self.last_answer(before, listing("b:0,b:1,b:2", 4, 5), listing("a:0,a:1,a:2", 4, 5))

    def test_table_in_a_dropped_schema(self):
        create, lost, won = (put(name, 0, 2, word, "=-", key="{race1}")
                             for name, word in (("a", "ok"), ("b", "conflict"), ("c", "ok")))
        self.catches(check.one_winner, [create, lost], [create, lost, won])
        table = {"{race1}table/a": {"value": "a", "version": 1}}
        both = {**table, "{race1}dropped": {"value": "c", "version": 2}}
        good, bad = ([create, won._replace(outcome="unknown"), *check.exported(stored, ["{race1}"], event("", 3))]
                     for stored in (table, both))
        self.catches(check.linearizable, good, bad)

    def test_stalled_write_lands(self):
        events = [event("held", 0, "before storage"), event("moved", 3), event("moved", 4),
                  event("released", 5)]
        write = put("a", 1, 2, "unknown", key="{stall}1")
        good, bad = ([write, get(v, 6, 7, key=write.key, door="export")] for v in "-a")
        self.catches(check.stalled, good, bad, events)

    def test_long_outage(self):
        self.catches(check.back_in_time, [put("a", 28, 29, key="probe")],
                     [put("a", 1, 2, "refused", key="probe"), put("b", 30, 31, key="probe")],
                     [event("fault", 0), event("repair", 35)])

    def test_slow_restart(self):
        events = [Event("fault", 0, 40 * SECOND, "cluster up"), event("repair", 45)]
        self.catches(check.back_in_time, [put("a", 28, 29, key="probe")],
                     [put("a", 28, 31, key="probe")], events)

    def test_gateway_late_or_closing(self):
        for bad in put("a", 1, 3.1, door="gateway"), put("a", 1, 2, "closed", door="gateway"):
            self.catches(check.gateway_answers, [put("a", 1, 2.9, "unknown", door="gateway")], [bad],
                         [event("ready", 0)])

    def test_pipeline_that_waits_for_each_failure(self):
        good, bad = ([put("a", 0, end, word, door="gateway", kind="piped") for end in (1.5, 3)]
                     for word in ("ok", "unknown"))
        self.catches(check.gateway_pipelines, good, bad)

    def test_pipeline_that_met_no_fault(self):
        self.catches(check.pipeline_stalled, [put("a", 0, 1, "refused", door="pipeline")],
                     [put("a", 0, 1, door="pipeline")])

    def test_commands_out_of_order(self):
        key = {"key": "ordered1:0"}
        first, second = put("a", 0, 9, **key), put("b", 0, 9, **key)
        self.catches(check.in_order, [first, get("a", 0, 9, **key), second],
                     [first, get("b", 0, 9, **key), second])
        self.catches(check.in_order, [first, second, get("b", 0, 9, **key)],
                     [first, second, get("a", 0, 9, **key)])

    def test_older_disk_makes_a_majority(self):
        events = [Event("lagging", 0, 3 * SECOND, "storage"),
                  Event("outdated", 4 * SECOND, 9 * SECOND, "storage")]
        for bad in [put("a", 1, 2), put("b", 5, 6)], []:
            self.catches(check.older_disks, [put("a", 1, 2), put("b", 5, 6, "unknown")], bad, events)

    def test_maintenance_is_noticed(self):
        events = [Event("maintenance", 0, 20 * SECOND, ""), event("gateway-restart", 10)]
        cut_short = put("a", 11, 12, "closed", door="gateway")
        for bad in (get("-", 1, 2, outcome="failed"), put("b", 1, 2, "refused"),
                    get("-", 1, 2, outcome="closed", door="gateway"), get("a", 21, 22)):
            self.catches(check.unnoticed, [cut_short], [cut_short, bad], events)

    def test_failure_without_controllers(self):
        events, late = [Event("headless", 0, 10 * SECOND, "")], put("a", 8, 9)
        for bad in [late, get("-", 1, 2, outcome="failed")], [late, put("b", 1, 2, "unknown")], []:
            self.catches(check.without_controllers, [late], bad, events)

    def test_backup_of_two_instants(self):
        chain = [put("a", 0, 1), put("b", 3, 4), put("c", 5, 6, key="j"), get("c", 2, 9, key="j", door="backup")]
        self.catches(check.backups_of_one_instant, chain + [get("b", 2, 9, door="backup")],
                     chain + [get("a", 2, 9, door="backup")])

    def test_restore_changes_data(self):
        for found in {}, {b"k": b"w"}, {b"k": b"v", b"deleted": b"v"}:
            self.assertTrue(check.restored([], [event("restored", 0, ({b"k": b"v"}, found))])[1])

    def test_closed_client_answers(self):
        for bad in get("a", 0, 1, door="closed"), put("a", 0, 1, door="closed"):
            self.catches(check.closed_client, [get("-", 0, 1, door="closed", outcome="failed")], [bad])

    def test_leases_run_out_after_a_close(self):
        prompt, late = (put("a", 0, end, door="crowd", key="parting:1") for end in (0.01, 0.5))
        self.catches(check.leases_given_back, [prompt] * 9 + [late], [prompt, late])

    def test_way_not_taken(self):
        counts = [event("count", 0, (way, "1")) for way in check.WAYS + check.WAYS_OF_FULL_RUNS]
        self.assertFalse(check.exercised([], counts)[1])
        self.assertTrue(check.exercised([], counts[1:])[1])

    def test_upgrade_changes_data(self):
        given, stored = {b"k": (b"v", None)}, {b"k": (b"v", 7)}

        def faults(before, after):
            return check.inherited([], [event("inherited", 0, (given, before, after))])[1]

        self.assertFalse(faults(stored, stored))
        self.assertTrue(faults({}, {}))
        for after in {}, {b"k": (b"w", 7)}, {b"k": (b"v", 8)}, {**stored, b"deleted": (b"v", 1)}:
            self.assertTrue(faults(stored, after))

    def test_outage_that_needed_an_operator(self):
        self.assertTrue(check.unaided([], [event("rescued", 0, "cluster up")])[1])

    def test_answer_without_the_right(self):
        sound = [get("a", 0, 1, door="allowed"), put("b", 0, 1, "refused", door="forbidden")]
        self.assertFalse(check.only_with_rights(sound, [])[1])
        self.assertTrue(check.only_with_rights(sound + [get(ABSENT, 0, 1, door="forbidden")], [])[1])
        self.assertTrue(check.only_with_rights(sound[1:], [])[1])

    def test_removed_user_is_still_served(self):
        removal = [event("revoked", 10, "removed")]
        self.assertFalse(check.revoked([get("a", 11, 12, door="removed")], removal)[1])
        self.assertTrue(check.revoked([get("a", 13, 14, door="removed")], removal)[1])
        self.assertTrue(check.revoked([], removal)[1])

    def test_surplus_read_ends_badly(self):
        def faults(*ends):
            return check.overloaded([], [event("count", 0, ("flooding reads that " + end, 1)) for end in ends])[1]

        self.assertFalse(faults("were answered", "ended with OVERLOADED"))
        self.assertTrue(faults("were answered", "ended with OVERLOADED", "outlasted their timeout"))
        self.assertTrue(faults("were answered"))

    def test_merged_batch_is_torn(self):
        def faults(second):
            return check.whole_pairs([get("2pair", 0, 1, key="{pair}first"), get(second, 0, 1, key="{pair}second")], [])[1]

        self.assertFalse(faults("2pair"))
        self.assertTrue(faults("1pair"))

    def test_one_range_stays_out(self):
        self.assertFalse(check.swept([put("a", 0, 1, door="sweep-1-")], [])[1])
        self.assertTrue(check.swept([put("a", 0, 1, door="sweep-1-"), put("b", 0, 9, "refused", door="sweep-1-")], [])[1])

    def test_wrong_exit_code(self):
        self.assertTrue(check.exit_codes([], [event("exit", 0, "4 3")])[1])

    def test_search_agrees_with_trying_every_order(self):
        dice, verdicts = random.Random(1), set()
        for _ in range(3000):
            ops = []
            for name in "abcde":
                start = dice.uniform(0, 6)
                span = start, start + dice.uniform(0, 3)
                known = dice.choice([ABSENT] + [op.value for op in ops])
                ops.append(get(known, *span) if dice.random() < 0.4 else put(
                    dice.choice([name, name, ABSENT]), *span,
                    dice.choice(["ok", "ok", "ok", "unknown", "unknown", "conflict", "refused"]),
                    dice.choice(["any", "any", "present", "=" + known])))
            # A condition names a value only after a read has returned it.
            read = {op.value for op in ops if op.kind == "read"} | {ABSENT}
            ops = [op for op in ops if op.test[0] != "=" or op.test[1:] in read]
            verdicts.add(verdict := first_unexplained(ops) is None)
            self.assertEqual(verdict, some_order_explains(ops), ops)
        self.assertEqual(verdicts, {True, False})


if __name__ == "__main__":
    unittest.main()
