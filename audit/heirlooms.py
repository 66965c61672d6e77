"""Prints the keys that an earlier release is to store, as an import, and finds them in an export."""
import json
import random
from base64 import b64decode, b64encode

PREFIX = b"old"


def field(row, name):
    return row[name].encode() if name in row else b64decode(row[name + "_base64"])


def read(path, prefix=PREFIX):
    return {key: (field(row, "value"), row.get("version"))
            for row in map(json.loads, path.open(encoding="utf-8"))
            if (key := field(row, "key")).startswith(prefix)}


if __name__ == "__main__":
    dice = random.Random()
    sizes = {b":%d" % n: dice.choice((0, 1, 100, 4000, 20_000)) for n in range(4000)}
    sizes |= {b"\xff\x00": 10, b"k" * (4096 - len(PREFIX)): 10, b"-largest": 16 << 20}
    for name, size in sizes.items():
        print(json.dumps({"key_base64": b64encode(PREFIX + name).decode(),
                          "value_base64": b64encode(dice.randbytes(size)).decode()}))
