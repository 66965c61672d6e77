// Polls status.json and redraws. Keys are users' text, so they only ever go into text nodes.

const POLL_MILLIS = 1000;
const RATE_WINDOW_MILLIS = 5000;
const MISSING = "–";

const history = [];
const hues = new Map();

const byId = (id) => document.getElementById(id);
const sum = (numbers) => numbers.reduce((total, n) => total + (Number.isFinite(n) ? n : 0), 0);
const count = (n) => (Number.isFinite(n) ? Math.round(n).toLocaleString("en") : MISSING);
const percent = (share) => (Number.isFinite(share) ? `${(100 * share).toFixed(1)}%` : MISSING);

function time(micros) {
  if (!(micros > 0)) return MISSING;
  return micros < 1000 ? `${micros} µs` : `${(micros / 1000).toFixed(1)} ms`;
}

function size(bytes) {
  return bytes < 2 ** 30 ? `${count(bytes / 2 ** 20)} MiB` : `${(bytes / 2 ** 30).toFixed(1)} GiB`;
}

/** Steps round the colour wheel by the golden angle, so that any number of servers stay apart. */
function colour(owner) {
  if (!owner) return "#888";
  if (!hues.has(owner)) hues.set(owner, 255 + 137.5 * hues.size);
  return `oklch(68% 0.14 ${hues.get(owner)})`;
}

function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

function named(owner) {
  const swatch = element("span", "swatch");
  swatch.style.background = colour(owner);
  return element("span", "", swatch, owner);
}

const state = (text) => element("span", text === "up" ? "good" : "bad", text);

function fill(id, rows, ifEmpty) {
  const lines = rows.length > 0 ? rows : [[element("span", "note", ifEmpty)]];
  byId(id).replaceChildren(...lines.map((row) => element("tr", "", ...row.map((cell) => element("td", "", cell)))));
}

/** Adds each server's rates since an earlier view. A server that restarted meanwhile has none. */
function withRates(view, earlier, seconds) {
  const before = new Map(earlier.servers.map((server) => [server.name, server.traffic]));
  return view.servers.map((server) => {
    const rate = (field) => {
      const gained = server.traffic?.[field] - before.get(server.name)?.[field];
      return gained >= 0 ? gained / seconds : NaN;
    };
    return { ...server, reads: rate("reads"), hits: rate("hits"), writes: rate("writes") };
  });
}

function drawFigures(view, servers, movesPerMinute) {
  const total = (field) => sum(servers.map((server) => server[field]));
  const worst = (field) => Math.max(...servers.map((server) => server.traffic?.[field].p99Micros ?? 0));
  // PostgreSQL has no storage nodes to count its refusals, so there the cache servers' counts stand in.
  const counters = view.storage.length > 0 ? view.storage : servers.map((server) => server.traffic);
  byId("reads").textContent = count(total("reads"));
  byId("hit-rate").textContent = percent(total("hits") / total("reads"));
  byId("read-latency").textContent = time(worst("readLatency"));
  byId("writes").textContent = count(total("writes"));
  byId("write-latency").textContent = time(worst("writeLatency"));
  byId("move-rate").textContent = count(movesPerMinute);
  byId("fenced").textContent = count(sum(counters.map((node) => node?.fencedWrites)));
  byId("totals").textContent =
    `${count(view.ranges)} ranges, ${count(view.unsettledRanges)} moving or without an owner · ` +
    `${count(view.moves)} moves so far · ${count(view.tablets)} tablets`;
}

function serverRow({ traffic, ...server }) {
  return [
    named(server.name),
    state(traffic || server.state !== "up" ? server.state : "no answer"),
    count(server.ranges),
    count(server.reads),
    percent(server.hits / server.reads),
    time(traffic?.readLatency.p50Micros),
    time(traffic?.readLatency.p99Micros),
    count(server.writes),
    time(traffic?.writeLatency.p99Micros),
    traffic ? `${size(traffic.memoryBytes)} of ${size(traffic.memoryLimitBytes)}` : MISSING,
  ];
}

function storageRow(node) {
  return [node.name, state(node.state), count(node.replicas), count(node.leads), size(node.bytes), count(node.fencedWrites)];
}

function controllerRow(node) {
  return [node.address, state(node.state), node.leads ? "yes" : "", node.problems.join("; ")];
}

function draw(view) {
  history.push(view);
  while (history.length > 2 && view.wallMillis - history[0].wallMillis > RATE_WINDOW_MILLIS) history.shift();
  const seconds = (view.wallMillis - history[0].wallMillis) / 1000;
  const byName = (a, b) => a.name.localeCompare(b.name, "en", { numeric: true });
  const servers = withRates(view, history[0], seconds).sort(byName);

  document.title = `Rangefence: ${view.cluster}`;
  byId("cluster").textContent = view.cluster;
  drawFigures(view, servers, (60 * (view.moves - history[0].moves)) / seconds);
  fill("servers", servers.map(serverRow), "None has a lease.");
  fill("hot-keys", view.hotKeys.map((hot) => [hot.key, named(hot.owner), count(hot.readsPerSecond)]), "None just now.");
  fill("storage", view.storage.sort(byName).map(storageRow), "None.");
  fill("controllers", view.controllers.map(controllerRow), "None.");
  byId("problems").replaceChildren(...view.problems.map((problem) => element("li", "", problem)));
  byId("problems").hidden = view.problems.length === 0;
  const strip = byId("strip").getContext("2d");
  view.owners.forEach((owner, column) => {
    strip.fillStyle = colour(owner);
    strip.fillRect(column, 0, 1, 1);
  });
}

function report(live, text) {
  document.body.classList.toggle("stale", !live);
  Object.assign(byId("liveness"), { className: live ? "good" : "bad", textContent: text });
}

async function poll() {
  try {
    // Built from the origin, since fetch refuses a base address that has a login in it.
    const address = new URL("status.json", location.origin + location.pathname);
    const response = await fetch(address, { signal: AbortSignal.timeout(5000) });
    if (!response.ok) throw new Error(await response.text());
    draw(await response.json());
    report(true, "Live");
  } catch (failure) {
    report(false, `Not live: ${failure.message}`);
  }
  setTimeout(poll, POLL_MILLIS);
}

poll();
