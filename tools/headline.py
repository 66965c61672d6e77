"""Draws the README's plot, and rewrites the headline figures in the README and the manual.

It reads docs/headline.jsonl, which has the output of `bench app-server --json` for one run on each
line, and needs matplotlib.
"""

import json
import re
from pathlib import Path
from statistics import median

import matplotlib as mpl
from matplotlib.figure import Figure

ROOT = Path(__file__).resolve().parents[1]
NAMES = {
    "rangefence": "Rangefence",
    "memcached": "memcached",
    "valkey": "Valkey",
    "valkey-tracking": "Valkey, client cache",
}
RATE = "queries_per_core_second"
ROWS = {
    RATE: "Queries/s per core",
    "queries_per_core_second_in_all": "The same, counting storage and controllers",
    "query_p99_ms": "Steady p99, ms",
    "spell_query_p99_ms": "p99 while hot keys are written, ms",
    "burst_query_p99_ms": "p99 in a threefold burst, ms",
    "cold_start_query_p99_ms": "p99 in a new client's first 2 s, ms",
    "stale_reads": "Stale reads",
}
PLOTTED = [RATE, "query_p99_ms", "spell_query_p99_ms", "burst_query_p99_ms"]

Results = dict[str, dict[str, list[float]]]  # By system, then by field: a figure for each run.


def read_results(path: Path) -> Results:
    runs = [json.loads(line)["systems"] for line in path.read_text().splitlines()]
    return {
        name: {field: [run[system][field] for run in runs] for field in ROWS}
        for system, name in NAMES.items()
        if system in runs[0]
    }


def rounded(figure: float) -> str:
    return f"{figure:.1f}" if 0 < figure < 10 else f"{figure:,.0f}"


def draw(results: Results) -> Figure:
    figure = Figure(figsize=(9, 2 + 0.5 * len(results)), layout="constrained")
    colours = ["#2f6fb3" if name == "Rangefence" else "#b9bec5" for name in results]
    for axes, field in zip(figure.subplots(2, 2, sharey=True).flat, PLOTTED, strict=True):
        runs = [system[field] for system in results.values()]
        axes.barh(list(results), [median(figures) for figures in runs], color=colours)
        for row, figures in enumerate(runs):
            axes.plot(figures, [row] * len(figures), "k.", markersize=4)
            low, middle, high = (rounded(pick(figures)) for pick in (min, median, max))
            label = f"{middle} ({low} to {high})"
            axes.text(1.02, row, label, transform=axes.get_yaxis_transform(), va="center")
        better = "higher" if field == RATE else "lower"
        axes.set_title(f"{ROWS[field]}\n({better} is better)", loc="left", fontsize=10)
        axes.set_xticks([])
        axes.yaxis.set_inverted(True)
        axes.spines[["top", "right", "bottom"]].set_visible(False)
    figure.supxlabel("A bar is the median, and each dot is one run.", fontsize=9)
    return figure


def table(results: Results) -> str:
    rows = [["", *results], ["---"] * (len(results) + 1)]
    for field, title in ROWS.items():
        cells = ["; ".join(map(rounded, system[field])) for system in results.values()]
        rows.append([title, *cells])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def summary(results: Results) -> str:
    def ratio(field: str) -> str:
        return f"{median(results['Rangefence'][field]) / median(results['memcached'][field]):.1f}"

    return (
        f"For one busy Java client, Rangefence answers {ratio(RATE)} times as many queries per core"
        f" as memcached, or {ratio('queries_per_core_second_in_all')} times if you count its"
        f" storage and controllers. Its p99 is {ratio('query_p99_ms')} times memcached's under"
        f" steady load, and {ratio('spell_query_p99_ms')} times while hot keys are being written."
    )


def fill(page: Path, text: str) -> None:
    before, _, after = re.split(r"<!-- /?headline -->", page.read_text())
    page.write_text(f"{before}<!-- headline -->\n\n{text}\n\n<!-- /headline -->{after}")


def main() -> None:
    results = read_results(ROOT / "docs/headline.jsonl")
    mpl.rcParams["svg.hashsalt"] = "rangefence"  # The same figures then give the same file.
    draw(results).savefig(ROOT / "docs/headline.svg", metadata={"Date": None})
    fill(ROOT / "README.md", summary(results))
    fill(ROOT / "docs/performance.md", table(results))


if __name__ == "__main__":
    main()
