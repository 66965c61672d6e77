import { rejects } from "node:assert/strict";
import { after, test } from "node:test";
import { Batch, Client, type Redis } from "rangefence";
import { createClient, ErrorReply, TimeoutError } from "redis";

const redis = await createClient({ url: process.env.GATEWAY_URL }).connect();
after(() => redis.destroy());
const client = new Client(redis, { timeout: 600_000 });

test("a bad request is invalid", async () => {
  const key = "{reasons}";
  const ifVersion = (await client.entry(key)).version;
  for (const call of [
    () => client.entry("k".repeat(5000)),
    () => client.snapshot((view) => view.list("no-braces/")),
    () => client.entries(Array.from({ length: 1025 }, (_, i) => String(i))),
    () => client.put("k".repeat(5000), "", { ifVersion }),
    () => client.put(key, "", { ifVersion: "0" }),
    () => client.commit(new Batch().check(key, ifVersion).check("{other}", ifVersion)),
  ]) {
    await rejects(call, { reason: "invalid" });
  }
  await rejects(client.delete(key, { ifVersion: "1" }), { reason: "conflict" });
});

test("an outage and a denial differ from a bad request", async () => {
  for (const [cause, reason] of [
    [new ErrorReply("NOPERM this user has no right to read"), "denied"],
    [new ErrorReply("REFUSED a fronted key takes no writes (denied)"), "denied"],
    [new ErrorReply("UNAVAILABLE no answer came in time"), "unavailable"],
    [new ErrorReply("ERR the gateway has no memory left for commands (unavailable)"), "unavailable"],
    [new Error("ERR of a socket"), "unavailable"],
    [new TimeoutError(), "timeout"],
  ] as const) {
    const failing = { isOpen: true, isReady: true, on() {}, destroy() {}, async connect() {} };
    const broken = new Client({ ...failing, sendCommand: () => Promise.reject(cause) } as Redis);
    await rejects(broken.entry("key"), { reason });
    await rejects(broken.delete("key", { ifVersion: "1" }), { reason });
  }
});
