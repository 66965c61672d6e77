// As reader.py, for the Node client.
const { openSync, readSync } = require("node:fs");
const { pathToFileURL } = require("node:url");
const { createClientPool } = require("redis");

async function main() {
  const { Client, ReadError } = await import(pathToFileURL(require.resolve("rangefence")));
  const [url, floorsPath, groups] = process.argv.slice(3);
  const pool = await createClientPool({ url }).on("error", () => {}).connect();
  const client = new Client(pool, { timeout: 1000 });
  const floors = openSync(floorsPath, "r");
  const counts = { reads: 0, stale: 0, torn: 0, failed: 0 };
  process.stdin.resume().on("end", () => {
    console.log(JSON.stringify(counts));
    process.exit();
  });

  async function read() {
    const floor = Buffer.alloc(1);
    for (;;) {
      const group = Math.floor(Math.random() * groups);
      readSync(floors, floor, 0, 1, group);
      try {
        const [two, one, names] = await client.snapshot(async (view) => {
          const second = await view.get(`{b${group}}`);
          await new Promise(setImmediate);
          const [first, listing] = await Promise.all([
            view.get(`{a${group}}`),
            view.list(`{a${group}}/`),
          ]);
          return [Number(second.value), Number(first.value), listing.names];
        });
        counts.reads++;
        counts.stale += ((one - floor[0]) & 255) > 128;
        counts.torn += ![0, 1].includes(one - two) || names.join() !== String(one);
      } catch (error) {
        if (!(error instanceof ReadError)) {
          throw error;
        }
        counts.failed++;
        await new Promise(setImmediate);
      }
    }
  }
  await Promise.all([read(), read(), read(), read()]);
}

main();
