import { deepEqual, equal, match, rejects, throws } from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type AddressInfo, connect, createServer } from "node:net";
import { after, type TestContext, test } from "node:test";
import {
  Batch,
  Client,
  ConflictError,
  type Key,
  ReadError,
  type Reader,
  RefusedError,
  UnknownOutcomeError,
} from "rangefence";
import { createClient, createClientPool } from "redis";

const url = process.env.GATEWAY_URL as string;
const PATIENT = { timeout: 600_000 };
const pool = createClientPool({ url });
await pool.connect();
after(() => pool.destroy());
const client = new Client(pool, PATIENT);

async function putAll(keys: Key[], value: string | Buffer): Promise<void> {
  const batch = new Batch();
  for (const [i, entry] of (await client.entries(keys)).entries()) {
    batch.put(keys[i], value, { ifVersion: entry.version });
  }
  await client.commit(batch);
}

/** A client on node-redis's defaults, which never gets the reply to this command. */
async function losingReplyTo(t: TestContext, command: string, closes: boolean): Promise<Client> {
  const relay = createServer((near) => {
    const far = connect(Number(new URL(url).port), new URL(url).hostname);
    let doomed = false;
    near.on("data", (data) => {
      doomed ||= data.includes(command);
      far.write(data);
    });
    far.on("data", (data) => (doomed ? closes && near.destroy() : near.write(data)));
    near.on("close", () => far.end()).on("error", () => {});
  }).listen(0, "127.0.0.1");
  await once(relay, "listening");
  const redis = createClient({
    url: `redis://127.0.0.1:${(relay.address() as AddressInfo).port}`,
  });
  await redis.on("error", () => {}).connect();
  t.after(() => {
    redis.destroy();
    relay.close();
  });
  return new Client(redis, closes ? PATIENT : { timeout: 100 });
}

test("the README runs", async () => {
  const blocks = [...readFileSync("README.md", "utf8").matchAll(/```js\n(.*?)```/gs)];
  execFileSync("node", ["--input-type=module"], {
    input: blocks.map((it) => it[1]).join(""),
  });
  equal(String((await client.entry("{shop}/owner")).value), "bo");
});

test("a version holds once", async () => {
  const absent = await client.entry("{once}");
  const granted = await client.put("{once}", "", { ifVersion: absent.version });
  const entry = { value: Buffer.alloc(0), version: granted };
  deepEqual(await client.entries(["{once}", Buffer.from("{once}")]), [entry, entry]);
  await client.delete("{once}", { ifVersion: granted });
  for (const ifVersion of [absent.version, granted]) {
    await rejects(client.put("{once}", "again", { ifVersion }), ConflictError);
  }
  equal((await client.entry("{once}")).value, null);
});

test("any bytes come back", async () => {
  const key = Buffer.from("{bytes}\xff\r\n\0", "latin1");
  const value = Buffer.from(Array.from({ length: 256 }, (_, i) => i));
  await putAll([key, "{bytes}/é "], value);
  const all = await client.list("{bytes}");
  deepEqual((await client.entry(all.rawKeys[1])).value, value);
  throws(() => all.keys, TypeError);
  const texts = await client.list("{bytes}/", { values: true });
  deepEqual(texts.names, ["é "]);
  deepEqual(texts.entries.get("{bytes}/é "), await client.entry("{bytes}/é "));
});

test("a batch applies whole or not at all", async () => {
  const before = await client.list("{batch}/table/");
  await putAll(["{batch}/table/a"], "1");
  const { version } = await client.entry("{batch}/schema");
  for (const batch of [new Batch().checkUnchanged(before), new Batch().checkEmpty(before.prefix)]) {
    batch.put("{batch}/schema", "x", { ifVersion: version });
    await rejects(client.commit(batch), ConflictError);
  }
  equal(await client.commit(new Batch().check("{batch}/schema", version)), null);
});

