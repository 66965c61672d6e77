"""Reads a folder of backups by the format in docs/backups.md."""
import json
import struct


def changes(folder, layer):
    keys, values = ((folder / layer[name]["file"]).read_bytes() for name in ("keys", "values"))
    at = value_at = 0
    while at < len(keys):
        end = at + 2 + int.from_bytes(keys[at:at + 2], "big")
        version, size = struct.unpack_from(">QI", keys, end)
        yield keys[at + 2:end], version, values[value_at:value_at + size]
        at, value_at = end + 12, value_at + size


def read(folder, number):
    """Maps each key to its version and value."""
    manifest = json.loads((folder / f"{number:06}" / "manifest.json").read_text())
    latest = {key: (version, value) for part in manifest["parts"] for layer in part["layers"]
              for key, version, value in changes(folder, layer)}
    return {key: entry for key, entry in latest.items() if entry[0]}


def as_rows(backup):
    return {key.decode("latin-1"): {"value": value[:100].decode("latin-1"), "version": version}
            for key, (version, value) in backup.items()}
