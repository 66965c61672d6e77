"""The client for asyncio has the blocking one's calls, and survives being cancelled."""

import asyncio
import inspect
import os
from collections.abc import Awaitable, Callable, Coroutine
from functools import wraps
from itertools import count

import pytest
import rangefence
import redis
import redis.asyncio
from conftest import Relay
from rangefence import Batch, ConflictError, ReadError, UnknownOutcomeError
from rangefence.asyncio import Client, Reader

URL = os.environ["GATEWAY_URL"]


def in_a_loop(test: Callable[..., Coroutine]) -> Callable[..., None]:
    @wraps(test)
    def run(**fixtures: object) -> None:
        asyncio.run(test(**fixtures))

    return run


def connected(**settings: object) -> Client:
    """It keeps no copies, so each read has waits to be cancelled at."""
    gateway = redis.asyncio.Redis.from_url(URL, driver_info=redis.DriverInfo(), **settings)
    return Client(gateway, copy_memory=0)


async def put_all(client: Client, keys: list[str], value: str) -> None:
    batch = Batch()
    for key, entry in zip(keys, await client.get_all(keys), strict=True):
        batch.put(key, value, if_version=entry.version)
    await client.commit(batch)


def test_both_clients_have_the_same_calls() -> None:
    def calls(client: type) -> dict[str, list[str]]:
        return {
            name: [f"{it.name}={it.default}" for it in inspect.signature(call).parameters.values()]
            for name, call in inspect.getmembers(client, inspect.isfunction)
            if name == "__init__" or not name.startswith("_")
        }

    assert calls(Client) == calls(rangefence.Client)
    with pytest.raises(TypeError, match="rangefence.asyncio.Client"):
        rangefence.Client(redis.asyncio.Redis())
    with pytest.raises(TypeError, match="redis.asyncio.Redis"):
        Client(redis.Redis())


@pytest.mark.parametrize("protocol", [2, 3])
@in_a_loop
async def test_each_call_reads_or_writes(tag: str, protocol: int) -> None:
    client = connected(protocol=protocol, decode_responses=True)
    version = await client.put(tag + "a", b"\xff", if_version=(await client.get(tag + "a")).version)
    assert (await client.list(tag, values=True)).entries[tag + "a"].value == b"\xff"
    assert await client.commit(Batch().check(tag + "a", version)) is None
    await client.close()
    await client.delete(tag + "a", if_version=version)
    assert [listing.names for listing in await client.list_all([tag])] == [[]]
    with pytest.raises(ConflictError):
        await client.delete(tag + "a", if_version=version)


@in_a_loop
async def test_a_change_between_steps_runs_the_coroutine_again(tag: str) -> None:
    client, keys = connected(), [tag + "a", tag + "b", tag + "c"]
    await put_all(client, keys, "1")

    async def all_three(view: Reader) -> bytes:
        first = await view.get(keys[0])
        if first.value == b"1":
            await put_all(client, keys, "2")
        async with asyncio.TaskGroup() as tasks:
            others = [tasks.create_task(view.get(key)) for key in keys[1:]]
        return first.value + b"".join(task.result().value for task in others)

    assert await client.snapshot(all_three, timeout=600) == b"222"


@in_a_loop
async def test_gathered_reads_share_one_step(relay: Relay, tag: str) -> None:
    client = Client(redis.asyncio.Redis(host="127.0.0.1", port=relay.server_address[1]))
    await client.snapshot(lambda view: asyncio.gather(*(view.get(f"{tag}{i}") for i in range(9))))
    assert relay.sent.count(b"RF.STEP") == 1


@pytest.mark.parametrize("reason", ["denied", "invalid"])
@pytest.mark.parametrize("names", [("mine", "secret"), ("secret", "mine")], ids="-".join)
@in_a_loop
async def test_a_gathered_read_does_not_fail_for_another(
    monkeypatch: pytest.MonkeyPatch, tag: str, names: tuple[str, str], reason: str
) -> None:
    client, exchange = connected(), rangefence.asyncio._client.exchange
    await put_all(client, [tag + "mine"], "allow")

    async def refusing(gateway: redis.asyncio.Redis, command: list[bytes], writes: bool) -> object:
        if (tag + "secret").encode() in command:
            raise ReadError("the whole command is refused", reason)
        return await exchange(gateway, command, writes=writes)

    def both(view: Reader) -> Awaitable[list]:
        return asyncio.gather(*(view.get(tag + name) for name in names), return_exceptions=True)

    monkeypatch.setattr(rangefence.asyncio._client, "exchange", refusing)
    found = dict(zip(names, await client.snapshot(both, timeout=600), strict=True))
    assert (found["mine"].value, found["secret"].reason) == (b"allow", reason)


