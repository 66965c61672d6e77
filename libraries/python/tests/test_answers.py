from collections.abc import AsyncIterator, Callable, Iterator

import pytest
import redis
from rangefence import Client, Reader

KEPT = 0b11100 << 58
FLEETING = (0b11110 << 58) - 1


@pytest.mark.parametrize(
    ("value", "version", "shown"),
    [
        (b"[]", KEPT, None),
        (b"[]", FLEETING, None),
        (b'[{"n":1}]', KEPT, b'[{"n":1}]'),
        (b"[]", 4294967297, b"[]"),
    ],
)
def test_a_fronted_key_with_no_rows_is_absent_through_a_gateway_of_the_last_release(
    monkeypatch: pytest.MonkeyPatch, value: bytes, version: int, shown: bytes | None
) -> None:
    client = Client(redis.Redis(), copy_memory=0)
    monkeypatch.setattr("rangefence._client.exchange", lambda *_, **__: [[value, b"%d" % version]])
    entry = client.get("key")
    assert (entry.value, bool(entry)) == (shown, shown is not None)


async def denies_later(_view: Reader) -> bool:
    return False


def yields_no(_view: Reader) -> Iterator[bool]:
    yield False


async def yields_no_later(_view: Reader) -> AsyncIterator[bool]:
    yield False


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    "check",
    [
        denies_later,
        lambda view: denies_later(view),
        yields_no,
        yields_no_later,
        lambda view: filter(None, map(view.get, ["none"])),
    ],
)
def test_a_snapshot_refuses_a_result_that_is_true_before_it_is_computed(
    client: Client, check: Callable[[Reader], object]
) -> None:
    with pytest.raises(TypeError, match="finished result"):
        client.snapshot(check)
