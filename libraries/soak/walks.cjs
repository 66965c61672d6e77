// As walks.py, for the Node client.
const { pathToFileURL } = require("node:url");
const { createClientPool } = require("redis");

const library = pathToFileURL(require.resolve("rangefence"));

/** @param {import("rangefence").Reader} view */
async function walk(view, group) {
  const second = await view.entry(`{b${group}}`);
  await new Promise(setImmediate);
  const fronted = process.env.SOAK_FRONTED ? [0, 1] : [];
  const [first, listing, entries] = await Promise.all([
    view.entry(`{a${group}}`),
    view.list(`{a${group}}/`),
    view.entries(fronted.map((parity) => `sql/counters/${group}/${parity}`)),
  ]);
  const rows = entries.flatMap((it) => (it.found ? JSON.parse(it.value) : [])).map((it) => it.n);
  return [Number(first.value), Number(second.value), listing.names, fronted.length ? rows : null];
}

/** Gives a function that reads a group, and gives null if that fails. */
exports.connect = async () => {
  const { Client, ReadError } = await import(library);
  if (process.env.SOAK_PLANT === "recalls") {
    const { Board } = await import(new URL("board.js", library));
    Board.prototype.catchUp = () => true;
  }
  const pool = createClientPool({ url: process.env.GATEWAY_URL }).on("error", () => {});
  const client = new Client(await pool.connect(), { timeout: 1000 });
  return (group) =>
    client
      .snapshot((view) => walk(view, group))
      .catch((error) => (error instanceof ReadError ? null : Promise.reject(error)));
};
