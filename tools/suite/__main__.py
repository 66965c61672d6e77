"""Runs `mvn verify` beside all else that only computes, and then the rest on cores of their own."""

import argparse
import os
import re
import shutil
import signal
import sys
import time
import traceback
from concurrent.futures import Future, ThreadPoolExecutor

from suite import catalog, job, report
from suite.job import CORES, Job, Outcome
from suite.lanes import run_in_lanes

# Maven builds one module after another, and cannot fill more cores than these.
MAVENS_CORES, SPARE_CORES = (CORES[:12], CORES[12:]) if len(CORES) >= 16 else (CORES, [])


class Run:
    def __init__(self, pattern: str) -> None:
        self.pattern = re.compile(pattern)
        self.outcomes: list[Outcome] = []
        self.phases: dict[str, float] = {}
        self.began = time.monotonic()

    def everything(self, is_built: bool) -> None:
        verify = self.start([catalog.VERIFY], 1, MAVENS_CORES)
        pending = self.start(catalog.BESIDE_THE_BUILD, len(catalog.BESIDE_THE_BUILD))
        is_built = is_built or not self.one(catalog.BUILD, []).failures
        tests = catalog.find_tests() if is_built else catalog.Tests()
        self.end_phase("the build")

        at_a_time = max(1, len(CORES) // 4)
        pending += self.start(tests.computing, at_a_time)
        for archives in self.chosen([catalog.CLASS_ARCHIVES] if is_built else []):
            self.one(archives, [])
        real_time = self.chosen(tests.real_time)
        calm = [each for each in real_time if SPARE_CORES and re.search(catalog.CALM, each.name)]
        run_in_lanes(calm, SPARE_CORES or CORES, self.one)
        if not verify or verify[0].result().failures:
            pending += self.start([catalog.JAVA_LINTERS], 1)
        pending += self.start(catalog.left_by_maven(tests), at_a_time)
        for each in pending:
            each.result()
        self.end_phase("mvn verify, linters, models, seeds and tests with no fault")

        run_in_lanes([each for each in real_time if each not in calm], CORES, self.one)
        self.end_phase("tests and scenarios in real time")

    def start(
        self, jobs: list[Job], at_a_time: int, lane: list[int] | None = None
    ) -> list[Future[Outcome]]:
        threads = ThreadPoolExecutor(at_a_time)
        return [threads.submit(self.one, each, lane or []) for each in self.chosen(jobs)]

    def chosen(self, jobs: list[Job]) -> list[Job]:
        return catalog.longest_first([each for each in jobs if self.pattern.search(each.name)])

    def one(self, which: Job, lane: list[int]) -> Outcome:
        outcome = job.run(which, catalog.OUT, lane)
        self.outcomes.append(outcome)
        sys.stdout.write(f"[{time.monotonic() - self.began:4.0f}] {report.line(outcome)}\n")
        sys.stdout.flush()
        return outcome

    def end_phase(self, name: str) -> None:
        self.phases[name] = time.monotonic() - self.began - sum(self.phases.values())
        report.save_table(self.outcomes, self.began, catalog.OUT / "jobs.tsv")


def abandon(*_: object) -> None:
    """Jobs are in process groups of their own, which an interrupt does not reach."""
    for process in list(job.RUNNING):
        os.killpg(process.pid, signal.SIGTERM)
    os._exit(2)


def main() -> int:
    parser = argparse.ArgumentParser(prog="bin/test-all", description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="only jobs whose names match this")
    parser.add_argument("--built", action="store_true", help="use the last run's build")
    options = parser.parse_args()
    for stop in (signal.SIGINT, signal.SIGTERM):
        signal.signal(stop, abandon)
    shutil.rmtree(catalog.OUT, ignore_errors=True)
    catalog.OUT.mkdir(parents=True)

    run = Run(options.pattern)
    try:
        run.everything(options.built)
    except Exception:  # noqa: BLE001 - Whatever it is, the jobs must not outlive the runner.
        traceback.print_exc()
        abandon()
    print(report.summary(run.outcomes, run.phases))
    if all(each.job is catalog.BUILD and each.passed for each in run.outcomes):
        sys.exit(f"no job's name matches '{options.pattern}'")
    return int(any(each.failures for each in run.outcomes))


sys.exit(main())
