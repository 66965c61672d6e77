/** Copies count only while the board says so. Most tests script the gateway, its file and time. */
import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { EventEmitter } from "node:events";
import * as fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { crc32 } from "node:zlib";
import { Client, ConflictError, type Key, type Reader } from "rangefence";
import { createClient, ErrorReply } from "redis";

const NOTICES = 8192;
const [ALL_ENDED, RECALLED, EXTENDED] = [0, 1, 2];

function words(...numbers: number[]): Buffer {
  return Buffer.from(BigInt64Array.from(numbers, (number) => BigInt(number)).buffer);
}

function notice(number: number, kind = ALL_ENDED, subject = 0, until = [0, 0]): Buffer {
  const bytes = words(number, subject, ...until, kind);
  bytes.writeUInt32LE(crc32(bytes.subarray(0, 36)), 36);
  return bytes;
}

const FIRST_LAP = Buffer.concat(Array.from({ length: NOTICES }, (_, number) => notice(number)));

/** It sublets every key under one term. Its monotonic clock is a day ahead of the reader's. */
class Gateway extends EventEmitter {
  readonly isOpen = true;
  readonly values = new Map(["a", "b", "c"].map((key) => [key, "old"]));
  readonly commands: string[][] = [];
  readonly tickets = new Map<string, number>();
  readonly path: string;
  readonly name: string;
  readonly file: number;
  inTransit = (): unknown => null;
  isReady = true;
  user = "ana";
  knowsLeases = true;
  position = NOTICES;
  serial = 1;
  monotonic = 0;
  wall = 0;

  constructor(t: TestContext) {
    super();
    const folder = fs.mkdtempSync(join(tmpdir(), "board"));
    t.after(() => fs.rmSync(folder, { recursive: true }));
    this.path = join(folder, "board");
    this.file = fs.openSync(this.path, "w");
    fs.writeSync(this.file, FIRST_LAP);
    const { dev, ino } = fs.fstatSync(this.file, { bigint: true });
    this.name = `${dev}:${ino}:${this.path}`;
    t.mock.method(performance, "now", () => this.monotonic);
    t.mock.method(Date, "now", () => this.wall);
  }

  destroy(): void {}
  async connect(): Promise<void> {}

  clocks(ahead = 0): number[] {
    return [this.monotonic + 86_400_000 + ahead, this.wall + ahead];
  }

  publish(kind: number, subject?: number, until?: number[]): void {
    const bytes = notice(this.position, kind, subject, until);
    fs.writeSync(this.file, bytes, 0, 40, (this.position++ % NOTICES) * 40);
  }

  write(value: string, ...keys: string[]): void {
    for (const key of keys) {
      this.values.set(key, value);
      this.publish(RECALLED, this.tickets.get(key));
      this.tickets.delete(key);
    }
  }

  wait(millis: number): void {
    this.monotonic += millis;
    this.wall += millis;
  }

  async sendCommand(sent: Key[]): Promise<unknown> {
    const command = sent.map(String);
    const [, verb, leased] = command[0].split(".");
    if (verb === "CAS" || (leased && !this.knowsLeases)) {
      throw new ErrorReply(leased ? "ERR unknown command" : "CONFLICT 2 is the key's version");
    }
    this.commands.push(command);
    const keys = command.filter((_, i) => command[i - 1] === "GET");
    const answer = (key: string): Buffer[] => [this.values.get(key) ?? "", "1"].map((it) => Buffer.from(it));
    let reply: unknown[] = keys.map(answer);
    if (verb === "STEP") {
      const earlier: string[][] = JSON.parse(command[leased ? 2 : 1]) || [];
      const names = earlier.map(([key]) => key);
      const same = earlier.every(([key, value]) => this.values.get(key) === value);
      const token = JSON.stringify([...names, ...keys].map((key) => [key, this.values.get(key)]));
      reply = [Buffer.from(token), same ? null : names.map(answer), reply];
    }
    const rows = keys.flatMap((key, index) => {
      const ticket = this.tickets.get(key) ?? ++this.serial;
      this.tickets.set(key, ticket);
      return [index, ticket, 1, ...this.clocks(500)];
    });
    const table = words(this.position, ...this.clocks(), ...rows);
    const happens = this.inTransit;
    this.inTransit = () => null;
    await happens();
    return leased ? [reply, Buffer.from(this.name), table, Buffer.from(this.user)] : reply;
  }
}

