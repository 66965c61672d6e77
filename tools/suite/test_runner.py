"""A runner that hid a failure would void every other test."""

import tempfile
import threading
import unittest
from pathlib import Path

from suite import job, report
from suite.job import Job, Outcome
from suite.lanes import run_in_lanes

REPORT = """<testsuite>
  <testcase name="fine"/>
  <testcase name="left out"><skipped/></testcase>
  <testcase name="wrong"><failure>expected 1</failure></testcase>
  <testcase name="threw"><error>no such file</error></testcase>
</testsuite>"""


class OutcomesTest(unittest.TestCase):
    def outcome(self, script: str, *words: str, limit_seconds: float = 600) -> Outcome:
        out = Path(self.enterContext(tempfile.TemporaryDirectory()))
        command = ["bash", "-c", script, *words]
        return job.run(Job("it", command, out / "it"), out, [], limit_seconds)

    def test_a_plain_command_counts_as_one_test(self) -> None:
        self.assertEqual(self.outcome("true").passed, 1)
        self.assertEqual(self.outcome("echo why; exit 3").failures, ["it exited with 3\nwhy"])

    def test_every_failure_is_listed_with_its_log(self) -> None:
        outcome = self.outcome(f"echo '{REPORT}' >TEST-a.xml")
        lines = report.summary([outcome], {}).splitlines()
        self.assertEqual(lines[-1], "1 passed, 2 failed, 1 skipped")
        self.assertEqual(lines[-3:-1], ["    wrong: expected 1", "    threw: no such file"])
        self.assertIn(f"    log: {outcome.log}", lines)

    def test_the_last_few_kb_have_each_failures_message_however_long_the_logs_are(self) -> None:
        trace = "Error: torn\n" + "so " * 400 + "\nbut was 2\n" + "\tat A.b(A.java:1)\n" * 50
        xml = f'<a><testcase name="race"><failure>{trace}</failure></testcase></a>'
        logs = "for n in $(seq 20); do seq -f %0200g 50 >$n.log; done"
        outcomes = [self.outcome(f"echo '{xml}' >TEST-a.xml; {logs}") for _ in range(4)]
        outcomes.append(self.outcome("seq -f %0200g 50; echo the reason; exit 1"))
        end = report.summary(outcomes, {"tests": 1})[-3000:]
        self.assertEqual(end.count("race: Error: torn so"), 4)
        self.assertEqual(end.count("so but was 2\n"), 4)
        self.assertIn("the reason\n", end)

    def test_a_failure_shows_the_scenarios_report_and_the_end_of_each_log(self) -> None:
        check = '{"claim": "quick", "ok": false, "evidence": "4 s", "examples": []}'
        script = f"""echo '{{"checks": [{check}]}}' >report.json; seq 99 >cache-1.log; exit 1"""
        words = report.summary([self.outcome(script)], {}).split()
        self.assertIn("FAILED quick (4 s) cache-1.log: 88 89", " ".join(words))

    def test_an_excused_limit_that_was_missed_is_named(self) -> None:
        miss = "<testcase><skipped>Aborted: Missed limit: 4 s\nat a line</skipped></testcase>"
        outcome = self.outcome(f"echo '<a>{miss}</a>' >TEST-a.xml")
        self.assertIn("KNOWN ISSUE  it: 4 s", report.summary([outcome], {}).splitlines())

    def test_a_jvm_that_fails_after_its_tests_have_passed_fails(self) -> None:
        self.assertTrue(self.outcome("echo '<a><testcase/></a>' >TEST-a.xml; exit 1").failures)

    def test_a_jvm_that_reports_no_test_fails(self) -> None:
        for script in ("true", "echo '<a/>' >TEST-a.xml", "echo '<a><testcase/>' >TEST-a.xml"):
            self.assertTrue(self.outcome(script, "--reports-dir").failures, script)

    def test_a_job_that_hangs_fails(self) -> None:
        self.assertIn("had not ended", self.outcome("sleep 600", limit_seconds=0).failures[0])


class LanesTest(unittest.TestCase):
    def test_jobs_side_by_side_share_no_core(self) -> None:
        both = threading.Barrier(2, timeout=600)
        lanes: dict[str, list[int]] = {}

        def run(which: Job, lane: list[int]) -> None:
            lanes[which.name] = lane
            if which.name != "wide":
                both.wait()

        jobs = [Job("a", [], cores=2), Job("wide", [], cores=16), Job("b", [], cores=2)]
        run_in_lanes(jobs, [4, 5, 6, 7], run)
        self.assertEqual(next(iter(lanes.items())), ("wide", [4, 5, 6, 7]))
        self.assertEqual((lanes["a"], lanes["b"]), ([4, 5], [6, 7]))
