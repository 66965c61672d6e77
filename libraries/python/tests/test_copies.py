"""Copies count only while the board says so. Most tests script the gateway, its file and time."""

import asyncio
import gc
import os
import shutil
import struct
import time
from collections.abc import Callable
from itertools import count
from pathlib import Path
from zlib import crc32

import pytest
import rangefence.asyncio
import redis
from conftest import Relay
from rangefence import Client, ConflictError, Reader, ReadError
from test_interruptions import interrupt

NOTICES = 8192
ALL_ENDED, RECALLED, EXTENDED = range(3)


def notice(number: int, kind: int = ALL_ENDED, subject: int = 0, *until: int) -> bytes:
    body = struct.pack("<4qI", number, subject, *(until or (0, 0)), kind)
    return body + struct.pack("<I", crc32(body))


FIRST_LAP = b"".join(map(notice, range(NOTICES)))


class Gateway:
    """It sublets every key under one term. Its monotonic clock is a day ahead of the reader's."""

    def __init__(self, folder: Path) -> None:
        self.monotonic = self.wall = 0
        self.user = b""
        self.values: dict[bytes, bytes] = {}
        self.commands: list[list[bytes]] = []
        self.in_transit: Callable[[], object] = lambda: None
        self.serials = count(2)
        self.start(folder / "board")

    def start(self, path: Path) -> None:
        path.write_bytes(FIRST_LAP)
        self.path, self.position, self.tickets = path, NOTICES, {}
        self.file = os.open(path, os.O_WRONLY)
        self.name = b"%d:%d:%s" % (path.stat().st_dev, path.stat().st_ino, bytes(path))

    def clocks(self, ahead: int = 0) -> tuple[int, int]:
        return self.monotonic + 86_400_000 + ahead, self.wall + ahead

    def publish(self, *content: int) -> None:
        os.pwrite(self.file, notice(self.position, *content), self.position % NOTICES * 40)
        self.position += 1

    def write(self, value: bytes, *keys: bytes, recalls: bool = True) -> None:
        for key in keys:
            self.values[key] = value
            if recalls and key in self.tickets:
                self.publish(RECALLED, self.tickets.pop(key))

    def wait(self, millis: int) -> None:
        self.monotonic += millis
        self.wall += millis

    def exchange(self, _redis: object, command: list[bytes], *, writes: bool) -> object:
        self.commands.append(command)
        if writes:
            raise ConflictError
        verb, _, leased = command[0].removeprefix(b"RF.").partition(b".")
        words = command[2 if leased else 1 :]
        keys = words[2::2] if verb == b"STEP" else words[1::2]
        reply = [[self.values.get(key), b"1"] for key in keys]
        if verb == b"STEP":
            earlier = [it.split(b"=") for it in words[0].split(b",")[1:]]
            now = {key: self.values[key] for key in [key for key, _ in earlier] + keys}
            again = [[now[key], b"1"] for key, _ in earlier]
            same = all(now[key] == value for key, value in earlier)
            reply = [
                b",".join([b"0", *map(b"=".join, now.items())]),
                None if same else again,
                reply,
            ]
        table = struct.pack("<3q", self.position, *self.clocks())
        for index, key in enumerate(keys):
            ticket = self.tickets.setdefault(key, next(self.serials))
            table += struct.pack("<5q", index, ticket, 1, *self.clocks(500))
        reply = [reply, self.name, table, self.user] if leased else reply
        happens, self.in_transit = self.in_transit, lambda: None
        happens()
        return reply


