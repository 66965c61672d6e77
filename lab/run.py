#!/usr/bin/env python3
"""run.py PART...: commit, light, cpu or refill. Needs RF, JDK and WORK; ETCD for cpu."""
import mmap, statistics, struct, threading
from rig import *

os.makedirs(WORK, exist_ok=True)
os.environ["LAB_FILE"] = f"{WORK}/switches"
with open(os.environ["LAB_FILE"], "wb") as f:
    f.write(bytes(4096))
shared = mmap.mmap(os.open(os.environ["LAB_FILE"], os.O_RDWR), 4096)
T = float(os.environ.get("TIME", 1))


def switch(flags=0, free=0, pipeline=0, small=0):
    shared[:32] = struct.pack("<4q", flags, free, pipeline, small)


def floor(*flags):
    subprocess.run(["cc", "-O2", "-march=native", "-o", WORK + "/floor", *glob.glob(ROOT + "/testing/tools/src/main/**/commit.c", recursive=True), "-lm"], check=True)
    r = json.loads(subprocess.run([WORK + "/floor", "--dir", WORK, "--rate=400", "--size=200", "--seconds=2", "--acks=3", *flags], capture_output=True, text=True).stdout)
    return f"{r['p50_ms']}/{r['p99_ms']}"


def commit():
    with Cluster("commit", controllers=1, servers=0) as c:
        d = c.drive()
        c.settle(d), d("store"), d("own")
        variants = [0, 1, 2, 12, 15, 31, 63] if "LAB_LOCKS" in os.environ else [0, 16, 32]
        for v in variants:
            switch(v + 1024), d("flood", "sput", 100000, 200, 8, 14 * T / len(variants))
        seen = collections.defaultdict(list)
        for v in (variants + variants[::-1] + variants):
            switch(v + 1024)
            m = Meter(c.pids("storage"))
            r = d("open", "sput", 100000, 200, 400, 0.8 * T)
            seen[v].append((r, sum(ns for t, ns in m.stop().threads.items() if "Compiler" not in t) / 1e3 / max(1, r["n"])))
        for v, rs in seen.items():
            print("v", v, "p50", *(r["steps"][-1] for r, _ in rs), "p99", *(r["p99"] for r, _ in rs), "cpu", int(statistics.median(x for _, x in rs)),
                  *(["steps", *rs[-1][0]["steps"]] if v in (0, 15, 63) else []))
        switch()
    print("floor", floor(), "buffered", floor("--buffered"))


def light():
    with Cluster("light", controllers=1, servers=4) as c:
        d, f = c.drive(), c.drive()
        c.settle(d), d("client"), f("clients", 64), f("retries", 0)
        d.send("flood", "put", 1000, 200, 4, 8 * T), f("flood", "put", 100000, 200, 2000, 8 * T), d.answer()
        r = d("open", "put", 1000, 200, 300, 2 * T)
        print("alone", r["p50"], r["p99"])
        for size, keys, window in (200, 200000, 6000), (20000, 30000, 1500):
            for free in random.sample([20, 8, 3], 3):
                switch(free=free * 1000000)
                f.send("flood", "put", keys, size, window, 4 * T), time.sleep(0.8 * T)
                r = d("open", "put", 1000, 200, 300, 3 * T)
                g = f.answer()
                print(size, "free", free, "light", r["p50"], r["p99"], r["failed"], "flood", g["rate"], g["failed"])
        switch()


def flood(name, d, pids, size, keys, window, seconds, top=0):
    m = Meter(pids)
    r = d("flood", "sput", keys, size, window, seconds * T)
    print(name, size, "rate", r["rate"], "failed", r["failed"], "cpu", int(m.stop().cpu / max(1, r["n"]) * 1e6), m.top(max(1, r["n"]) * 1e3, top) if top else "")
    return r["rate"]