test("a long listing comes whole, and can be read in a snapshot", async () => {
  const keys = Array.from({ length: 2500 }, (_, i) => `{long}${1000 + i}`);
  for (let start = 0; start < keys.length; start += 500) {
    await putAll(keys.slice(start, start + 500), String(start));
  }
  const found = await client.snapshot(async (view) =>
    view.entries((await view.list("{long}")).keys),
  );
  deepEqual(
    found.map(({ value }) => Number(value)),
    keys.map((_, i) => i - (i % 500)),
  );
  await rejects(client.entries(keys), /limit is 1024/);
});

test("a change between steps runs the function again, even if it swallows the error", async () => {
  let writes = 0;
  const seen = await client.snapshot(async (view) => {
    const values: string[] = [];
    for (const name of "abc") {
      await putAll(["{steps}a", "{steps}b", "{steps}c"], String(++writes));
      values.push(await view.entry(`{steps}${name}`).then(({ value }) => String(value), String));
    }
    return values;
  });
  deepEqual(seen.map(Number), [6, 6, 6]);
});

function runInAProcess(input: string): string {
  return String(execFileSync("node", ["--input-type=module"], { input, stdio: "pipe" }));
}

/** Runs a snapshot whose first key changes before `rest`, in a process that a rejection may end. */
function rerunInAProcess(key: string, rest: (view: Reader) => Promise<unknown>): void {
  const input = `
    import { Client } from "rangefence";
    import { createClient } from "redis";
    const redis = await createClient({ url: process.env.GATEWAY_URL }).connect();
    const client = new Client(redis);
    let runs = 0;
    await client.snapshot(async (view) => {
      const { version } = await view.entry("${key}");
      if (runs++ === 0) await client.put("${key}", "", { ifVersion: version });
      await (${rest})(view);
    });
    await redis.close();
    process.stdout.write(String(runs));`;
  equal(runInAProcess(input), "2");
}

test("a rerun does not end the process over reads that are not awaited yet", () => {
  rerunInAProcess("{unheard}", async (view) => {
    for (const call of [
      view.entry("a"),
      view.entry("b"),
      view.entries(["c"]),
      view.list("{d}"),
      view.listAll(["{e}"]),
    ]) {
      await call;
    }
  });
});

test("a rerun does not end the process over the function's own promises", () => {
  rerunInAProcess("{unheard-helper}", async (view) => {
    for (const call of ["a", "b"].map(async (key) => (await view.entry(key)).value)) {
      await call;
    }
  });
});

test("a rerun does not end the process over helpers that wrap the error, clean up slowly, or read after the run", () => {
  rerunInAProcess("{unheard-late}", async (view) => {
    const pause = () => new Promise((resolve) => setTimeout(resolve, 100));
    for (const call of [
      view.entry("a"),
      view.entry("b").catch((cause) => Promise.reject(new Error("wrapped", { cause }))),
      view.entry("c").finally(pause),
      Promise.all([view.entry("d"), view.entry("e")]),
      Promise.any([view.entry("d"), view.entry("e")]),
      pause().then(() => view.entry("f")),
    ]) {
      await call;
    }
  });
});

test("a rerun does not end the process over a helper whose error names no cause", {
  todo: "it is like any other",
}, () => {
  rerunInAProcess("{unheard-replaced}", async (view) => {
    const second = view.entry("b").catch(() => Promise.reject(new Error("replaced")));
    await view.entry("a");
    await second;
  });
});

test("a rerun does not end the process over helpers that read on after the function has returned", {
  todo: "their rejections look like those of a caller that awaits them",
}, () => {
  const input = `
    import { Client } from "rangefence";
    import { createClient } from "redis";
    const redis = await createClient({ url: process.env.GATEWAY_URL }).connect();
    const walk = async (view, depth) => {
      await view.entry("{early}" + depth);
      for (const call of depth > 0 ? [walk(view, depth - 1), walk(view, depth - 1)] : []) await call;
      return true;
    };
    console.log(await new Client(redis).snapshot(async (view) => {
      for (const call of [walk(view, 0), walk(view, 5)]) if (await call) return "allowed";
    }));
    for (let step = 0; step < 10; step++) await redis.ping();
    await redis.close();`;
  equal(runInAProcess(input), "allowed\n");
});