async function text(from: Reader, key: string): Promise<string> {
  return String((await from.entry(key)).value);
}

/** The client has a copy of a. */
async function holding(t: TestContext): Promise<[Gateway, Client]> {
  const gateway = new Gateway(t);
  const client = new Client(gateway);
  deepEqual([await text(client, "a"), await text(client, "a")], ["old", "old"]);
  equal(gateway.commands.length, 1);
  return [gateway, client];
}

test("a client that connects again keeps its copies only as the same user", async (t) => {
  const [gateway, client] = await holding(t);
  const asks = async (key: string): Promise<boolean> => {
    const before = gateway.commands.length;
    await client.entry(key);
    return gateway.commands.length > before;
  };
  gateway.emit("connect");
  deepEqual([await asks("b"), await asks("a")], [true, false]);

  gateway.user = "bob";
  gateway.emit("connect");
  deepEqual([await asks("b"), await asks("b"), await asks("a")], [true, false, true]);

  gateway.isReady = false;
  ok(await asks("a"));
});

test("real copies answer until a write recalls them, and no caller can change them", async (t) => {
  const redis = await createClient({ url: process.env.GATEWAY_URL }).connect();
  t.after(() => redis.destroy());
  const client = new Client(redis, { timeout: 600_000 });
  const send = t.mock.method(redis, "sendCommand");
  const read = (): Promise<unknown> =>
    client.snapshot(async (view) => {
      const [{ value }, listing] = await Promise.all([view.entry("{copies}/a"), view.list("{copies}/")]);
      const seen = [value?.toString(), listing.keys, listing.names.splice(0)];
      value?.fill(0);
      listing.rawKeys[0]?.fill(0);
      return seen;
    });
  for (const value of ["1", "2"]) {
    await client.put("{copies}/a", value, { ifVersion: (await client.entry("{copies}/a")).version });
    // A gateway that acknowledges a recall late gets no lease for up to 10 s.
    const end = performance.now() + 60_000;
    for (let local = 0; local < 2; ) {
      ok(performance.now() < end);
      const before = send.mock.callCount();
      deepEqual(await read(), [value, ["{copies}/a"], ["a"]]);
      local += Number(send.mock.callCount() === before);
    }
  }
});

const ENDS: Record<string, (gateway: Gateway) => unknown> = {
  "a recall": (gateway) => gateway.write("new", "a"),
  "a notice that ends all": (gateway) => gateway.publish(ALL_ENDED),
  "a notice of an unknown kind": (gateway) => gateway.publish(99),
  "a suspended machine": (gateway) => (gateway.wall += 500),
  "a lapse, with the wall clock set back": (gateway) => (gateway.monotonic += 500),
  "a file that is cut short": (gateway) => fs.truncateSync(gateway.path),
  "a half-written notice": (gateway) => fs.writeSync(gateway.file, "half", 8),
  "a ring that has overtaken the reader": (gateway) => {
    gateway.write("new", "a");
    for (let i = 0; i < NOTICES; i++) {
      gateway.publish(RECALLED);
    }
  },
  "a second without a reply": (gateway) => {
    gateway.wait(1000);
    gateway.publish(EXTENDED, 1, gateway.clocks(500));
  },
};

for (const [name, event] of Object.entries(ENDS)) {
  test(`a copy ends at ${name}`, async (t) => {
    const [gateway, client] = await holding(t);
    event(gateway);
    gateway.values.set("a", "new");
    equal(await text(client, "a"), "new");
  });
}

test("a copy outlasts other recalls, and is extended", async (t) => {
  const [gateway, client] = await holding(t);
  for (let i = 0; i < NOTICES - 2; i++) {
    gateway.publish(RECALLED);
  }
  gateway.wait(900);
  gateway.publish(EXTENDED, 1, gateway.clocks(500));
  equal(await client.snapshot((view) => text(view, "a")), "old");
  equal(gateway.commands.length, 1);
});

