"""What a failed job left in its folder. CI keeps only what is printed."""

import json
from collections import deque
from pathlib import Path

LINES_OF_A_LOG = 12
MOST_LOGS = 30
WIDTH = 300


def lines(folder: Path) -> list[str]:
    found: list[str] = []
    for report in sorted(folder.rglob("report.json")):
        found += [f"{report.relative_to(folder)}:", *findings(report)]
    logs = sorted(folder.rglob("*.log"))
    for log in logs[:MOST_LOGS]:
        with log.open(errors="replace") as text:
            last = deque(text, LINES_OF_A_LOG)
        found += [f"{log.relative_to(folder)}:", *(f"  {each.rstrip()[:WIDTH]}" for each in last)]
    if len(logs) > MOST_LOGS:
        found.append(f"and {len(logs) - MOST_LOGS} more logs")
    return found


def findings(file: Path) -> list[str]:
    try:
        report = json.loads(file.read_text())
    except ValueError as error:  # The scenario was killed as it wrote.
        return [f"  unreadable: {error}"]
    found: list[str] = []
    for each in report.get("promises", []) + report.get("checks", []):
        found.append(f"  {'ok' if each['ok'] else 'FAILED':7} {each['claim']} ({each['evidence']})")
        found += [f"          {example}" for example in each["examples"]]
    return found + [f"  {name} = {value}" for name, value in report.get("figures", {}).items()]
