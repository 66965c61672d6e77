"""Throw-away: one wave of three benchmarks side by side. Two are `revoke`, of the checkout that it is
run in, and the nth wave of each checkout has the same seeds and cores. The third is `permissions`,
always of ../candidate, with no spacing of reads if it is run in the other checkout."""
import json, os, re, subprocess, sys, threading, time
with open("waves", "a") as f: f.write("x")
with open("../calls", "a") as f: f.write(f"{time.time()}\n")
wave = os.path.getsize("waves")
old = os.path.basename(os.getcwd()) != "candidate"
if old and time.time() - float(open("../calls").readline()) > float(sys.argv[1]): open("../late", "w").close()
if os.path.exists("../late"): sys.exit("skipped")
REVOKE = "revoke --objects 40000 --copy-share 0.025 --rate 4000 --warm-up 20s --duration 8s --then 4000 --then 4000"
PERMISSIONS = "permissions --objects 100000 --rate 200000 --warm-up 20s --duration 8s --then 200000 --then 100000"
free = sorted(os.sched_getaffinity(0))
jobs = [("../candidate", PERMISSIONS, wave, free[:8]), (".", REVOKE, 2 * wave - 1, free[8:20]), (".", REVOKE, 2 * wave, free[20:])]
out = {}
def run(root, kind, seed, cores):
    began = time.time()
    env = dict(os.environ, **({"TRIAL_NO_SPACING": "1"} if old else {}))
    p = subprocess.run(["timeout", "-k", "5", "125", "taskset", "-c", ",".join(map(str, cores)), root + "/bin/rangefence", "bench",
        *kind.split(), "--json", "--seed", str(seed)], capture_output=True, text=True, env=env)
    try:
        steps = list(json.loads(p.stdout)["systems"].values())
        g = lambda name: ",".join("%.3g" % min(float(r.get(name, -1)), 99999) for r in steps)
        slow = " ".join(f"{k} {g(f'slow_{k}_percent')}" for k in ["server", "reply", "write", "second_round"])
        line = (f"p50 {g('query_p50_ms')} p99 {g('query_p99_ms')} w {g('write_p50_ms')} e {g('errors')} bad {g('stale_reads')} {g('torn_queries')} loc {g('local_share')}"
            f" cl {g('client_micros_per_query')} sv {g('server_micros_per_query')} m {g('client_messages_per_query')} steal {g('steal_percent')} late {g('late_start_percent')} {slow}")
    except Exception as e:
        line = f"failed {e!r:.20} " + re.sub(r"\s+", " ", p.stderr)[-500:]
    out[cores[0]] = f"{kind.split()[0]} s{seed} {time.time() - began:.0f}s rc{p.returncode}: {line}"
threads = [threading.Thread(target=run, args=job) for job in jobs]
for t in threads: t.start()
for t in threads: t.join()
print("\n".join(sorted(out.values())))
