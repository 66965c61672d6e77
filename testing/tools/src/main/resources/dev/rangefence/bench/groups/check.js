// The check from Node, and its SQL. Its input is lines of JSON: a setup, cases and orders.
const { createInterface } = require("node:readline");
const { pathToFileURL } = require("node:url");
const pg = require("pg");
const { createClientPool } = require("redis");

/**
 * Each step goes one name down the path, and one level up the groups.
 * @param {import("rangefence").Reader} view
 * @param {[number, ...string[]]} question
 */
async function load(view, [user, ...names]) {
  let level = [String(user)];
  const principals = new Set(level);
  const path = ["0"];
  let tag = "{c0}";
  let properties = null;
  let grantees = [];
  while (level.length > 0 || properties === null) {
    let keys = [];
    let grants = [];
    if (path.length <= names.length) {
      keys = [`${tag}/name/${path.at(-1)}/${names[path.length - 1]}`];
    } else if (properties === null) {
      keys = [`${tag}/ent/${path.at(-1)}`];
      grants = path.slice(1).map((id) => `${tag}/grant/${id}/`);
    }
    const [entries, listings] = await Promise.all([
      view.getAll(keys),
      view.listAll([...grants, ...level.map((member) => `{p${member}}/in/`)]),
    ]);
    if (grants.length > 0) {
      properties = entries[0].value.toString();
      grantees = listings.slice(0, grants.length).flatMap((listing) => listing.names);
    } else if (keys.length > 0) {
      path.push(entries[0].value.toString());
      tag = `{c${path[1]}}`;
    }
    level = [];
    for (const listing of listings.slice(grants.length)) {
      level.push(...listing.names.filter((name) => !principals.has(name) && principals.add(name)));
    }
  }
  return grantees.some((name) => principals.has(name)) ? properties : null;
}

/** @param {{ database: string, sql: string }} setup */
async function connectSql({ database, sql }) {
  const connection = new pg.Client(database.replace("jdbc:", ""));
  await connection.connect();
  let number = 0;
  const query = { name: "load", text: sql.replaceAll("?", () => `$${++number}`), rowMode: "array" };
  return async (values) => (await connection.query({ ...query, values })).rows[0]?.[0] ?? null;
}

/**
 * @param {{ cases: object[], properties: object }} dealt
 * @param {Function[]} askers
 * @param {number} seconds
 */
async function time({ cases, properties }, askers, seconds) {
  const end = performance.now() + 1000 * seconds;
  let next = Math.floor(Math.random() * cases.length);
  const micros = [];
  let wrong = 0;
  await Promise.all(
    askers.map(async (ask) => {
      do {
        const { question, allowed } = cases[next++ % cases.length];
        const began = performance.now();
        const answer = await ask(question);
        micros.push(1000 * (performance.now() - began));
        wrong += answer !== (allowed ? properties[question[3]] : null);
      } while (performance.now() < end);
    }),
  );
  const sorted = Float64Array.from(micros).sort();
  const [p50Micros, p99Micros] = [0.5, 0.99].map((it) => sorted[Math.floor(it * sorted.length)]);
  return { p50Micros, p99Micros, answers: micros.length, wrong };
}

async function main() {
  const { Client } = await import(pathToFileURL(require.resolve("rangefence")));
  const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
  const setup = JSON.parse((await lines.next()).value);
  const pool = await createClientPool({ url: setup.gateway }).connect();
  const client = new Client(pool);
  const commands = async () => Number((await pool.info()).match(/commands_processed:(\d+)/)[1]);
  const bySql = await Promise.all(Array.from({ length: setup.callers }, () => connectSql(setup)));
  const byKeys = bySql.map(() => (question) => client.snapshot((view) => load(view, question)));
  let dealt;
  for await (const line of lines) {
    const order = JSON.parse(line);
    if (order.cases) {
      dealt = order;
      console.log();
    } else {
      const before = await commands();
      const report = await time(dealt, order.sql ? bySql : byKeys, order.seconds);
      console.log(JSON.stringify({ ...report, commands: (await commands()) - before }));
    }
  }
  process.exit();
}

main();