@pytest.fixture
def gateway(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Gateway:
    scripted = Gateway(tmp_path)
    monkeypatch.setattr("rangefence._client.exchange", scripted.exchange)
    monkeypatch.setattr("rangefence._copies._now", lambda: (scripted.monotonic, scripted.wall))
    scripted.write(b"old", b"a", b"b", b"c")
    return scripted


@pytest.fixture
def holder(gateway: Gateway) -> Client:
    """It has a copy of a."""
    client = Client(redis.Redis())
    assert [client.get("a").value, client.get("a").value] == [b"old"] * 2
    assert len(gateway.commands) == 1
    return client


def test_a_pool_that_connects_again_as_another_user_loses_its_copies(gateway: Gateway) -> None:
    login = redis.UsernamePasswordCredentialProvider("ana", "secret")
    pool = redis.ConnectionPool(credential_provider=login)
    client = Client(redis.Redis(connection_pool=pool))
    client.get("a")
    login.username = "bob"
    pool.disconnect()
    client.get("a")
    assert len(gateway.commands) == 2


def test_copies_count_only_while_the_settings_name_their_user(gateway: Gateway) -> None:
    pool = redis.ConnectionPool(username="ana", password="secret")
    client = Client(redis.Redis(connection_pool=pool))

    def asks(key: str) -> bool:
        before = len(gateway.commands)
        client.get(key)
        return len(gateway.commands) > before

    gateway.user = b"ana"
    assert [asks("a"), asks("a")] == [True, False]
    pool.connection_kwargs["password"] = "rotated"
    assert not asks("a")
    pool.connection_kwargs["username"], gateway.user = "bob", b"bob"
    assert [asks("b"), asks("b"), asks("a")] == [True, False, True]
    pool.connection_kwargs["username"] = "ana"
    assert [asks("a"), asks("a")] == [True, True]  # Bob's connection is still open.


@pytest.mark.parametrize(
    "login",
    [
        {"credential_provider": redis.UsernamePasswordCredentialProvider("ana", "secret")},
        {"username": "ana", "redis_connect_func": print},
    ],
)
def test_asyncio_keeps_no_copies_if_code_chooses_the_user(
    gateway: Gateway, monkeypatch: pytest.MonkeyPatch, login: dict
) -> None:
    async def exchange(*arguments: list[bytes], writes: bool) -> object:
        return gateway.exchange(*arguments, writes=writes)

    async def read_twice() -> None:
        pool = redis.asyncio.ConnectionPool(**login)
        client = rangefence.asyncio.Client(redis.asyncio.Redis(connection_pool=pool))
        await client.get("a")
        await client.get("a")

    monkeypatch.setattr("rangefence.asyncio._client.exchange", exchange)
    gateway.user = b"ana"
    asyncio.run(read_twice())
    assert gateway.commands == [[b"RF.READ", b"GET", b"a"]] * 2


def test_real_copies_answer_until_a_write_recalls_them(
    relay: Relay, client: Client, tag: str
) -> None:
    reader = Client(redis.Redis(*relay.server_address))

    def read(view: Reader) -> tuple:
        return view.get(tag + "/a").value, view.get(tag + "none").value, view.list(tag + "/").names

    def stays_at_home() -> bool:
        before = len(relay.sent)
        reader.snapshot(read, timeout=600)
        return len(relay.sent) == before

    for value in b"1", None, b"2":
        # A gateway that acknowledges a recall late gets no lease for up to 10 s.
        end = time.monotonic() + 60
        while not stays_at_home():
            assert time.monotonic() < end
        version = client.get(tag + "/a").version
        if value:
            client.put(tag + "/a", value, if_version=version)
        else:
            client.delete(tag + "/a", if_version=version)
        assert reader.snapshot(read, timeout=600) == (value, None, ["a"] if value else [])


def overtake(gateway: Gateway) -> None:
    gateway.write(b"new", b"a")
    for _ in range(NOTICES):
        gateway.publish(RECALLED, 0)


def suspend(gateway: Gateway) -> None:
    gateway.wall += 500


def outwait_with_the_wall_set_back(gateway: Gateway) -> None:
    gateway.monotonic += 500


def extend_for_a_second(gateway: Gateway) -> None:
    gateway.wait(1000)
    gateway.publish(EXTENDED, 1, *gateway.clocks(500))


@pytest.mark.parametrize(
    "event",
    [
        lambda gateway: gateway.write(b"new", b"a"),
        lambda gateway: gateway.publish(ALL_ENDED),
        lambda gateway: gateway.publish(99),
        lambda gateway: gateway.wait(500),
        lambda gateway: os.truncate(gateway.path, 0),
        lambda gateway: os.pwrite(gateway.file, b"half", gateway.position % NOTICES * 40 + 8),
        overtake,
        suspend,
        outwait_with_the_wall_set_back,
        extend_for_a_second,
    ],
)
def test_a_copy_ends(gateway: Gateway, holder: Client, event: Callable[[Gateway], None]) -> None:
    event(gateway)
    gateway.write(b"new", b"a", recalls=False)
    assert holder.get("a").value == b"new"


def test_a_copy_outlasts_other_recalls_and_is_extended(gateway: Gateway, holder: Client) -> None:
    for _ in range(NOTICES - 2):
        gateway.publish(RECALLED, 0)
    gateway.wait(900)
    gateway.publish(EXTENDED, 1, *gateway.clocks(500))
    assert holder.snapshot(lambda view: view.get("a")).value == b"old"
    assert len(gateway.commands) == 1
    holder.get("b")
    assert gateway.commands[-1][1] == b"2"


def test_a_recall_may_overtake_the_reply_that_it_ends(gateway: Gateway, holder: Client) -> None:
    gateway.in_transit = lambda: (gateway.write(b"new", b"b"), holder.get("a"))
    assert [holder.get("b").value, holder.get("b").value] == [b"old", b"new"]


def test_a_reply_from_before_a_newer_board_is_not_kept(gateway: Gateway, holder: Client) -> None:
    def end_all() -> None:
        gateway.publish(ALL_ENDED)
        gateway.write(b"new", b"b", recalls=False)
        holder.get("c")

    gateway.in_transit = end_all
    assert [holder.get("b").value, holder.get("b").value] == [b"old", b"new"]


def test_a_slow_reply_does_not_prolong_its_lease(gateway: Gateway, holder: Client) -> None:
    gateway.in_transit = lambda: outwait_with_the_wall_set_back(gateway)
    holder.get("b")
    gateway.write(b"new", b"b", recalls=False)
    assert holder.get("b").value == b"new"


def test_a_new_gateway_ends_the_copies_of_the_old(gateway: Gateway, holder: Client) -> None:
    gateway.start(gateway.path.with_name("next"))
    holder.get("b")
    gateway.write(b"new", b"a")
    assert holder.get("a").value == b"new"


@pytest.mark.parametrize("copied", [False, True], ids=["remote", "replaced"])
def test_without_the_gateways_own_file_reads_are_plain(gateway: Gateway, copied: bool) -> None:
    moved = gateway.path.rename(gateway.path.with_name("moved"))
    if copied:
        shutil.copy(moved, gateway.path)
    client = Client(redis.Redis())
    client.get("a")
    gateway.write(b"new", b"a")
    assert client.get("a").value == b"new"
    assert gateway.commands[-1] == [b"RF.READ", b"GET", b"a"]


def test_a_gateway_of_the_last_release_is_asked_plainly(
    gateway: Gateway, monkeypatch: pytest.MonkeyPatch
) -> None:
    def exchange(link: object, command: list[bytes], *, writes: bool) -> object:
        if command[0].endswith(b".SUBLET"):
            raise ReadError("unknown command 'RF.STEP.SUBLET', not supported", "invalid")
        return gateway.exchange(link, command, writes=writes)

    monkeypatch.setattr("rangefence._client.exchange", exchange)
    assert Client(redis.Redis()).snapshot(lambda view: view.get("a")).value == b"old"


@pytest.mark.parametrize("fetched_meanwhile", [False, True])
def test_a_snapshot_mixes_no_copy_with_a_later_state(
    gateway: Gateway, holder: Client, fetched_meanwhile: bool
) -> None:
    def both(view: Reader) -> list[bytes | None]:
        first = view.get("a").value
        if first == b"old":
            gateway.write(b"new", b"a", b"b")
            if fetched_meanwhile:
                holder.get("b")
        return [first, view.get("b").value]

    assert holder.snapshot(both) == [b"new", b"new"]


def test_a_snapshot_takes_no_copy_that_is_newer_than_its_last_step(
    gateway: Gateway, holder: Client
) -> None:
    gateway.in_transit = lambda: (gateway.write(b"new", b"b", b"c"), holder.get("c"))
    assert holder.snapshot(lambda view: [view.get("b").value, view.get("c").value]) == [b"new"] * 2


def test_a_copy_that_only_lapses_runs_no_function_again(gateway: Gateway, holder: Client) -> None:
    runs = count()
    gateway.in_transit = lambda: gateway.publish(ALL_ENDED)
    holder.snapshot(lambda view: (next(runs), view.get("a"), view.get("b")))
    assert (next(runs), gateway.commands[-1][-1]) == (1, b"a")


def test_a_conflict_has_the_key_read_again(gateway: Gateway, holder: Client) -> None:
    with pytest.raises(ConflictError):
        holder.put("a", "", if_version=holder.get("a").version)
    holder.get("a")
    assert gateway.commands[-1][-2:] == [b"GET", b"a"]


def test_the_oldest_copies_leave_at_the_limit(gateway: Gateway) -> None:
    client, keys = Client(redis.Redis(), copy_memory=100_000), [b"%d" % it for it in range(100)]
    gateway.write(bytes(10_000), *keys)
    client.get_all(keys)
    client.get_all(keys[-9:])
    assert len(gateway.commands) == 1
    client.get(keys[-10])
    assert len(gateway.commands) == 2


def test_a_forked_process_sees_recalls_by_itself(gateway: Gateway, holder: Client) -> None:
    if not (child := os.fork()):
        try:
            kept = holder.get("a").value == b"old" and len(gateway.commands) == 1
            gateway.write(b"new", b"a")
            os._exit(not (kept and holder.get("a").value == b"new"))
        finally:
            os._exit(2)
    assert os.waitpid(child, 0)[1] == 0
    holder.get("a")
    assert len(gateway.commands) == 2


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_snapshot_with_copies_is_interrupted_at_each_line(
    gateway: Gateway, holder: Client
) -> None:
    for line in count():
        value, reached = b"%d" % line, []
        gateway.write(b"old", b"a", b"b", b"c")
        holder.get_all(["a", "b"])

        def both(view: Reader, line: int = line, value: bytes = value, log: list = reached) -> set:
            first = view.get("a").value
            if not log:
                gateway.write(value, b"a", b"b", b"c")
                log.append(interrupt(lambda: view.get("c"), line))
            return {first, view.get("b").value, view.get("c").value}

        assert holder.snapshot(both) == {value}
        assert {entry.value for entry in holder.get_all(["a", "b", "c"])} == {value}
        if not reached[0]:
            break
    assert line > 100


def test_text_and_bytes_name_the_same_copy(gateway: Gateway) -> None:
    client = Client(redis.Redis())
    gateway.write(b"odd", b"\xc3\xa9\xff")
    assert [it.value for it in map(client.get, [b"\xc3\xa9\xff", "é\udcff"])] == [b"odd"] * 2
    assert gateway.commands == [[b"RF.READ.SUBLET", b"0", b"GET", b"\xc3\xa9\xff"]]


def descriptors_of(path: Path) -> list[int]:
    return [int(it.name) for it in Path("/proc/self/fd").iterdir() if it.resolve() == path]


def test_close_closes_the_board(gateway: Gateway, holder: Client) -> None:
    assert len(descriptors_of(gateway.path)) == 2
    holder.close()
    assert descriptors_of(gateway.path) == [gateway.file]

    holder.get("a")
    asyncio.run(rangefence.asyncio.Client(redis.asyncio.Redis()).close())
    assert len(descriptors_of(gateway.path)) == 2, "another pool's client leaves it open"


def test_close_in_asyncio_closes_the_board(
    gateway: Gateway, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def exchange(_redis: object, command: list[bytes], *, writes: bool) -> object:
        return gateway.exchange(None, command, writes=writes)

    monkeypatch.setattr("rangefence.asyncio._client.exchange", exchange)
    client = rangefence.asyncio.Client(redis.asyncio.Redis())
    asyncio.run(client.get("a"))
    assert len(descriptors_of(gateway.path)) == 2
    asyncio.run(client.close())
    assert descriptors_of(gateway.path) == [gateway.file]


@pytest.mark.parametrize("closes", [True, False])
def test_a_daemons_file_with_the_boards_number_stays_open(gateway: Gateway, closes: bool) -> None:
    client = Client(redis.Redis())
    client.get("a")
    [number] = set(descriptors_of(gateway.path)) - {gateway.file}
    own = gateway.path.with_name("own")
    with own.open("w") as file:
        if closes:
            client.close()
        os.dup2(file.fileno(), number)
        del client
        gc.collect()
        assert number in descriptors_of(own)
        os.close(number)


@pytest.mark.parametrize("paused", [False, True])
def test_a_running_snapshot_takes_no_copy_after_a_withdrawal(
    gateway: Gateway, holder: Client, paused: bool
) -> None:
    def reader(view: Reader) -> None:
        if paused:
            gateway.wait(600)
        else:
            gateway.publish(ALL_ENDED)
        view.get("a")

    holder.snapshot(reader)
    assert len(gateway.commands) == 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="once a second, all reads under way leave their copy"
)
def test_only_one_read_a_second_goes_to_the_gateway(gateway: Gateway, holder: Client) -> None:
    for _ in range(4):
        gateway.wait(250)
        gateway.publish(EXTENDED, 1, *gateway.clocks(500))
    gateway.in_transit = lambda: holder.get("a")
    holder.get("a")
    assert len(gateway.commands) == 2
