import os
import pickle
import socket
from collections.abc import Callable

import pytest
import redis
from rangefence import Batch, Client, RangefenceError, ReadError, RefusedError
from rangefence._failures import checked, failure_of
from redis._parsers import BaseParser

LONG = "k" * 5000


def reason_of(call: Callable[[], object]) -> str:
    with pytest.raises(RangefenceError) as raised:
        call()
    return pickle.loads(pickle.dumps(raised.value)).reason


def test_a_bad_request_is_invalid(client: Client, tag: str) -> None:
    version = client.get(tag).version
    calls = [
        lambda: client.get(LONG),
        lambda: client.list("no-braces/"),
        lambda: client.get_all(map(str, range(1025))),
        lambda: client.put(LONG, "", if_version=version),
        lambda: client.put(tag, "", if_version="0"),
        lambda: client.put(tag, "", if_version="latest"),
        lambda: client.put(tag, bytes(17 << 20), if_version=version),
        lambda: client.commit(Batch().check(tag, version).check("{other}", version)),
    ]
    assert [reason_of(call) for call in calls] == ["invalid"] * len(calls)
    assert reason_of(lambda: client.delete(tag, if_version="1")) == "conflict"


def test_an_outage_is_unavailable_or_a_timeout(tag: str) -> None:
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        client = Client(redis.Redis(*deaf.getsockname(), retry=None, socket_timeout=0.01))
        assert reason_of(lambda: client.get(tag)) == "unavailable"
        assert reason_of(lambda: client.put(tag, "", if_version="1")) == "unavailable"
        deaf.listen()
        assert reason_of(lambda: client.get(tag)) == "timeout"
    client = Client(redis.Redis.from_url(os.environ["GATEWAY_URL"]))
    assert reason_of(lambda: client.snapshot(lambda view: view.get(tag), timeout=0)) == "timeout"


@pytest.mark.parametrize(
    ("reply", "reason"),
    [
        ("NOPERM this user has no right to read", "denied"),
        ("REFUSED a fronted key takes no writes (denied)", "denied"),
        ("REFUSED the owner is out", "unavailable"),
        ("UNAVAILABLE no answer came in time", "unavailable"),
        ("ERR the gateway has no memory left for commands (unavailable)", "unavailable"),
    ],
)
def test_a_reply_names_its_reason(reply: str, reason: str) -> None:
    assert reason_of(lambda: checked(BaseParser.parse_error(reply), writes=True)) == reason


def test_a_withdrawn_login_is_denied() -> None:
    error = BaseParser.parse_error("NOAUTH Authentication required.")
    failures = [failure_of(error, writes=writes, sent=True) for writes in (False, True)]
    assert [(type(it), it.reason) for it in failures] == [
        (ReadError, "denied"),
        (RefusedError, "denied"),
    ]
