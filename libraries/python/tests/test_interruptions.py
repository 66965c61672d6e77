"""A call gets its own reply, whatever became of the calls before it."""

import gc
import os
import queue
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count
from types import FrameType

import pytest
import redis
from conftest import without_copies
from rangefence import Batch, Client, ConflictError, Reader

URL = os.environ["GATEWAY_URL"]


class Deadline(BaseException):
    """What a signal's handler raises."""


def interrupt(call: Callable[[], object], line: int) -> bool:
    """Raises before that line of the call, in whatever library. Says whether it had so many."""
    lines = count()

    def trace(_frame: FrameType, event: str, _argument: object) -> Callable:
        if event == "line" and next(lines) == line:
            raise Deadline
        return trace

    def run() -> Iterator[None]:
        """A generator, or an `except` block that the tracer cuts short would stay current."""
        sys.settrace(trace)
        try:
            call()
        except Deadline:
            pass
        finally:
            sys.settrace(None)
            gc.enable()
        yield

    gc.disable()  # Finalizers would add lines at random.
    list(run())
    return next(lines) > line


@pytest.fixture
def witness(tag: str) -> Client:
    client = without_copies(redis.Redis.from_url(URL))
    client.put(tag + "alice", "allow", if_version=client.get(tag + "alice").version)
    return client


def assert_own_replies(client: Client, tag: str) -> None:
    assert client.get(tag + "mallory").value is None
    with pytest.raises(ConflictError):
        client.delete(tag + "alice", if_version="1")
    assert client.get(tag + "alice").value == b"allow"


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("call", ["first", "read", "write", "other_code"])
def test_a_call_is_interrupted_at_each_line(
    connect: Callable[..., redis.Redis], witness: Client, tag: str, call: str
) -> None:
    check = Batch().check(tag + "alice", witness.get(tag + "alice").version)
    for line in count():
        plain = connect()
        client = Client(plain)  # It is new, so it has no copy of the keys that matter.
        if call != "first":
            plain.ping()
            client.get(tag)
        calls = {
            "write": partial(client.commit, check),
            "other_code": partial(plain.execute_command, "RF.READ", "GET", tag + "alice"),
        }
        if not interrupt(calls.get(call, partial(client.get, tag + "alice")), line):
            break
        assert_own_replies(client, tag)
    assert line > 50


@pytest.mark.usefixtures("witness")
def test_interruptions_do_not_use_up_the_connections(
    connect: Callable[..., redis.Redis], tag: str
) -> None:
    client = without_copies(connect(max_connections=1))
    for line in count():
        assert_own_replies(client, tag)
        if not interrupt(partial(client.get, tag + "alice"), line):
            break


def test_a_snapshot_that_goes_on_after_an_interruption_is_not_torn(
    witness: Client, tag: str
) -> None:
    keys = [tag + "a", tag + "b"]
    reached: list[bool] = []

    def both(line: int, view: Reader) -> set[bytes | None]:
        first = view.get(keys[0])
        if len(reached) == line:
            batch = Batch()
            for key, entry in zip(keys, witness.get_all(keys), strict=True):
                batch.put(key, str(line), if_version=entry.version)
            witness.commit(batch)
            reached.append(False)
            reached[line] = interrupt(partial(view.get, tag + "optional"), line)
        return {first.value, view.get(keys[1]).value}

    while all(reached):
        assert len(witness.snapshot(partial(both, len(reached)), timeout=600)) == 1
    assert len(reached) > 50


@pytest.mark.usefixtures("witness")
@pytest.mark.parametrize("single", [False, True])
def test_forked_processes_get_their_own_replies(
    connect: Callable[..., redis.Redis], tag: str, single: bool
) -> None:
    client = without_copies(connect(single_connection_client=single))
    client.get(tag)
    children = []
    for name, value in ("alice", b"allow"), ("mallory", None):
        if not (child := os.fork()):
            try:
                os._exit(any(client.get(tag + name).value != value for _ in range(1000)))
            finally:
                os._exit(2)
        children.append(child)
    assert [os.waitpid(child, 0)[1] for child in children] == [0, 0]
    assert_own_replies(client, tag)


@pytest.mark.usefixtures("witness")
def test_threads_share_as_many_connections_as_the_pool_allows(tag: str) -> None:
    dialled = []

    def log_in(connection: redis.Connection) -> None:
        dialled.append(connection)
        connection.on_connect()

    pool = redis.BlockingConnectionPool.from_url(
        URL, max_connections=1, timeout=None, redis_connect_func=log_in
    )

    def client() -> Client:
        return without_copies(redis.Redis(connection_pool=pool))

    client().get(tag)
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda _: assert_own_replies(client(), tag), range(100)))
    assert len(dialled) == 1
    client().close()
    assert_own_replies(client(), tag)
    assert len(dialled) == 2


def test_a_call_waits_on_the_queue_that_gevent_has_put_in_since_the_import(
    monkeypatch: pytest.MonkeyPatch, tag: str
) -> None:
    asked = []

    class Cooperative(queue.SimpleQueue):
        def get_nowait(self) -> object:
            asked.append(self)
            return super().get_nowait()

    client = without_copies(redis.Redis.from_url(URL))
    monkeypatch.setattr(queue, "SimpleQueue", Cooperative)
    client.get(tag)
    assert asked


@pytest.mark.usefixtures("witness")
def test_a_refused_watch_stops_no_read(connect: Callable[..., redis.Redis], tag: str) -> None:
    plain = connect()
    with pytest.raises(redis.ResponseError, match="RF.BATCH"), plain.pipeline() as pipeline:
        pipeline.watch(tag)
    assert_own_replies(without_copies(plain), tag)
    assert plain.execute_command("RF.READ", "GET", tag + "alice")[0][0] == b"allow"