const IN_TRANSIT: Record<string, (gateway: Gateway, client: Client) => unknown> = {
  "its recall": (gateway, client) => [gateway.write("new", "b"), client.entry("a")],
  "its lapse": (gateway) => (gateway.monotonic += 500),
  "a newer board": (gateway, client) => {
    gateway.publish(ALL_ENDED);
    return client.entry("c");
  },
};

for (const [name, event] of Object.entries(IN_TRANSIT)) {
  test(`a reply leaves no copy if it arrives after ${name}`, async (t) => {
    const [gateway, client] = await holding(t);
    gateway.inTransit = () => event(gateway, client);
    equal(await text(client, "b"), "old");
    gateway.values.set("b", "new");
    equal(await text(client, "b"), "new");
  });
}

for (const why of ["remote", "replaced", "of the last release"]) {
  test(`reads are plain if the gateway or its file is ${why}`, async (t) => {
    const gateway = new Gateway(t);
    fs.renameSync(gateway.path, `${gateway.path}.moved`);
    if (why === "replaced") {
      fs.copyFileSync(`${gateway.path}.moved`, gateway.path);
    }
    gateway.knowsLeases = why !== "of the last release";
    const client = new Client(gateway);
    await client.entry("a");
    gateway.write("new", "a");
    equal(await text(client, "a"), "new");
    deepEqual(gateway.commands.at(-1), ["RF.READ", "GET", "a"]);
  });
}

for (const fetchedMeanwhile of [false, true]) {
  test(`a snapshot mixes no copy with a later ${fetchedMeanwhile ? "copy" : "step"}`, async (t) => {
    const [gateway, client] = await holding(t);
    const both = await client.snapshot(async (view) => {
      const first = await text(view, "a");
      if (first === "old") {
        gateway.write("new", "a", "b");
        await (fetchedMeanwhile && client.entry("b"));
      }
      return [first, await text(view, "b")];
    });
    deepEqual(both, ["new", "new"]);
  });
}

test("a snapshot takes no copy that is newer than its last step", async (t) => {
  const [gateway, client] = await holding(t);
  gateway.inTransit = () => {
    gateway.write("new", "b", "c");
    return client.entry("c");
  };
  const both = await client.snapshot(async (view) => [await text(view, "b"), await text(view, "c")]);
  deepEqual(both, ["new", "new"]);
});

test("a conflict has the key read again", async (t) => {
  const [gateway, client] = await holding(t);
  await rejects(client.put("a", "", { ifVersion: "1" }), ConflictError);
  await client.entry("a");
  equal(gateway.commands.length, 2);
});

test("the oldest copies leave at the limit", async (t) => {
  const gateway = new Gateway(t);
  const client = new Client(gateway, { copyMemory: 100_000 });
  const keys = Array.from({ length: 100 }, (_, i) => String(i));
  gateway.write("x".repeat(10_000), ...keys);
  await client.entries(keys);
  await client.entries(keys.slice(-9));
  equal(gateway.commands.length, 1);
  await client.entry("90");
  equal(gateway.commands.length, 2);
});

function descriptorsOf(path: string): number {
  return fs.readdirSync("/proc/self/fd").filter((it) => {
    const link = `/proc/self/fd/${it}`;
    return fs.existsSync(link) && fs.readlinkSync(link) === path;
  }).length;
}

test("the board is closed with the connection, and followed again with the next", async (t) => {
  const [gateway, client] = await holding(t);
  equal(descriptorsOf(gateway.path), 2);
  gateway.emit("end");
  equal(descriptorsOf(gateway.path), 1);

  gateway.write("new", "a");
  deepEqual([await text(client, "b"), await text(client, "a")], ["old", "new"]);
  equal(descriptorsOf(gateway.path), 2);
});

test("a running snapshot takes no copy after a withdrawal, or once its lease is over", async (t) => {
  for (const withdraw of [(it: Gateway) => it.publish(ALL_ENDED), (it: Gateway) => it.wait(600)]) {
    const [gateway, client] = await holding(t);
    await client.snapshot(async (view) => {
      withdraw(gateway);
      await view.get("a");
    });
    equal(gateway.commands.length, 2);
  }
});