def cpu_and_refill():
    with Cluster("cpu", controllers=1, servers=0) as c:
        d = c.drive()
        c.settle(d), d("store"), d("own")
        d("flood", "sput", 400000, 200, 1024, 4 * T)
        flood("rf", d, c.pids("storage"), 200, 400000, 1024, 4)
        d("each", "sput", int(40000 * T), 20000, 384)
        rate = flood("rf", d, c.pids("storage"), 20000, int(40000 * T), 384, 10, 9)
        look = c.drive()
        look("look")
        c.kill("storage", 2), shutil.rmtree(c.dir + "/storage-2")
        start, done = time.time(), []

        def load():
            while not done:
                rates.append(d("open", "sput", int(40000 * T), 20000, int(0.7 * rate), 2))

        rates = []
        writer = threading.Thread(target=load)
        writer.start()
        c.start("storage", 2), c.ready("storage", 2, 40)
        while look("look")["degraded"] and time.time() - start < 40:
            time.sleep(0.2)
        took = time.time() - start
        done.append(1), writer.join()
        print(f"refill {took:.1f} s, {c.megabytes('storage', 2)} MB, offered {0.7 * rate:.0f}, took {sum(r['n'] for r in rates) / sum(r['s'] for r in rates):.0f}, failed {sum(r['failed'] for r in rates)}, stalls", sum(len(c.log("storage", i, "disk has stalled")) for i in range(3)))


def starved():
    """Three nodes on three cores. The process needs five."""
    mine = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, mine[:3])
    with Cluster("starved", controllers=1, servers=0) as c:
        os.sched_setaffinity(0, mine[3:])
        d = c.drive()
        c.settle(d), d("store"), d("own")
        m = Meter(c.pids("storage"))
        r = d("flood", "sput", 15000, 20000, 384, 25)
        slowed = sum(len(re.findall("Stalling writes|Stopping writes", open(f).read())) for f in glob.glob(c.dir + "/storage-*/**/LOG*", recursive=True))
        print("starved", r, "slowed", slowed, "stalls", sum(len(c.log("storage", i, "disk has stalled")) for i in range(3)), m.stop().top(r["n"] * 1e3, 8))
        time.sleep(1)
        print("then", d("open", "sput", 15000, 20000, 1000, 4))


def etcd():
    folder, url = WORK + "/etcd-data", lambda i, peer: f"http://127.0.0.1:{PORT + 2 * i + peer}"
    procs = [subprocess.Popen([os.environ["ETCD"], "--name", f"e{i}", "--data-dir", f"{folder}/{i}", "--listen-client-urls", url(i, 0), "--advertise-client-urls", url(i, 0), "--listen-peer-urls", url(i, 1), "--initial-advertise-peer-urls", url(i, 1),
                               "--initial-cluster", ",".join(f"e{j}={url(j, 1)}" for j in range(3)), "--quota-backend-bytes", "8000000000", "--snapshot-count", "10000", "--auto-compaction-retention", "5s", "--auto-compaction-mode", "periodic", "--experimental-backend-bbolt-freelist-type", "map"],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for i in range(3)]
    try:
        time.sleep(3 / min(1, 3 * T))
        leader = next(i for i in range(3) if b"etcd_server_is_leader 1" in HTTP.open(url(i, 0) + "/metrics").read())
        d = Driver("EtcdDrive", str(PORT + 2 * leader))
        procs.append(d.proc)
        d("flood", "sput", 400000, 200, 1024, T)
        flood("etcd", d, [p.pid for p in procs[:3]], 200, 400000, 1024, 4)
        flood("etcd", d, [p.pid for p in procs[:3]], 20000, 40000, 384, 10)
    finally:
        for p in reversed(procs):
            p.kill()
            p.wait()
        shutil.rmtree(folder)


import random, traceback
for part in sys.argv[1:]:
    try:
        globals()[part]()
    except (Exception, SystemExit):
        print(part, traceback.format_exc()[-300:])
