"""Checks every read of Python and Node clients with copies, on a cluster of its own under faults.

It needs the package rangefence in both languages, gunicorn, gevent, uvicorn, psql and unshare.
It exits with 1 if a read was stale or torn.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import redis
from rangefence import Batch, Client, RangefenceError

HERE = Path(__file__).parent
COMMAND = HERE / "../../bin/rangefence"
GROUPS = 8
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--port", type=int, default=6000, help="the first of 200")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--only", default="", help="the faults whose names have this text")
parser.add_argument("--plant", choices=["recalls", "deadlines"], default="", help="what to ignore")
parser.add_argument("--front", default="", metavar="URL", help="a superuser's empty database")
options = parser.parse_args()
work = Path(tempfile.mkdtemp())
readers: dict[str, subprocess.Popen] = {}
servers: list[subprocess.Popen] = []
over = threading.Event()


def rangefence(*words: str, check: bool = True) -> bytes:
    command = [COMMAND, *words, "--dir", work / "cluster"]
    return subprocess.run(command, check=check, capture_output=True).stdout


def sql(statement: str) -> None:
    command = ["psql", options.front, "--set=ON_ERROR_STOP=1"]
    subprocess.run(command, input=statement, text=True, check=True, stdout=subprocess.DEVNULL)


def set_up_database() -> None:
    sql("create role owner login; grant all on schema public to owner;")
    sql(f"grant create on database {urlsplit(options.front).path[1:]} to owner;")
    sql("set role owner; create table counters (g int, parity int, n int);")
    sql(f"insert into counters select generate_series(0, {GROUPS - 1}), 0, 0;")
    sql(subprocess.check_output([COMMAND, "front", "setup", "--role=owner"], text=True))


def nodes() -> dict[str, dict]:
    return {it["name"]: it for it in json.loads(rangefence("status", "--json"))["nodes"]}


def advance(client: Client, group: int, floors: int) -> None:
    """It goes on from what it reads, so an unknown outcome does no harm."""
    first, second = f"{{a{group}}}", f"{{b{group}}}"
    one, two = client.get_all([first, second])
    number = int(one.value or 0)
    if one.value == two.value:
        old, new = f"{first}/{number}", f"{first}/{number + 1}"
        gone, coming = client.get_all([old, new])
        number += 1
        batch = Batch().put(first, str(number), if_version=one.version)
        batch.delete(old, if_version=gone.version).put(new, "", if_version=coming.version)
        client.commit(batch)
    if options.front:
        sql(f"update counters set n = {number}, parity = {number % 2} where g = {group};")
    os.pwrite(floors, bytes([number % 256]), group)  # One byte cannot be read torn.
    client.put(second, str(number), if_version=two.version)


def write(client: Client, floors: int) -> None:
    while not over.wait(0.02):
        with suppress(RangefenceError):
            advance(client, random.randrange(GROUPS), floors)


def freeze(pid: int, dice: random.Random) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(dice.uniform(0.6, 1.5))
    os.kill(pid, signal.SIGCONT)


def kill(pid: int) -> None:
    os.kill(pid, signal.SIGKILL)
    time.sleep(1)
    rangefence("cluster", "up")


def replace_boards() -> None:
    for board in work.glob("rangefence-board-*"):
        os.replace(shutil.copy(board, work / "copy"), board)


def cut_boards_short() -> None:
    for board in work.glob("rangefence-board-*"):
        board.chmod(0o644)
        os.truncate(board, 0)


def strike(dice: random.Random, end: float) -> None:
    faults = {
        "freeze the gateway": lambda: freeze(nodes()["gateway-1"]["pid"], dice),
        "freeze an owner": lambda: freeze(nodes()[f"cache-{dice.randint(1, 2)}"]["pid"], dice),
        "freeze a reader": lambda: freeze(dice.choice(list(readers.values())).pid, dice),
        "move ranges": lambda: rangefence(
            "churn", "--moves-per-minute=1200", "--for=2s", check=False
        ),
        "kill an owner": lambda: kill(nodes()[f"cache-{dice.randint(1, 2)}"]["pid"]),
        "replace the file": replace_boards,
        "kill the gateway": lambda: kill(nodes()["gateway-1"]["pid"]),
        "cut the file short": cut_boards_short,
        "kill the gateway again": lambda: kill(nodes()["gateway-1"]["pid"]),
    }
    faults = {name: fault for name, fault in faults.items() if options.only in name}
    if not faults:
        parser.error(f"no fault has '{options.only}' in its name")
    while True:
        for name, fault in faults.items():
            time.sleep(dice.uniform(1, 3))
            if time.monotonic() > end:
                return
            print(name, flush=True)
            fault()


def start_readers() -> None:
    def start(name: str, *command: object) -> None:
        pipe = subprocess.PIPE
        readers[name] = subprocess.Popen([*map(str, command)], stdin=pipe, stdout=pipe)

    python = [sys.executable, HERE / "reader.py", work / "floors", GROUPS]
    node = ["node", HERE / "reader.cjs", work / "floors", GROUPS]
    behind = ["unshare", "--user", "--map-root-user", "--time", "--monotonic=-60"]
    start("threads", *python, "threads")
    start("signals", *python, "signals")
    start("asyncio", *python, "asyncio")
    start("node", *node)
    start("threads with another clock", *behind, *python, "threads")
    start("node with another clock", *behind, *node)
    served = {
        "gunicorn": "served:wsgi -k gevent -w 2 --preload --log-level warning -b 127.0.0.1:{}",
        "uvicorn": "served:asgi --workers 2 --lifespan off --log-level warning --port {}",
        "node's cluster": "served.cjs {}",
    }
    for port, (name, words) in enumerate(served.items(), options.port + 190):
        program = ["node"] if name.startswith("node") else [sys.executable, "-m", name]
        servers.append(subprocess.Popen([*program, *words.format(port).split()], cwd=HERE))
        start(name, *python, "server", port)


def main() -> int:
    shape = ["--controllers=1", "--storage=1", "--cache=2", "--gateways=2"]
    address = urlsplit(options.front)
    database = f"jdbc:postgresql://{address.hostname}:{address.port}{address.path}?user=owner"
    settings = [f"--set=gateway.board-folder={work}"]
    if options.front:
        settings.append(f"--set=cache.front={database}")
        set_up_database()
    rangefence("cluster", "up", f"--port={options.port}", *settings, *shape)
    if options.front:
        columns = ["--table=counters", "--by=g,parity", "--columns=n"]
        os.environ["RANGEFENCE_FRONT"] = database
        rangefence("front", "add", "counters", *columns)
    near, far = ("redis://" + nodes()[f"gateway-{number}"]["address"] for number in (1, 2))
    writer = Client(redis.Redis.from_url(far, socket_timeout=5), copy_memory=0)
    floors = os.open(work / "floors", os.O_RDWR | os.O_CREAT)
    for group in range(GROUPS):
        advance(writer, group, floors)
    os.environ.update(GATEWAY_URL=near, SOAK_PLANT=options.plant, SOAK_FRONTED=options.front)
    start_readers()
    threading.Thread(target=write, args=[writer, floors], daemon=True).start()
    strike(random.Random(options.seed), time.monotonic() + options.seconds)
    over.set()
    counts = {kind: json.loads(it.communicate(timeout=60)[0]) for kind, it in readers.items()}
    print(*(f"{kind}: {counted}" for kind, counted in counts.items()), sep="\n")
    print("writes:", sum(int(writer.get(f"{{a{group}}}").value) for group in range(GROUPS)))
    wrong = "stale", "torn", "crashed"
    return any(any(map(it.get, wrong)) or not it.get("reads") for it in counts.values())


try:
    sys.exit(main())
finally:
    for reader in readers.values():
        reader.kill()
    for server in servers:
        server.terminate()
    rangefence("cluster", "down", check=False)
    shutil.rmtree(work)
