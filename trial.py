"""Throw-away: runs variants of a benchmark side by side, with one seed and cores of their own, drawn
at random. ../start is the build without repeaters. Each of six calls does its own waves."""
import json, os, random, subprocess, threading, time
TOP = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
KINDS = {
    "small": (8, "revoke --objects 20000 --ranges 1024 --rate 4000 --duration 20s", "main next OWN OFF"),
    "revoke": (10, "revoke --rate 4000 --duration 20s", "main next OWN"),
    "one-key": (10, "one-key --rate 8000 --duration 10s", "main next OWN"),
}
PLAN = ["small revoke", "small one-key", "small revoke", "one-key revoke", "one-key small", "small small"]
def run(kind, variant, cores, seed, out):
    root = TOP + ("/start" if variant == "main" else "/candidate")
    began = time.time()
    p = subprocess.Popen(["timeout", "-k", "8", "135", "taskset", "-c", ",".join(map(str, cores)), root + "/bin/rangefence", "bench",
        *KINDS[kind][1].split(), "--warm-up", "15s", "--seed", str(seed), "--json"],
        env=dict(os.environ, **{"TRIAL_" + variant: "1"}), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    text, err = p.communicate()
    try:
        r = json.loads(text)["systems"]["rangefence"]
        g = lambda name: "%.3g" % min(float(r.get(name, -1)), 99999)
        line = (f"q {g('query_p50_ms')}/{g('query_p99_ms')} w {g('write_p50_ms')}/{g('write_p99_ms')} e{r.get('errors')} bad{r.get('stale_reads')},{r.get('torn_queries')}"
            f" loc {g('local_share')} us {g('client_micros_per_query')}/{g('server_micros_per_query')} m {g('client_messages_per_query')} sr {g('storage_reads_per_read')}")
    except Exception as e:
        line = f"failed {e!r:.40} " + err[-120:].replace("\n", " ")
    out[variant] = f"{line} rc{p.returncode} c{cores[0]} {time.time() - began:.0f}s"
def ticks(): return [int(x) for x in open("/proc/stat").readline().split()[1:9]]
with open(TOP + "/calls", "a") as f: f.write(f"{time.time()}\n")
calls = [float(x) for x in open(TOP + "/calls")]
for kind in PLAN[len(calls) - 1].split():
    if time.time() - calls[0] > 610: print(kind, "skipped"); continue
    n, _, variants = KINDS[kind]
    variants, free, out, seed, before = variants.split(), sorted(os.sched_getaffinity(0)), {}, random.randrange(1 << 30), ticks()
    jobs = [threading.Thread(target=run, args=(kind, v, free[i * n:][:n], seed, out)) for i, v in enumerate(random.sample(variants, len(variants)))]
    for j in jobs: j.start()
    for j in jobs: j.join()
    spent = [b - a for a, b in zip(before, ticks())]
    print(kind, "seed", seed, "steal %.1f%%" % (100 * spent[7] / max(1, sum(spent))))
    for v in variants: print(" ", v, out.get(v), flush=True)
