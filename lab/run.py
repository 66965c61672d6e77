#!/usr/bin/env python3
"""run.py PART...: crowd, fleet, disk or memory. Needs RF (bin/rangefence), JDK, and WORK on the disk."""
import threading, traceback
import rig
from rig import *

os.makedirs(WORK, exist_ok=True)
T = float(os.environ.get("TIME", 1))
CORES = sorted(os.sched_getaffinity(0))


def floor(rate, seconds):
    """Starts commit.c, which here waits for all three disks. The result gives its p50 and p99."""
    if not os.path.exists(WORK + "/floor"):
        subprocess.run(["cc", "-O2", "-march=native", "-o", WORK + "/floor", *glob.glob(os.environ.get("SOURCES", ROOT) + "/testing/tools/src/main/**/commit.c", recursive=True), "-lm"], check=True)
    proc = subprocess.Popen([WORK + "/floor", "--dir", WORK, f"--rate={rate}", "--size=200", f"--seconds={seconds}", "--acks=3"], stdout=subprocess.PIPE)
    return lambda: "{p50_ms}/{p99_ms}".format(**json.loads(proc.communicate()[0]))


def drivers(c, count):
    made = []
    for i in range(count):
        os.environ["KEY_PREFIX"] = f"catalog{i}/object:"
        made.append(c.drive())
    return made


def together(ds, *words):
    for d in ds:
        d.send(*words)
    return [d.answer() for d in ds]


def crowd():
    """320 clients keep 600 writes of 20 KB open in a new cluster, whose storage has two cores."""
    c = Cluster("crowd", controllers=1, ranges=256, servers=2, flags={"cache": ["--memory", "512m", "--threads", "1"]})
    start = c.start
    c.start = lambda role, i: (os.sched_setaffinity(0, CORES[2:] if role == "cache" else CORES[:2]), start(role, i), os.sched_setaffinity(0, CORES[2:]))
    with c:
        d = c.drive()
        c.settle(d), d("clients", 320), d("retries", 0)
        os.sched_setaffinity(0, CORES)
        r = d("each", "put", int(12000 * T), 20000, 600)
        print("crowd failed", r["failed"], "rate", r["rate"])


def fleet():
    """The same through 100 cache servers, whose JVMs compile little. Then a light writer beside a flood."""
    count = int(os.environ.get("SERVERS", 100))
    with Cluster("fleet", controllers=1, ranges=512, servers=count, flags={"cache": ["--memory", "64m", "--threads", "1"]}, jvm={"cache": "-Xmx384m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"}) as c:
        d, *ds = drivers(c, 5)
        c.settle(d), d("client"), together(ds, "clients", 80), together(ds, "retries", 0)
        rs = together(ds, "each", "put", int(3000 * T), 20000, 150)
        print("fleet failed", sum(r["failed"] for r in rs), "of", sum(r["failed"] + r["n"] for r in rs), "s", max(r["s"] for r in rs), rs[0].get("why", ""))
        d("flood", "put", 1000, 200, 8, T)
        for f in ds:
            f.send("flood", "put", 10000, 20000, 375, 4 * T)
        time.sleep(0.8 * T)
        r = d("open", "put", 1000, 200, 300, 3 * T)
        rs = [f.answer() for f in ds]
        print("fleet light", r["p50"], r["p99"], r["failed"], "flood", sum(g["rate"] for g in rs), "failed", sum(g["failed"] for g in rs), "of", sum(g["failed"] + g["n"] for g in rs))


def light(c, on_disk):
    d, f = drivers(c, 2)
    c.settle(d), d("client"), f("clients", 64), f("retries", 0)
    d.send("flood", "put", 1000, 200, 4, 5 * T), f("flood", "put", 100000, 200, 2000, 5 * T), d.answer()
    r = d("open", "put", 1000, 200, 300, 2 * T)
    print("light alone", r["p50"], r["p99"])
    for size, keys, window in (200, 200000, 6000), (20000, 30000, 1500):
        f.send("flood", "put", keys, size, window, 4 * T)
        least = on_disk and floor(300, 3)
        time.sleep(0.8 * T)
        r = d("open", "put", 1000, 200, 300, 3 * T)
        g = f.answer()
        print(" beside", size, r["p50"], r["p99"], "failed", r["failed"], "flood", g["rate"], g["failed"], *(["floor", least()] if least else []))
    for i in range(4):
        c.kill("cache", i)
    d("store"), d("own")
    return d


def flood(c, d, seconds):
    m = Meter(c.pids("storage"))
    r = d("flood", "sput", int(40000 * T), 20000, 384, seconds * T)
    m.stop()
    print("flood", r["rate"], "failed", r["failed"], "cpu_us", int(m.cpu / max(1, r["n"]) * 1e6), "MB/s", int(m.written / m.seconds / 1e6))
    return r["rate"]


def disk_rate(seconds):
    """Three writers, each syncing every 64 MiB."""
    block, end, began, written = os.urandom(4 << 20), time.time() + seconds, time.time(), []

    def write(i):
        with open(f"{WORK}/copy-{i}", "wb", buffering=0) as out:
            while time.time() < end:
                written.append(sum(out.write(block) for _ in range(16)))
                os.fdatasync(out.fileno())

    writers = [threading.Thread(target=write, args=(i,)) for i in range(3)]
    [w.start() for w in writers], [w.join() for w in writers]
    print("disk MB/s", int(sum(written) / (time.time() - began) / 1e6))
    [os.unlink(f"{WORK}/copy-{i}") for i in range(3)]


def disk():
    with Cluster("disk", controllers=1, servers=4) as c:
        d = light(c, True)
        flood(c, d, 8)
        d("flood", "sput", 100000, 200, 8, 3 * T)
        r = d("open", "sput", 100000, 200, 400, 2 * T)
    print("commit", r["p50"], r["p99"], "floor", floor(400, 1)())
    disk_rate(3 * T)


def memory():
    """With the files in memory, since three nodes and a copy would otherwise share one disk."""
    c = Cluster(os.environ.get("MEMORY", "/dev/shm") + f"/rangefence-lab-{os.getpid()}", controllers=1, servers=0)
    with c:
        d, look = c.drive(), c.drive()
        c.settle(d), look("look"), d("store"), d("own")
        d("each", "sput", int(40000 * T), 20000, 384)
        rate = flood(c, d, 6)
        c.kill("storage", 2), shutil.rmtree(c.dir + "/storage-2")
        start = time.time()
        d.send("open", "sput", int(40000 * T), 20000, int(0.7 * rate), 26, "until", c.dir + "/level")
        c.start("storage", 2), c.ready("storage", 2, 25)
        while (degraded := look("look")["degraded"]) and time.time() - start < 25:
            time.sleep(0.2)
        took = time.time() - start
        open(c.dir + "/level", "w").close()
        r = d.answer()
        print(f"refill {took:.1f} s, left {degraded}, {c.megabytes('storage', 2)} MB, offered {0.7 * rate:.0f}, took {r['rate']}, p99 {r['p99']}, failed {r['failed']}, stalls", sum(len(c.log("storage", i, "disk has stalled")) for i in range(3)))


for part in sys.argv[1:]:
    began, before = time.time(), stolen()
    try:
        globals()[part]()
    except (Exception, SystemExit):
        print(part, traceback.format_exc()[-250:])
    print(f"[{part} {time.time() - began:.0f} s, steal {100 * (stolen()[0] - before[0]) // (stolen()[1] - before[1])}%]", flush=True)
