// Everything from the cluster enters the page as text nodes, never as markup.

const POLL_MS = 2000;
const IMPORTS_POLL_MS = 10000;
const PROMISE_MS = 10000;
const MOVED_FOR_MS = 60000;
const HOT_FACTOR = 3;
const HANDOFFS = 8;
const NODES_PER_PAGE = 64;
const HUES = [245, 165, 70, 315, 205, 125, 280, 40];

const byId = (id) => document.getElementById(id);
const sum = (items, measure) => items.reduce((total, item) => total + measure(item), 0);
const max = (items, measure) => items.reduce((most, item) => Math.max(most, measure(item)), 0);

/** For each bucket on show: its epoch, and when that was seen to change. */
let epochs = new Map();
const colours = new Map();
let firstNode = 0;

function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

const cell = (className, ...children) => element("td", className, ...children);
const row = (...cells) => element("tr", "", ...cells);

function fill(id, rows, whenEmpty) {
  const empty = cell("quiet", whenEmpty);
  empty.colSpan = 8;
  byId(id).replaceChildren(...(rows.length ? rows : [row(empty)]));
}

function size(bytes) {
  const step = Math.min(3, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${(bytes / 1000 ** step).toFixed(step ? 1 : 0)} ${["B", "kB", "MB", "GB"][step]}`;
}

const rate = (bytes) => `${size(bytes)}/s`;
const seconds = (ms) => `${(ms / 1000).toFixed(1)} s`;
const lagTone = (ms) => (ms >= PROMISE_MS ? "bad" : ms >= PROMISE_MS / 2 ? "warn" : "good");

function ownedBy(name, node) {
  if (!colours.has(name)) {
    colours.set(name, `oklch(0.62 0.14 ${HUES[colours.size % HUES.length]})`);
  }
  node.style.setProperty("--owner", colours.get(name));
  return node;
}

function bar(fraction) {
  const filled = element("div", "");
  filled.style.width = `${100 * fraction}%`;
  return element("div", "bar", filled);
}

function spark(className, values, top) {
  const shape = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const [chart, area, line] = ["svg", "polygon", "polyline"].map(shape);
  const last = Math.max(1, values.length - 1);
  const points = values.map((value, i) => `${i},${25 - 24 * Math.min(1, value / top)}`).join(" ");
  chart.setAttribute("class", `spark ${className}`);
  chart.setAttribute("viewBox", `0 0 ${last} 26`);
  chart.setAttribute("preserveAspectRatio", "none");
  area.setAttribute("points", `0,26 ${points} ${last},26`);
  line.setAttribute("points", points);
  chart.append(area, line);
  return chart;
}

function showHeadline({ nodes, node_count: count }) {
  const figure = (label, value, tone = "") =>
    element("div", "card", element("span", "quiet", label), element("strong", tone, value));
  const lag = max(nodes, (node) => node.oldest_invisible_ms);
  const ready = nodes.filter((node) => node.state === "ready").length;
  const scope = count > nodes.length ? ", on this page" : "";
  byId("headline").replaceChildren(
    figure(`Oldest write not yet visible${scope}`, seconds(lag), lagTone(lag)),
    figure(`Accepted${scope}`, rate(sum(nodes, (node) => node.bytes_per_second))),
    figure(`Cores in use${scope}`, sum(nodes, (node) => node.cores).toFixed(1)),
    figure(`Nodes ready${scope}`, `${ready} of ${nodes.length}`, ready < nodes.length ? "warn" : ""),
  );
}

function pageButton(label, from) {
  const button = element("button", "", label);
  button.onclick = () => {
    firstNode = from;
    refresh(loadCluster);
  };
  return button;
}

function showNodes({ nodes, from, node_count: count }) {
  const busiest = Math.max(1, max(nodes, (node) => node.bytes_per_second));
  const nodeRow = (node) =>
    row(
      cell("name", element("span", "bucket"), node.name),
      cell(node.state === "ready" ? "good" : "bad", node.state),
      cell("", bar(node.bytes_per_second / busiest)),
      cell("number", rate(node.bytes_per_second)),
      cell("number", node.cores.toFixed(2)),
      cell("number", node.buckets),
      cell("number", size(node.buffered_bytes)),
      cell(`number ${lagTone(node.oldest_invisible_ms)}`, seconds(node.oldest_invisible_ms)),
    );
  fill("nodes", nodes.map((node) => ownedBy(node.name, nodeRow(node))), "No nodes on this page");
  const end = from + nodes.length;
  byId("node-pages").replaceChildren(
    count > nodes.length ? `${from + 1} to ${end} of ${count} ` : "",
    from > 0 ? pageButton("Previous", Math.max(0, from - NODES_PER_PAGE)) : "",
    end < count ? pageButton("Next", end) : "",
  );
}

function hasMoved(key, epoch, seen) {
  const old = epochs.get(key) ?? { epoch, changedAt: 0 };
  seen.set(key, { epoch, changedAt: old.epoch === epoch ? old.changedAt : Date.now() });
  return Date.now() - seen.get(key).changedAt < MOVED_FOR_MS;
}

function bucketMap(table, seen) {
  const owned = new Map(table.buckets.map((bucket) => [bucket.bucket, bucket]));
  const rates = table.buckets.map((bucket) => bucket.bytes_per_second).sort((a, b) => a - b);
  const median = rates[Math.floor((rates.length - 1) / 2)];
  const squares = Array.from({ length: table.bucket_count }, (_, number) => {
    const key = `${number} ${table.name}`;
    const bucket = owned.get(number);
    const square = element("span", bucket ? "bucket" : "bucket unowned");
    square.title = `Bucket ${number}`;
    if (!bucket) {
      seen.set(key, epochs.get(key));
      return square;
    }
    const load = bucket.bytes_per_second;
    square.title += `: ${bucket.node}, epoch ${bucket.epoch}, ${rate(load)}`;
    square.classList.toggle("hot", median > 0 && load >= HOT_FACTOR * median);
    square.classList.toggle("moved", hasMoved(key, bucket.epoch, seen));
    square.style.setProperty("--heat", `${35 + 65 * Math.sqrt(load / Math.max(1, rates.at(-1)))}%`);
    return ownedBy(bucket.node, square);
  });
  return element("div", table.bucket_count > 128 ? "buckets dense" : "buckets", ...squares);
}

function showTables({ tables, table_count: count }) {
  const seen = new Map();
  const tableRow = (table) =>
    row(
      cell("name", table.name),
      cell("", spark("rate", table.rate_history, Math.max(1, ...table.rate_history))),
      cell("number", rate(table.bytes_per_second)),
      cell("", spark(lagTone(Math.max(...table.lag_history)), table.lag_history, PROMISE_MS)),
      cell(`number ${lagTone(table.oldest_invisible_ms)}`, seconds(table.oldest_invisible_ms)),
      cell("", bucketMap(table, seen)),
    );
  fill("tables", tables.map(tableRow), "No tables with an owner. A table gets one at its first write.");
  epochs = seen;
  byId("table-count").textContent =
    count > tables.length ? `${tables.length} of ${count}: any that lag, then the busiest` : "";
}

function showDamage({ damage }) {
  const damageRow = ({ object, problem, table, node }) =>
    row(
      cell("name bad", table ?? "-"),
      cell("", element("code", "", object), ` ${problem}`),
      cell("name", node),
    );
  fill("damage", damage.map(damageRow), "None");
  byId("damage-card").hidden = damage.length === 0;
}

function showHandoffs({ handoffs }) {
  const handoffRow = (handoff) =>
    row(
      cell("", new Date(handoff.at_ms).toLocaleTimeString()),
      cell("name", handoff.from),
      cell("name", handoff.cause),
      cell("number", handoff.buckets),
      cell("number", seconds(handoff.duration_ms)),
    );
  fill("handoffs", handoffs.slice(0, HANDOFFS).map(handoffRow), "None lately");
}

/** Writes 1, 2, 3, 7 as "1-3, 7". */
function ranges(numbers) {
  const starts = numbers.filter((n, i) => numbers[i - 1] !== n - 1);
  const ends = numbers.filter((n, i) => numbers[i + 1] !== n + 1);
  return starts.map((start, i) => (start === ends[i] ? start : `${start}-${ends[i]}`)).join(", ");
}

function timeLeft(seconds) {
  const minutes = Math.ceil(seconds / 60);
  return minutes > 90 ? `${(minutes / 60).toFixed(1)} h` : seconds > 90 ? `${minutes} min` : `${seconds} s`;
}

/** How long an import has left, or why it has stopped. */
function importNews({ state, activity, missing, error, seconds_left, active_at }) {
  const lines = state === "open" && missing.length ? [element("div", "quiet", `${ranges(missing)} missing`)] : [];
  if (seconds_left != null) {
    lines.push(element("div", "", `About ${timeLeft(seconds_left)} left`));
  } else if (activity === "idle") {
    lines.push(element("div", "", `No news since ${new Date(active_at).toLocaleString()}`));
  }
  if (error) {
    const what = error.part === null ? "Commit" : `Part ${error.part}`;
    lines.push(element("div", "bad", `${what}: ${error.message}`));
  }
  return lines;
}

function showImports({ imports }) {
  const tones = { open: "warn", committed: "good", aborted: "quiet" };
  const importRow = (one) =>
    row(
      cell("name", one.id, element("div", "quiet", one.table)),
      cell(tones[one.state], one.state, element("div", one.activity === "failed" ? "bad" : "quiet", one.activity ?? "")),
      cell("", bar(one.progress)),
      cell("number", `${one.parts - one.missing.length} of ${one.parts}`),
      cell("details", ...importNews(one)),
    );
  fill("imports", imports.map(importRow), "None lately");
}

async function get(path) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(PROMISE_MS) });
  const body = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(body.error.message), { status: response.status });
  }
  return body;
}

async function loadCluster() {
  const query = new URLSearchParams({ from: firstNode, filter: byId("filter").value });
  const cluster = await get(`api/cluster?${query}`);
  [showHeadline, showDamage, showNodes, showTables, showHandoffs].forEach((show) => show(cluster));
  byId("source").textContent = `as seen by ${cluster.served_by} at ${new Date().toLocaleTimeString()}`;
  byId("problem").textContent = "";
  byId("main").hidden = false;
}

async function loadImports() {
  showImports(await get("api/imports"));
}

async function refresh(load) {
  if (document.hidden || !byId("login").hidden) {
    return;
  }
  try {
    await load();
  } catch (error) {
    const denied = error.status === 401 || error.status === 403;
    byId("login").hidden = !denied;
    byId("main").hidden ||= denied;
    byId("problem").textContent = !denied
      ? `Out of date: ${error.message}`
      : sessionStorage.getItem("token") && error.message;
  }
}

async function poll(load, everyMs) {
  await refresh(load);
  setTimeout(poll, everyMs, load, everyMs);
}

byId("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  byId("login").hidden = true;
  [loadCluster, loadImports].forEach(refresh);
};
byId("filter").oninput = () => refresh(loadCluster);
poll(loadCluster, POLL_MS);
poll(loadImports, IMPORTS_POLL_MS);