@in_a_loop
async def test_a_lost_reply_is_unknown_and_the_write_is_sent_once(relay: Relay, tag: str) -> None:
    gateway = redis.asyncio.Redis(host="127.0.0.1", port=relay.server_address[1])
    client = Client(gateway, copy_memory=0)
    relay.lose_reply_to = b"RF.CAS"
    with pytest.raises(UnknownOutcomeError):
        await client.put(tag, "editor", if_version=(await client.get(tag)).version)
    relay.lose_reply_to = b"RF.READ"
    assert (await client.get(tag)).value == b"editor"
    assert (relay.lost, relay.sent.count(b"RF.CAS")) == (2, 1)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@in_a_loop
async def test_a_read_that_is_not_awaited_grants_nothing(tag: str) -> None:
    async def forgets(view: Reader) -> object:
        return view.get(tag)

    for check in forgets, lambda view: bool(view.get(tag)):
        with pytest.raises(TypeError):
            await connected().snapshot(check)


async def cancel(call: Awaitable, wait: int, again: bool) -> bool:
    """Cancels it at its wait of that number, and if asked at all later ones. Says if it had it."""
    waits = count()

    class Counted:
        def __await__(self) -> object:
            steps, outcome = call.__await__(), None
            while True:
                try:
                    waited_for = steps.throw(outcome) if outcome else next(steps)
                except StopIteration:
                    return
                if (number := next(waits)) == wait or (again and number > wait):
                    task.cancel()
                try:
                    outcome = yield waited_for
                except BaseException as thrown:  # noqa: BLE001
                    outcome = thrown

    async def run() -> None:
        await Counted()

    task = asyncio.create_task(run())
    await asyncio.wait([task])
    assert task.cancelled() or task.exception() is None
    return next(waits) > wait


@pytest.mark.parametrize("again", [False, True], ids=["once", "while_it_cleans_up"])
@pytest.mark.parametrize("call", ["first", "read", "snapshot", "write"])
@in_a_loop
async def test_a_call_is_cancelled_at_each_wait(tag: str, call: str, again: bool) -> None:
    await put_all(connected(), [tag + "alice"], "allow")
    check = Batch().check(tag + "alice", (await connected().get(tag + "alice")).version)
    for wait in count():
        client = connected(max_connections=1, socket_timeout=600)
        if call != "first":
            await client.get(tag)
        if call == "write":
            started = client.commit(check)
        elif call == "snapshot":
            started = client.snapshot(lambda view: view.get(tag + "alice"))
        else:
            started = client.get(tag + "alice")
        if not await cancel(started, wait, again):
            break
        assert (await client.get(tag + "mallory")).value is None
        with pytest.raises(ConflictError):
            await client.delete(tag + "alice", if_version="1")
    assert wait > 0


@in_a_loop
async def test_a_cancelled_read_of_a_view_leaves_the_others_their_answers(tag: str) -> None:
    client = connected()
    await put_all(client, [tag + "alice"], "allow")
    for wait in count():

        async def both(view: Reader, wait: int = wait) -> list:
            alice = cancel(view.get(tag + "alice"), wait, False)
            mallory = asyncio.create_task(asyncio.sleep(0))
            return await asyncio.gather(alice, after(mallory, view.get(tag + "mallory")))

        reached, mallory = await client.snapshot(both, timeout=600)
        assert mallory.value is None
        if not reached:
            break
    assert wait > 1


async def after(first: Awaitable, second: Awaitable) -> object:
    await first
    return await second


@in_a_loop
async def test_tasks_share_as_many_connections_as_the_pool_allows(relay: Relay, tag: str) -> None:
    address = {"host": "127.0.0.1", "port": relay.server_address[1], "max_connections": 2}
    pool = redis.asyncio.BlockingConnectionPool(timeout=None, **address)
    client = Client(redis.asyncio.Redis(connection_pool=pool))
    await asyncio.gather(*(client.get(f"{tag}{i}") for i in range(50)))
    assert relay.sent.count(b"LIB-NAME") == 2
    client = Client(redis.asyncio.Redis(**address))
    found = await asyncio.gather(*(client.get(tag) for _ in range(3)), return_exceptions=True)
    assert [isinstance(each, ReadError) for each in found] == [False, False, True]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_client_outlives_its_event_loop(tag: str) -> None:
    client = connected()
    assert [asyncio.run(client.get(tag)).value for _ in range(3)] == [None] * 3


def test_a_method_that_redis_py_8_deprecates_is_not_called() -> None:
    class Renamed(redis.asyncio.Connection):
        async def can_read(self) -> bool:
            return False

        async def can_read_destructive(self) -> bool:
            raise DeprecationWarning

    async def read_twice() -> None:
        client = Client(redis.asyncio.Redis.from_url(URL, connection_class=Renamed), copy_memory=0)
        assert [(await client.get("none")).value for _ in range(2)] == [None, None]
        await client.close()

    asyncio.run(read_twice())
