"""Throw-away: runs several benchmarks side by side, each on its own cores. Each argument is
KIND:WRITES:RATE:SWITCH+SWITCH, and "/" begins the next wave."""
import collections, glob, json, os, random, signal, subprocess, sys, threading, time
ROOT = os.path.dirname(os.path.abspath(__file__))
WARM, TIMED = int(os.getenv("WARM", 15)), int(os.getenv("TIMED", 15))
KINDS = {"full": (4, "one-key --clients 300 --server-cores 4 --no-pin"),
         "real": (16, "one-key --server-cores 8"), "small": (16, "one-key --server-cores 8 --small-servers"),
         "perm": (8, "permissions --objects 100000"), "flash": (8, "flash --objects 10000 --ranges 1024"), "revoke": (8, "revoke --objects 20000 --ranges 1024")}
def read(path):
    try:
        with open(path) as f: return f.read()
    except OSError: return ""
def threads(mark):
    found = {}
    for p in glob.glob("/proc/[0-9]*"):
        tasks = p + "/task/"
        try:
            if "cache" not in read(p + "/cmdline").split("\0") or os.sched_getaffinity(int(p[6:])) - mark: continue
            for t in os.listdir(tasks):
                s = read(tasks + t + "/schedstat").split()
                if s: found[t] = (read(tasks + t + "/comm"), int(s[0]), int(s[1]), int(s[2]))
        except OSError: pass
    return found
def run(spec, cores, seed, out):
    kind, writes, rate, switches = spec.split(":")
    env = dict(os.environ, **{"TRIAL_" + s: "1" for s in switches.split("+")})
    args = KINDS[kind][1].split() + (["--hot-writes", writes] if writes else [])
    if "MC" in switches: args += ["--against", "memcached", "--turns", "1"]
    began = time.time()
    p = subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), ROOT + "/bin/rangefence", "bench", *args, "--rate", rate,
        "--warm-up", f"{WARM}s", "--duration", f"{TIMED}s", "--seed", str(seed), "--json"], env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    samples = []
    while True:
        try: text, err = p.communicate(timeout=3); break
        except subprocess.TimeoutExpired:
            if kind == "full" or "G" in switches.split("+"): samples.append((time.time(), threads(set(cores))))
            if time.time() - began > int(os.getenv("LIMIT", 110)): p.terminate()
    try: systems = json.loads(text)["systems"]
    except ValueError: out[spec] = "failed " + err[-120:].replace("\n", " "); return
    r = systems["rangefence"]
    def g(name): return "%.3g" % min(r.get(name, -1), 99999)
    line = (f"q {g('query_p50_ms')}/{g('query_p99_ms')} w {g('write_p50_ms')}/{g('write_p99_ms')} e{r.get('errors')} bad{r.get('stale_reads', 0) + r.get('torn_queries', 0)}"
        f" loc {r.get('local_share', 0):.2f} us {g('client_micros_per_query')}/{g('server_micros_per_query')} st {r.get('storage_cores', 0):.2f} sr {r.get('storage_reads_per_read', 0):.3f} m {g('client_messages_per_query')}")
    if "memcached" in systems: line += " mc %.3g" % systems["memcached"]["query_p99_ms"]
    live = [s for s in samples if len(s[1]) > 40]
    if len(live) > 6:
        (t0, a), (t1, b) = live[-6], live[-2]
        cpu, wait = collections.Counter(), 0
        for t, (name, c, w, _) in b.items():
            if t in a:
                group = "L" if name.startswith("cache-") and name[6].isdigit() else "J" if "Compiler" in name else "O"
                cpu[group] += (c - a[t][1]) / 1e9 / (t1 - t0)
                wait += (w - a[t][2]) / 1e9 / (t1 - t0) if group == "L" else 0
        line += " L%.2f W%.2f J%.2f O%.2f" % (cpu["L"], wait, cpu["J"], cpu["O"])
        means = sorted((y[t][2] - x[t][2]) / 1e3 / max(1, y[t][3] - x[t][3]) for (_, x), (_, y) in zip(live[-6:-2], live[-5:-1])
            for t in y if t in x and y[t][0].startswith("cache-") and y[t][0][6].isdigit())
        if means: line += " wait %d/%d/%d" % (means[0], means[len(means) // 2], means[-1])
    out[spec] = line + " %ds" % (time.time() - began)
seed = random.randrange(1 << 30)
if os.path.exists(ROOT + "/waves"): sys.argv[1:] = read(ROOT + "/waves").split()
for wave in " ".join(sys.argv[1:]).split("/"):
    specs, free, out, jobs = wave.split(), sorted(os.sched_getaffinity(0)), {}, []
    for spec in random.sample(specs, len(specs)):
        n = KINDS[spec.split(":")[0]][0]
        jobs.append(threading.Thread(target=run, args=(spec, free[:n], seed, out))); free = free[n:]
    for j in jobs: j.start()
    for j in jobs: j.join()
    for spec in specs: print(spec, out.get(spec), flush=True)
