"""Times import, backup, export and restore on local clusters, beside the disk's own speed.

    tools/loads.py FOLDER KEYSxBYTES... [--command bin/rangefence] [--port 7400]

Each job's output is checked: the restored cluster must export the keys and values that were
imported. FOLDER keeps the input for the next run, and needs room for ten times its size.
"""

import argparse
import base64
import hashlib
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

BLOCK = random.Random(0).randbytes(4 << 20)


def make_input(file: Path, keys: int, size: int) -> None:
    """A third of the keys have tags, of which a few hold many."""
    dice = random.Random(keys)
    text = base64.b64encode(dice.randbytes(size + (1 << 20))).decode()
    with file.open("w") as out:
        for number in range(keys):
            tag = f"{{t{int(dice.paretovariate(0.3)) % 100_000}}}" if number % 3 == 0 else ""
            start = dice.getrandbits(20)
            out.write(f'{{"key":"{tag}object:{number}","value":"{text[start : start + size]}"}}\n')


def digest_of(file: Path) -> int:
    """Of the keys and values, in any order."""
    total = 0
    with file.open("rb", buffering=1 << 20) as lines:
        for line in lines:
            end = line.rfind(b',"version"')
            entry = line[:-2] if end < 0 else line[:end]
            total += int.from_bytes(hashlib.sha256(entry).digest())
    return total


def time_copies(folder: Path, size: int, copies: int) -> float:
    """Seconds to write and sync so many files of this size, side by side."""

    def write(number: int) -> None:
        with (folder / f"copy-{number}").open("wb", buffering=0) as out:
            for start in range(0, size, len(BLOCK)):
                out.write(memoryview(BLOCK)[: size - start])
            os.fdatasync(out.fileno())

    began = time.monotonic()
    with ThreadPoolExecutor(copies) as pool:
        list(pool.map(write, range(copies)))
    seconds = time.monotonic() - began
    for number in range(copies):
        (folder / f"copy-{number}").unlink()
    return seconds


class Jobs:
    def __init__(self, command: str, folder: Path, port: int) -> None:
        self.command = command
        self.nodes = folder / "cluster"
        self.port = port

    def run(self, *words: str | Path) -> float:
        began = time.monotonic()
        done = subprocess.run(
            [self.command, *words, "--dir", self.nodes], capture_output=True, text=True, check=False
        )
        if done.returncode != 0:
            raise SystemExit(f"{words[0]} exited with {done.returncode}: {done.stderr[-500:]}")
        return time.monotonic() - began

    @contextmanager
    def on_empty_nodes(self) -> Iterator[None]:
        try:
            self.run("cluster", "up", "--closed", "--gateways=0", f"--port={self.port}")
            yield
        finally:
            self.run("cluster", "down")
            shutil.rmtree(self.nodes)


def measure(jobs: Jobs, folder: Path, shape: str) -> None:
    keys, size = map(int, shape.split("x"))
    source, backup, export = folder / f"{shape}.jsonl", folder / "backup", folder / "export"
    digest = source.with_suffix(".digest")
    if not digest.exists():
        make_input(source, keys, size)
        digest.write_text(str(digest_of(source)))
    shutil.rmtree(backup, ignore_errors=True)
    seconds = {f"write {n}": time_copies(folder, source.stat().st_size, n) for n in (1, 3)}
    with jobs.on_empty_nodes():
        seconds["import"] = jobs.run("import", source)
        seconds["backup"] = jobs.run("backup", backup, "--speed=16g")
    with jobs.on_empty_nodes():
        seconds["restore"] = jobs.run("restore", backup)
        seconds["export"] = jobs.run("export", export)
    if str(digest_of(export)) != digest.read_text():
        raise SystemExit("the export differs from what was imported")
    export.unlink()
    shutil.rmtree(backup)
    print(shape, ", ".join(f"{job} {took:.1f} s" for job, took in seconds.items()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("shapes", nargs="+", metavar="KEYSxBYTES")
    parser.add_argument("--command", default=str(Path(__file__).parents[1] / "bin/rangefence"))
    parser.add_argument("--port", type=int, default=7400)
    given = parser.parse_args()
    given.folder.mkdir(parents=True, exist_ok=True)
    for shape in given.shapes:
        measure(Jobs(given.command, given.folder, given.port), given.folder, shape)


if __name__ == "__main__":
    main()
