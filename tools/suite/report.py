"""What a run prints, and the table that it leaves."""

import re
import textwrap
from pathlib import Path

from suite import evidence
from suite.job import Outcome

# Some CI services show only the last few KB, so the failures' messages come last and share this.
RECAP_CHARACTERS = 2400
SHORTEST_MESSAGE = 160
STACK_FRAME = re.compile(r"^\s+(at |\.\.\. \d+ more).*", re.MULTILINE)


def line(outcome: Outcome) -> str:
    verdict = "FAILED" if outcome.failures else "ok" if outcome.passed else "skipped"
    text = f"{verdict:7} {outcome.seconds:4.0f} s  {outcome.job.name}"
    return f"{text}  ({len(outcome.lane)} cores: {outcome.pressure})" if outcome.lane else text


def save_table(outcomes: list[Outcome], began: float, file: Path) -> None:
    rows = ["job\tseconds\tstart\tpassed\tfailed\tskipped\tcores\tpressure"]
    for each in sorted(outcomes, key=lambda each: each.began):
        times = f"{each.seconds:.0f}\t{each.began - began:.0f}"
        counts = f"{each.passed}\t{len(each.failures)}\t{each.skipped}"
        cores = ",".join(map(str, each.lane))
        rows.append(f"{each.job.name}\t{times}\t{counts}\t{cores}\t{each.pressure or ''}")
    file.write_text("\n".join(rows) + "\n")


def gist(failure: str, room: int) -> str:
    """One line, with no stack frames. A message may have its point at either end."""
    name, _, message = failure.partition("\n")
    text = " ".join(STACK_FRAME.sub("", message).split())
    if len(text) > room:
        text = f"{text[: room // 2]} ... {text[-(room // 2) :]}"
    return f"{name}: {text}"


def summary(outcomes: list[Outcome], phases: dict[str, float]) -> str:
    failed = [each for each in outcomes if each.failures]
    lines = [""]
    for each in outcomes:
        lines += [f"KNOWN ISSUE  {each.job.name}: {miss}" for miss in each.missed_limits]
    for each in failed:
        for failure in each.failures[:5]:
            lines += [f"--- {each.job.name}", textwrap.indent(failure, "    "), ""]
        lines += [f"    {found}" for found in evidence.lines(each.log.parent)]
        lines.append(f"    log: {each.log}")
    lines += [f"{seconds:5.0f} s  {phase}" for phase, seconds in phases.items()]
    lines.append(f"{sum(phases.values()):5.0f} s  in all")
    failures = sum(len(each.failures) for each in outcomes)
    for each in failed:
        room = max(SHORTEST_MESSAGE, RECAP_CHARACTERS // len(failed) // len(each.failures))
        lines += [line(each), *(f"    {gist(failure, room)}" for failure in each.failures)]
    passed = sum(each.passed for each in outcomes)
    skipped = sum(each.skipped for each in outcomes)
    return "\n".join([*lines, f"{passed} passed, {failures} failed, {skipped} skipped"])
