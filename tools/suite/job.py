"""Runs one command, and reads what became of its tests."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

from suite.pressure import Gauge, Pressure

CORES = sorted(os.sched_getaffinity(0))

# Only a job that hangs takes so long: the longest needs ten minutes, at the lowest priority.
# A smaller machine gets more time.
LIMIT_SECONDS = 30 * 60 * max(1, 32 // len(CORES))

# How a test ends if it has met a known issue that shows only in some runs.
MISSED_LIMIT = re.compile(r"Missed limit: (.*)")

RUNNING: set[subprocess.Popen[bytes]] = set()


@dataclass(frozen=True)
class Job:
    name: str
    command: list[str]
    cwd: Path = Path()
    cores: int = 0  # How many it must own. With none it shares the machine.
    needs: str = ""  # Without this program it is skipped, but in CI it fails.


@dataclass
class Outcome:
    job: Job
    log: Path
    began: float
    seconds: float = 0
    passed: int = 0
    skipped: int = 0
    failures: list[str] = field(default_factory=list)
    missed_limits: list[str] = field(default_factory=list)
    lane: list[int] = field(default_factory=list)
    pressure: Pressure | None = None


def run(job: Job, out: Path, lane: list[int], limit_seconds: float = LIMIT_SECONDS) -> Outcome:
    """A job that runs tests leaves JUnit's XML in out/NAME. Any other counts as one test."""
    folder = out / job.name
    folder.mkdir(parents=True)
    outcome = Outcome(job, folder / "log", time.monotonic(), lane=lane)
    if job.needs and not shutil.which(job.needs) and os.environ.get("CI") != "true":
        outcome.skipped = 1
        return outcome

    gauge = Gauge(lane)
    trouble = execute(job, outcome.log, gauge, limit_seconds)
    outcome.seconds = time.monotonic() - outcome.began
    outcome.pressure = gauge.pressure()
    reports = list(folder.glob("TEST-*.xml"))
    try:
        for report in reports:
            count_tests(report, outcome)
    except ElementTree.ParseError as error:
        trouble = f"its report is unreadable: {error}"
    if "--reports-dir" in job.command and not outcome.passed + outcome.skipped:
        trouble = trouble or "it ran no test"
    if trouble and not outcome.failures:
        last_lines = outcome.log.read_text(errors="replace").splitlines()[-40:]
        outcome.failures.append("\n".join([trouble, *last_lines]))
    elif not reports:
        outcome.passed = 1
    return outcome


def execute(job: Job, log: Path, gauge: Gauge, limit_seconds: float) -> str:
    """Returns what went wrong, or nothing."""
    cores = ",".join(map(str, gauge.lane or CORES))
    with log.open("wb") as output:
        # A group, and not a session: Linux may share time equally among sessions, whatever their nice.
        process = subprocess.Popen(
            ["taskset", "--cpu-list", cores, *job.command],
            cwd=job.cwd,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            process_group=0,
        )
    RUNNING.add(process)
    deadline = time.monotonic() + limit_seconds
    try:
        while time.monotonic() < deadline:
            with contextlib.suppress(subprocess.TimeoutExpired):
                code = process.wait(1)
                return f"it exited with {code}" if code else ""
            gauge.sample()
        return f"it had not ended after {limit_seconds:.0f} s"
    finally:
        end(process)
        RUNNING.discard(process)


def end(process: subprocess.Popen[bytes]) -> None:
    """Ends its children too, so that the next job has the cores to itself."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGTERM)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(20)
        os.killpg(process.pid, signal.SIGKILL)


def count_tests(report: Path, outcome: Outcome) -> None:
    for test in ElementTree.parse(report).iter("testcase"):
        problems = [*test.findall("failure"), *test.findall("error")]
        if problems:
            outcome.failures.append(f"{test.get('name')}\n{(problems[0].text or '')[:3000]}")
        elif test.find("skipped") is not None:
            outcome.skipped += 1
            outcome.missed_limits += MISSED_LIMIT.findall(test.findtext("skipped", ""))
        else:
            outcome.passed += 1
