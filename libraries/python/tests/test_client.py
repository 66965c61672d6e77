import re
import socket
from pathlib import Path

import pytest
import redis
from conftest import Relay
from rangefence import (
    Batch,
    Client,
    ConflictError,
    Key,
    Reader,
    ReadError,
    RefusedError,
    UnknownOutcomeError,
)


def put_all(client: Client, values: dict[Key, str | bytes]) -> None:
    batch = Batch()
    for (key, value), entry in zip(values.items(), client.get_all(values), strict=True):
        batch.put(key, value, if_version=entry.version)
    client.commit(batch)


def test_the_readme_runs() -> None:
    readme = (Path(__file__).parents[1] / "README.md").read_text()
    names: dict = {}
    exec("".join(re.findall(r"```python\n(.*?)```", readme, re.DOTALL)), names)  # noqa: S102
    assert names["client"].get("{sales}/owner").value == b"ana"


def test_a_version_holds_once(client: Client, tag: str) -> None:
    absent = client.get(tag)
    assert not absent
    granted = client.put(tag, b"", if_version=absent.version)
    assert [(e.value, e.version, bool(e)) for e in client.get_all([tag, tag])] == [
        (b"", granted, True)
    ] * 2
    client.delete(tag, if_version=granted)
    for ended in absent.version, granted:
        with pytest.raises(ConflictError):
            client.put(tag, "again", if_version=ended)
    assert client.get(tag).value is None


def test_any_bytes_come_back(client: Client, tag: str) -> None:
    odd = tag.encode() + b"\xff\r\n\x00"
    put_all(client, {odd: bytes(range(256)), tag + "é ": "ü"})
    listing = client.list(tag, values=True)
    assert listing.names[0] == "é "
    assert [entry.value for entry in listing.entries.values()] == ["ü".encode(), bytes(range(256))]
    assert client.get_all(listing.keys) == list(listing.entries.values())


def test_a_batch_applies_whole_or_not_at_all(client: Client, tag: str) -> None:
    before = client.list(tag + "/table/")
    put_all(client, {tag + "/table/a": "1"})
    schema = client.get(tag + "/schema")
    for batch in Batch().check_unchanged(before), Batch().check_empty(tag + "/table/"):
        with pytest.raises(ConflictError):
            client.commit(batch.put(tag + "/schema", "x", if_version=schema.version))
    now = client.list(tag + "/table/")
    assert (
        client.commit(Batch().check_unchanged(now).check(tag + "/schema", schema.version)) is None
    )


def test_a_long_listing_comes_whole_and_can_be_read_in_a_snapshot(client: Client, tag: str) -> None:
    keys = [f"{tag}{number:04}" for number in range(2500)]
    for start in range(0, len(keys), 500):
        put_all(client, {key: key for key in keys[start : start + 500]})
    found = client.snapshot(lambda view: view.get_all(view.list(tag).keys), timeout=600)
    assert [entry.value.decode() for entry in found] == keys
    assert client.commit(Batch().check_unchanged(client.list(tag, values=True))) is None
    with pytest.raises(ReadError, match="limit is 1024"):
        client.get_all(keys)


@pytest.mark.parametrize("swallows", [False, True])
def test_a_change_between_steps_runs_the_function_again(
    client: Client, tag: str, swallows: bool
) -> None:
    put_all(client, {tag + "a": "1", tag + "b": "1"})

    def both(view: Reader) -> bytes:
        first = view.get(tag + "a").value
        if first == b"1":
            put_all(client, {tag + "a": "2", tag + "b": "2"})
        try:
            return first + view.get(tag + "b").value
        except ReadError:
            if swallows:
                return first
            raise

    assert client.snapshot(both, timeout=600) == b"22"


def test_keys_that_always_change_do_not_starve_a_snapshot(client: Client, tag: str) -> None:
    writes = iter(range(100))

    def all_three(view: Reader) -> set[bytes | None]:
        seen = set()
        for name in "abc":
            put_all(client, dict.fromkeys([tag + "a", tag + "b", tag + "c"], str(next(writes))))
            seen.add(view.get(tag + name).value)
        return seen

    assert len(client.snapshot(all_three, timeout=600)) == 1


def test_a_snapshot_survives_a_broken_connection(relayed: Client, relay: Relay, tag: str) -> None:
    def members_and_count(view: Reader) -> tuple[list[str], bytes | None]:
        names = view.list(tag + "/in/").names
        if not names:
            put_all(relayed, {tag + "/in/staff": "", tag + "/count": "1"})
            relay.lose_reply_to = b"RF.STEP"
        return names, view.get(tag + "/count").value

    assert relayed.snapshot(members_and_count, timeout=600) == (["staff"], b"1")
    assert relay.lost == 1


def test_a_lost_reply_is_unknown_and_no_conflict(relayed: Client, relay: Relay, tag: str) -> None:
    relay.lose_reply_to = b"RF.CAS"
    with pytest.raises(UnknownOutcomeError):
        relayed.put(tag, "editor", if_version=relayed.get(tag).version)
    assert relayed.get(tag).value == b"editor"


def test_with_no_gateway_a_write_is_refused_and_a_read_fails() -> None:
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        client = Client(redis.Redis(*deaf.getsockname(), retry=None))
        with pytest.raises(RefusedError):
            client.put("key", "value", if_version="1")
        with pytest.raises(ReadError):
            client.snapshot(lambda view: view.get("key"))


def test_mistakes_get_clear_errors(client: Client, tag: str) -> None:
    version = client.get(tag).version
    with pytest.raises(RefusedError, match="share one {tag}"):
        client.commit(Batch().put(tag, "", if_version=version).check("{other}", version))
    with pytest.raises(RefusedError, match="version 0"):
        client.put(tag, "", if_version="0")
    with pytest.raises(TypeError):
        client.put(tag, None, if_version=version)
    with pytest.raises(TypeError, match="several keys"):
        client.get_all(tag)
    with pytest.raises(ReadError, match="tag"):
        client.list("no-braces/")
    with pytest.raises(ValueError, match="values=True"):
        _ = client.list(tag).entries
    with pytest.raises(RuntimeError, match="until its function has ended"):
        client.snapshot(lambda view: view).get(tag)
    with pytest.raises(ReadError, match="time is up"):
        client.snapshot(lambda view: view.get(tag), timeout=0)
    assert client.get_all([]) == []
    assert not client.get(tag)


def test_redis_pys_own_resend_is_no_conflict(relay: Relay, client: Client, tag: str) -> None:
    version = client.get(tag).version
    relay.lose_reply_to = b"RF.CAS"
    with pytest.raises(redis.ResponseError, match=r"^UNKNOWN"):
        redis.Redis(*relay.server_address).execute_command("RF.CAS", tag, version, "applied")

    with pytest.raises(ConflictError):  # This client sends once, even on a new connection.
        Client(redis.Redis(*relay.server_address)).put(tag, "late", if_version=version)
