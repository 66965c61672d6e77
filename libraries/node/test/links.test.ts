/** A call gets its own reply or a true outcome, whatever becomes of its connection. */
import { equal, ok, rejects } from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, ReadError, RefusedError } from "rangefence";
import { createClient, createClientPool } from "redis";

const gateway = new URL(process.env.GATEWAY_URL as string);
// With copies, a read would not show that its link works.
const PATIENT = { timeout: 600_000, copyMemory: 0 };
const direct = await createClient({ url: gateway.href }).connect();
after(() => direct.destroy());
const witness = new Client(direct, PATIENT);
const ignore = (): void => {};

/** Passes connections on to the gateway. `pass` gets each chunk, with its connection's number. */
class Relay {
  pass = (data: Buffer, to: Socket, _link: number): unknown => to.write(data);
  links = 0;
  readonly #sockets: Socket[] = [];
  readonly #server = createServer((near) => {
    const link = this.links++;
    const far = connect(Number(gateway.port), gateway.hostname);
    for (const [from, to] of [
      [near, far],
      [far, near],
    ]) {
      this.#sockets.push(from);
      from.on("data", (data) => this.pass(data, to, link));
      from.on("close", () => to.end()).on("error", ignore);
    }
  });

  async listen(): Promise<string> {
    await once(this.#server.listen(0, "127.0.0.1").unref(), "listening");
    return `redis://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  cut(): void {
    for (const socket of this.#sockets.splice(0)) {
      socket.destroy();
    }
  }

  close(): void {
    this.#server.close();
    this.cut();
  }
}

function outcomeOf(write: Promise<unknown>): Promise<string> {
  return write.then(
    () => "committed",
    (error) => error.outcome,
  );
}

async function awaitOwnAnswer(client: Client): Promise<void> {
  for (const end = Date.now() + 60_000; Date.now() < end; await sleep(50)) {
    const entry = await client.entry("{links}missing").catch((e) => ok(e instanceof ReadError));
    if (entry) {
      return equal(entry.value, null);
    }
  }
  throw new Error("the client never got over the fault");
}

/** Has one client redial and write for each number, and breaks that link after so many bytes. */
async function writeWithFaults(
  pooled: boolean,
  cuts: boolean,
  places: number[],
): Promise<{ outcome: string; bytes: number }[]> {
  const relay = new Relay();
  const options = { url: await relay.listen() };
  const redis = pooled ? createClientPool(options, { maximum: 1 }) : createClient(options);
  await redis.on("error", ignore).connect();
  const client = new Client(redis, cuts ? PATIENT : { ...PATIENT, timeout: 200 });
  const results = [];
  try {
    await awaitOwnAnswer(client);
    for (const place of places) {
      const key = randomUUID();
      const { version } = await witness.entry(key);
      const faulty = relay.links;
      let bytes = 0;
      relay.pass = (data, to, link) => {
        to.write(link === faulty ? data.subarray(0, Math.max(0, place - bytes)) : data);
        bytes += link === faulty ? data.length : 0;
        return link === faulty && cuts && bytes > place && to.end();
      };
      relay.cut();
      await once(redis, "error");
      const outcome = await outcomeOf(client.put(key, "allow", { ifVersion: version }));
      results.push({ outcome, bytes });
      await awaitOwnAnswer(client);
      if (outcome !== "unknown") {
        equal(outcome, (await witness.entry(key)).value ? "committed" : "refused", `byte ${place}`);
      }
    }
    return results;
  } finally {
    redis.destroy();
    relay.close();
  }
}

describe("at each byte of a handshake, a write and their replies", { concurrency: true }, () => {
  const CLIENTS = 48;
  for (const pooled of [true, false]) {
    for (const cuts of [true, false]) {
      test(`a ${pooled ? "pooled" : "single"} link ${cuts ? "is cut" : "stalls"}`, async () => {
        const [unharmed] = await writeWithFaults(pooled, true, [Infinity]);
        equal(unharmed.outcome, "committed");
        const places = [...Array(unharmed.bytes).keys()];
        const results = await Promise.all(
          Array.from({ length: CLIENTS }, (_, share) =>
            writeWithFaults(
              pooled,
              cuts,
              places.filter((place) => place % CLIENTS === share),
            ),
          ),
        );
        ok(results.flat().some(({ outcome }) => outcome === "unknown"));
      });
    }
  }
});

test("a dial that fails does not speak for a write on another connection", async (t) => {
  const relay = new Relay();
  const pool = createClientPool(
    { url: await relay.listen(), socket: { reconnectStrategy: false } },
    { acquireTimeout: 0 },
  );
  await pool.on("error", ignore).connect();
  t.after(() => pool.destroy());
  const client = new Client(pool, PATIENT);
  const { version } = await witness.entry("{dial}");
  const held: (() => unknown)[] = [];
  relay.pass = (data, to, link) => {
    if (link === 0 && data.includes("RF.CAS")) {
      held.push(() => pool.once("error", () => setImmediate(() => to.write(data))));
    } else if (link === 1 && data.includes("HELLO")) {
      held.push(() => to.write("NO-SUCH-COMMAND\r\n"));
    } else {
      to.write(data);
    }
    return held.length === 2 && held.splice(0).map((release) => release());
  };
  const [, written] = await Promise.all([
    client.entry("{dial}"),
    client.put("{dial}", "allow", { ifVersion: version }),
  ]);
  equal((await witness.entry("{dial}")).version, written);
});

test("a pool gets back the places of new connections whose handshakes are silent", async (t) => {
  const relay = new Relay();
  const pool = createClientPool({ url: await relay.listen() }, { maximum: 3, minimum: 0 });
  await pool.connect();
  t.after(() => pool.destroy());
  relay.pass = (data, to, link) => link >= 3 && to.write(data);
  const client = new Client(pool, PATIENT);
  const { version } = await witness.entry("{mute}");
  await Promise.all(
    [1, 2, 3].map(() => rejects(client.put("{mute}", "", { ifVersion: version }), RefusedError)),
  );
  await awaitOwnAnswer(client);
  equal((await witness.entry("{mute}")).value, null);
});

test("patient calls outlast those silent handshakes, also the ones that wait for a place", async (t) => {
  const relay = new Relay();
  const limits = { maximum: 3, minimum: 0, acquireTimeout: 60_000 };
  const pool = createClientPool({ url: await relay.listen() }, limits);
  await pool.connect();
  t.after(() => pool.destroy());
  relay.pass = (data, to, link) => link >= 3 && to.write(data);
  const client = new Client(pool, PATIENT);
  await Promise.all(Array.from({ length: 8 }, () => client.entry("{patient}")));
});

test("a pool that is closing waits for no silent handshake twice", async () => {
  const relay = new Relay();
  const pool = createClientPool({ url: await relay.listen() }, { minimum: 0 });
  await pool.connect();
  relay.pass = ignore;
  await rejects(new Client(pool, PATIENT).entry("{closing}"), ReadError);
  await pool.close();
  relay.close();
  equal(pool.totalClients, 0);
});

test("a silent handshake is ended too if it began before the first call", async (t) => {
  const relay = new Relay();
  const redis = await createClient({ url: await relay.listen() })
    .on("error", ignore)
    .connect();
  t.after(() => redis.destroy());
  const client = new Client(redis, { ...PATIENT, timeout: 200 });
  relay.pass = (data, to, link) => link !== 1 && to.write(data);
  relay.cut();
  await new Promise((resolve) => redis.once("connect", resolve));
  await awaitOwnAnswer(client);
});

test("a write that the pool has refused is not sent later", async () => {
  let late = async (): Promise<void> => {};
  const client = new Client({
    isOpen: true,
    execute: (task) => {
      late = () => task(direct);
      return Promise.reject(new Error("no connection"));
    },
  });
  const before = await witness.entry("{late}");
  await rejects(client.put("{late}", "allow", { ifVersion: before.version }), RefusedError);
  await late();
  equal((await witness.entry("{late}")).value, null);
});

test("a handshake's error does not speak for the write behind it", async (t) => {
  const relay = new Relay();
  const redis = await createClient({ url: await relay.listen() })
    .on("error", ignore)
    .connect();
  t.after(() => redis.destroy());
  const { version } = await witness.entry("{behind}");
  relay.pass = (data, to, link) =>
    to.write(link === 1 && data.includes("proto") ? "-ERR not now\r\n" : data);
  relay.cut();
  await once(redis, "error");
  const write = new Client(redis, PATIENT).put("{behind}", "allow", { ifVersion: version });
  equal(await outcomeOf(write), "unknown");
});

test("a connection that was logged out logs in again", async (t) => {
  const relay = new Relay();
  const pool = createClientPool({ url: await relay.listen() }, { maximum: 1, acquireTimeout: 0 });
  await pool.connect();
  t.after(() => pool.destroy());
  relay.pass = (data, to, link) =>
    to.write(link === 0 && !/RF\.|PING/.test(String(data)) ? "-NOAUTH log in\r\n" : data);
  const client = new Client(pool, PATIENT);
  await rejects(client.delete("{out}", { ifVersion: "1" }), RefusedError);
  equal((await client.entry("{out}")).value, null);
});

test("a connection that is busy answering is not cut", async (t) => {
  const relay = new Relay();
  const redis = await createClient({ url: await relay.listen() }).connect();
  t.after(() => redis.destroy());
  let line: Promise<unknown> = Promise.resolve();
  const slowly = (data: Buffer, to: Socket): void => {
    for (const part of String(data).split(/(?=RF\.READ)/)) {
      line = line.then(() => sleep(50)).then(() => to.write(part));
    }
  };
  relay.pass = (data, to) =>
    /RF\.|PING/.test(String(data)) ? slowly(data, to) : to.write(data);
  const backlog = Array.from({ length: 60 }, () => new Client(redis, PATIENT).entry("{busy}"));
  const hasty = rejects(new Client(redis, { ...PATIENT, timeout: 100 }).entry("{busy}"), ReadError);
  await Promise.all([...backlog, hasty]);
  equal(relay.links, 1);
});

test("a reply that comes late goes to nobody else", async (t) => {
  const relay = new Relay();
  const redis = await createClient({ url: await relay.listen() }).connect();
  t.after(() => redis.destroy());
  await witness.put("{slow}", "allow", { ifVersion: (await witness.entry("{slow}")).version });
  const { pass } = relay;
  const failed = rejects(new Client(redis, { ...PATIENT, timeout: 100 }).entry("{slow}"), ReadError);
  relay.pass = (...chunk) => failed.then(() => pass(...chunk));
  await failed;
  await awaitOwnAnswer(new Client(redis, PATIENT));
});
