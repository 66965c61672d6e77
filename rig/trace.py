"""Prints a trace for `bench`: trace.py crowd|rounds. Both have 10 s at 4,000 queries a second."""
import random
import sys

random.seed(1)
kind: str = sys.argv[1]
rows: list[tuple[float, str, str]] = []
for _ in range(40_000):
    if kind == "crowd":
        keys = ["sought"] if random.random() < 0.9 else [f"k{random.randrange(2000)}"]
    else:
        keys = [f"r{n}" for n in random.sample(range(50), 2)]
        keys += [f"k{n}" for n in random.sample(range(2000), 6)]
    rows.append((random.random() * 10, "get", ",".join(keys)))
if kind == "crowd":
    rows += [(n + 0.5, "put", "sought") for n in range(10)]
else:
    rows += [(random.random() * 10, "put", f"r{random.randrange(50)}") for _ in range(2500)]
for time, operation, names in sorted(rows):
    print(f"{time:.6f}\tc{random.randrange(600 if kind == 'crowd' else 300)}\t{operation}\t{names}\t1000")