test("a rejection of the function's own still ends the process, also in a rerun", () => {
  const careless = (view: Reader) =>
    view.entry("a").catch(() => void Promise.reject(new Error("the function's own")));
  throws(() => rerunInAProcess("{unheard-own}", careless), /Error: the function's own/);
});

test("a rejection of other code, which a failing helper lets run, ends the process", () => {
  const releasing = (view: Reader) => {
    let release = (): void => {};
    const lock = new Promise<void>((resolve) => {
      release = resolve;
    });
    void lock.then(() => Promise.reject(new Error("another job's")));
    return view.entry("a").catch(release);
  };
  throws(() => rerunInAProcess("{unheard-lock}", releasing), /another job's/);
});

/** Gives what `use` makes of a client whose reads all fail, in a process that exits as many do. */
function failInAProcess(use: (client: Client) => Promise<unknown>): string {
  const input = `
    import { Client } from "rangefence";
    import { createClient } from "redis";
    process.on("unhandledRejection", (error) => { throw error; });
    process.on("warning", (warning) => { throw warning; });
    process.stdout.write(String(await (${use})(new Client(createClient())).catch(String)));`;
  return runInAProcess(input);
}

test("a failed step fails the snapshot, and not the process", () => {
  const inTurn = (failing: Client) =>
    failing.snapshot(async (view) => {
      for (const call of ["a", "b"].map(async (key) => view.entry(key))) {
        await call;
      }
    });
  match(failInAProcess(inTurn), /^ReadError/);
});

test("the caller's own rejection ends the process, though a read has just failed", () => {
  const caller = async (failing: Client) => {
    const careless = async () => {
      await failing.snapshot((view) => view.entry("a")).catch(String);
      throw new Error("the caller's own");
    };
    void careless();
  };
  throws(() => failInAProcess(caller), /Error: the caller's own/);
});

test("a failed step fails the snapshot even if the function never awaits it", () => {
  const deaf = (failing: Client) =>
    failing.snapshot(async (view) => {
      const bans: unknown[] = [];
      view.entry("ban").then((ban) => bans.push(ban));
      await view.entry("optional").catch(String);
      return bans.length === 0;
    });
  match(failInAProcess(deaf), /^ReadError/);
});

test("a failed step fails no snapshot whose function handles it some turns later", () => {
  const slow = (failing: Client) =>
    failing.snapshot(async (view) => {
      const derived = view.entry("a").then(String);
      await view.entry("b").catch(String);
      await view.entry("c").catch(String);
      return derived.catch(() => "handled");
    });
  equal(failInAProcess(slow), "handled");
});

test("a library that puts process.emit back does not bring the exit back", () => {
  const twice = async (failing: Client) => {
    const emit = process.emit;
    for (let round = 0; round < 2; round++) {
      await failing.snapshot((view) => ["a", "b"].map(async (it) => view.entry(it))[0]).catch(String);
      await new Promise(setImmediate);
      process.emit = emit;
    }
    return "alive";
  };
  equal(failInAProcess(twice), "alive");
});

test("a read that fails after its function has returned is not hushed up", () => {
  const hasty = (failing: Client) =>
    failing.snapshot(async (view) => void view.entry("ban").then(String));
  throws(() => failInAProcess(hasty), /ReadError/);
});

test("the failure of a caller that awaits a late read is not hushed up", () => {
  const caller = async (failing: Client) => {
    const main = async () => {
      const [read] = await failing.snapshot(async (view) => [view.entry("a").then(String)]);
      await read;
    };
    process.removeAllListeners("warning");
    void main();
  };
  throws(() => failInAProcess(caller), /ReadError/);
});

test("a failed read ends no process while a helper is still cleaning up after it", {
  todo: "the function may have handed that error to its caller",
}, () => {
  const slow = (failing: Client) =>
    failing.snapshot(async (view) => {
      view.entry("a").finally(() => new Promise((resolve) => setTimeout(resolve, 100)));
      return view.entry("b").catch(() => "alive");
    });
  equal(failInAProcess(slow), "alive");
});

test("a failed snapshot that nobody awaits still ends the process", () => {
  for (const careless of [
    async (failing: Client) => void failing.snapshot((view) => view.entry("a")),
    async (failing: Client) =>
      void failing.snapshot((view) =>
        view.entry("a").catch((cause) => Promise.reject(new Error("wrapped", { cause }))),
      ),
  ]) {
    throws(() => failInAProcess(careless), /ReadError/);
  }
});

test("a fronted key is found only if it has rows, and a stored [] is a value", async () => {
  const [kept, fleeting] = [0b11100n << 58n, (0b11110n << 58n) - 1n];
  for (const [text, number, found] of [
    ["[]", kept, false],
    ["[]", fleeting, false],
    ['[{"n":1}]', kept, true],
    ["[]", 4294967297n, true],
    ["", 4294967297n, true],
    [null, -1n, false],
  ] as const) {
    const [value, version] = [text === null ? null : Buffer.from(text), String(number)];
    const gateway = createClient();
    Object.defineProperties(gateway, {
      isOpen: { value: true },
      sendCommand: { value: async () => [[value, Buffer.from(version)]] },
    });
    const entry = await new Client(gateway, { copyMemory: 0 }).entry("key");
    equal(entry.found, found);
    deepEqual(entry, { value: found ? value : null, version });
  }
});

test("a snapshot refuses a result that is true before it is computed", async () => {
  const client = new Client(createClient());
  function* denies(): Generator<boolean> {
    yield false;
  }
  async function* deniesLater(): AsyncGenerator<boolean> {
    yield false;
  }
  for (const check of [denies, deniesLater, () => [].values()]) {
    await rejects(
      client.snapshot(async () => check()),
      /finished result/,
    );
  }
});

test("calls side by side share a round trip", async () => {
  let commands = 0;
  const counting = new Client({
    isOpen: true,
    execute: (task) => {
      commands++;
      return pool.execute(task);
    },
  });
  await counting.snapshot((view) =>
    Promise.all([
      view.entry("{side}a").then(() => view.entries(["{side}b"])),
      view.listAll(["{side}/c"]).then(() => view.list("{side}/d")),
    ]),
  );
  equal(commands, 2);
});

test("a lost reply is unknown, and no conflict", async (t) => {
  const relayed = await losingReplyTo(t, "RF.CAS", true);
  const { version } = await relayed.entry("{lost}");
  await rejects(relayed.put("{lost}", "editor", { ifVersion: version }), UnknownOutcomeError);
  equal(String((await relayed.entry("{lost}")).value), "editor");
});

test("a read that gets no reply ends", async (t) => {
  await rejects((await losingReplyTo(t, "RF.READ", false)).entry("{silent}"), ReadError);
});

test("with no connection, a write is refused and a read fails", async () => {
  const closed = new Client(createClient({ url }));
  await rejects(closed.put("key", "value", { ifVersion: "1" }), RefusedError);
  await rejects(
    closed.snapshot((view) => view.entry("key")),
    ReadError,
  );
});

test("a keyPrefix is refused, since tenants would share their keys", () => {
  const options = { url, keyPrefix: "a:" };
  for (const redis of [createClient(options), createClientPool(options)]) {
    throws(() => new Client(redis), /keyPrefix/);
  }
});

test("mistakes get clear errors", async () => {
  const { version } = await client.entry("{wrong}");
  const twoTags = new Batch().put("{wrong}", "", { ifVersion: version }).check("{other}", version);
  await rejects(client.commit(twoTags), RefusedError);
  await rejects(client.put("{wrong}", null as never, { ifVersion: version }), TypeError);
  await rejects(client.entry("{wrong}\ud800"), /surrogate/);
  await rejects(client.entries("{wrong}"), /several keys/);
  await rejects(client.list("no-braces/"), ReadError);
  await rejects((await client.snapshot(async (view) => view)).entry("{wrong}"), /has ended/);
  deepEqual(await client.entries([]), []);
  equal((await client.entry("{wrong}")).value, null);
});

test("a missing key is false, also in a snapshot", async () => {
  await putAll(["{null}empty"], "");
  const check = async (from: Reader): Promise<void> => {
    equal(await from.get("{null}none"), null);
    equal((await from.get("{null}empty"))?.value.length, 0);
    deepEqual((await from.getAll(["{null}none", "{null}empty"])).map(Boolean), [false, true]);
  };
  await check(client);
  await client.snapshot(check);
});
