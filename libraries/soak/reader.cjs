// As reader.py, for the Node client.
const { openSync, readSync } = require("node:fs");
const { connect } = require("./walks.cjs");

async function main() {
  const [floorsPath, groups] = process.argv.slice(2);
  const readGroup = await connect();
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
      const found = await readGroup(group);
      if (found) {
        const [one, two, names, rows] = found;
        const rowFits = !rows || (rows.length === 1 && [one, two].includes(rows[0]));
        counts.reads++;
        counts.stale += [one, ...(rows ?? [])].some((it) => ((it - floor[0]) & 255) > 128);
        counts.torn += ![0, 1].includes(one - two) || names.join() !== String(one) || !rowFits;
      } else {
        counts.failed++;
        await new Promise(setImmediate);
      }
    }
  }
  await Promise.all([read(), read(), read(), read()]);
}

main();
