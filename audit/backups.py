"""Reads a folder of backups by the format in docs/internals/backups.md."""
import ctypes
import json
import struct

COMPRESSED = 1 << 30


def expand(form: bytes) -> bytes:
    value = ctypes.create_string_buffer(int.from_bytes(form[:4], "big"))
    if ctypes.CDLL("liblz4.so.1").LZ4_decompress_safe(form[4:], value, len(form) - 4, len(value)) != len(value):
        raise ValueError("a compressed value is damaged")
    return value.raw


def changes(folder, layer):
    keys, values = ((folder / layer[name]["file"]).read_bytes() for name in ("keys", "values"))
    at = value_at = 0
    while at < len(keys):
        end = at + 2 + int.from_bytes(keys[at:at + 2], "big")
        version, header = struct.unpack_from(">QI", keys, end)
        stored = values[value_at:value_at + (header & ~COMPRESSED)]
        yield keys[at + 2:end], version, expand(stored) if header & COMPRESSED else stored
        at, value_at = end + 12, value_at + len(stored)


def read(folder, number):
    """Maps each key to its version and value."""
    manifest = json.loads((folder / f"{number:06}" / "manifest.json").read_text())
    latest = {key: (version, value) for part in manifest["parts"] for layer in part["layers"]
              for key, version, value in changes(folder, layer)}
    return {key: entry for key, entry in latest.items() if entry[0]}


def as_rows(backup):
    return {key.decode("latin-1"): {"value": value[:100].decode("latin-1"), "version": version}
            for key, (version, value) in backup.items()}
