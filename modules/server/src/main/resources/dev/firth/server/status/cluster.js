// Draws an answer of /api/cluster.

import { bar, byId, cell, element, fill, rate, row, seconds, size, spark, time, update } from "./elements.js";

const PROMISE_MS = 10000;
const RECENT_MS = 60000;
const HOT_FACTOR = 3;
const FULL = 0.85;
const NODES_PER_PAGE = 64;
const HUES = [245, 165, 70, 315, 205, 125, 280, 40];

const sum = (items, measure) => items.reduce((total, item) => total + measure(item), 0);
const max = (items, measure) => items.reduce((most, item) => Math.max(most, measure(item)), 0);
const lagTone = (ms) => (ms >= PROMISE_MS ? "bad" : ms >= PROMISE_MS / 2 ? "warn" : "good");

/** For each bucket that has been on show: its epoch, and when that was seen to change. */
const epochs = new Map();
const colours = new Map();

export function showCluster(cluster, filter) {
  [showOutage, showHeadline, showDamage, showRefusals, showNodes, showTables, showSenders, showGroups, showHandoffs].forEach(
    (show) => show(cluster, filter),
  );
}

/** The class and the text of a figure. One that is not complete is only a lower bound. */
function figure(value, format, complete, tone = "") {
  if (complete) {
    return [tone, format(value)];
  }
  return [tone === "bad" ? tone : "warn", value > 0 ? `≥ ${format(value)}` : "unknown"];
}

const lagFigure = (ms, complete) => figure(ms, seconds, complete, lagTone(ms));
const numberCell = ([tone, text]) => cell(`number ${tone}`, text);

function ownedBy(name, node) {
  if (!colours.has(name)) {
    colours.set(name, `oklch(0.62 0.14 ${HUES[colours.size % HUES.length]})`);
  }
  node.style.setProperty("--owner", colours.get(name));
  return node;
}

function showOutage({ nodes, store }) {
  const affected = nodes.filter((node) => node.store_outage);
  byId("outage").hidden = affected.length === 0;
  if (affected.length) {
    const who = affected.length > 3 ? `${affected.length} nodes` : affected.map((node) => node.name).join(", ");
    const duration = Math.round(max(affected, (node) => node.store_outage.duration_ms) / 1000);
    const { reason } = affected[0].store_outage;
    update(byId("outage"), [`The store ${store} has not served ${who} for ${duration} s: ${reason}`]);
  }
}

function showHeadline({ nodes, failed, complete, node_count: count, nodes_needed: needed }) {
  const scope = count > nodes.length ? ", on this page" : "";
  const card = (label, [tone, text], within = scope) =>
    element("div", "card", element("span", "quiet", label + within), element("strong", tone, text));
  const answering = nodes.filter((node) => node.state !== "unreachable");
  const allAnswer = answering.length === nodes.length;
  const ready = nodes.filter((node) => node.state === "ready").length;
  const listed = nodes.length + failed.length;
  update(byId("headline"), [
    card("Oldest write not yet visible", lagFigure(max(answering, (node) => node.oldest_invisible_ms), complete)),
    card("Accepted", figure(sum(answering, (node) => node.bytes_per_second), rate, allAnswer)),
    card("Cores in use", figure(sum(answering, (node) => node.cores), (n) => n.toFixed(1), allAnswer)),
    card("Nodes ready", [ready === 0 ? "bad" : ready < listed ? "warn" : "", `${ready} of ${listed}`]),
    card("Nodes that the load needs", [needed > count ? "warn" : "", needed || "unknown"], ""),
  ]);
}

function showDamage({ damage }) {
  const damageRow = ({ object, problem, table, node }) =>
    row(
      cell("name bad", table ?? "-"),
      cell("prose", element("code", "", object), ` ${problem}`),
      cell("name", node),
    );
  fill("damage", damage.map(damageRow), "None");
  byId("damage-card").hidden = damage.length === 0;
}

const refusalTone = (refusal, nowMs) =>
  nowMs - refusal.at_ms > RECENT_MS ? "quiet" : refusal.retry ? "warn" : "bad";

function showRefusals({ refusals, refusal_count: count, at_ms: nowMs }, filter) {
  const refusalRow = (refusal) =>
    row(
      cell("name", refusal.table || "(not known)"),
      cell(`number ${refusalTone(refusal, nowMs)}`, refusal.count.toLocaleString()),
      cell(
        "prose reason",
        refusal.message,
        element("div", "quiet", `${refusal.code}, ${refusal.retry ? "may be sent again" : "final"}, ${time(refusal.at_ms)}`),
      ),
    );
  fill("refusals", refusals.map(refusalRow), "None");
  update(byId("refusal-count"), [
    filter ? `Only of tables that match "${filter}". ` : "",
    count > refusals.length ? `${refusals.length} of at least ${count}. Filter the tables to see others.` : "",
  ]);
  byId("refusals-card").hidden = refusals.length === 0 && !filter;
}

function pageButton(label, from) {
  return Object.assign(element("button", "", label), { value: from });
}

function showNodes({ nodes, failed, from, node_count: count }) {
  const busiest = Math.max(1, max(nodes, (node) => node.bytes_per_second ?? 0));
  const note = (text) => [Object.assign(cell("quiet prose", text), { colSpan: 7 })];
  const figures = (node) => [
    cell("wide", bar(node.bytes_per_second / busiest)),
    cell("number", rate(node.bytes_per_second)),
    cell("number wide", node.cores.toFixed(2)),
    cell(`number wide ${node.fullness > FULL ? "warn" : ""}`, `${Math.round(100 * node.fullness)}%`),
    cell("number wide", node.buckets),
    cell("number wide", size(node.buffered_bytes)),
    numberCell(lagFigure(node.oldest_invisible_ms, node.state === "ready")),
  ];
  const nodeRow = (name, state, place, cells) =>
    ownedBy(
      name,
      row(
        cell("name", element("span", "bucket"), name),
        cell(state === "ready" ? "good" : "bad", state),
        cell("cell", place),
        ...cells,
      ),
    );
  const rows = [
    ...failed.map((node) => nodeRow(node.name, "failed", "", note(`Taken over at ${time(node.at_ms)}`))),
    ...nodes.map((node) =>
      nodeRow(
        node.name,
        node.state,
        node.cell ?? "spare",
        node.state === "unreachable" ? note(`No answer from ${node.url}`) : figures(node),
      ),
    ),
  ];
  fill("nodes", rows, "No nodes on this page");
  const end = from + nodes.length;
  update(byId("node-pages"), [
    count > nodes.length ? `${from + 1} to ${end} of ${count} ` : "",
    from > 0 ? pageButton("Previous", Math.max(0, from - NODES_PER_PAGE)) : "",
    end < count ? pageButton("Next", end) : "",
  ]);
}

function hasMoved(key, epoch) {
  const old = epochs.get(key) ?? { epoch, changedAt: 0 };
  epochs.set(key, { epoch, changedAt: old.epoch === epoch ? old.changedAt : Date.now() });
  return Date.now() - epochs.get(key).changedAt < RECENT_MS;
}

function bucketMap(table) {
  if (table.bucket_count === 0) {
    return element("div", "quiet", table.complete ? "Idle, with no owner" : "No owner has answered");
  }
  const owned = new Map(table.buckets.map((bucket) => [bucket.bucket, bucket]));
  const total = sum(table.buckets, (bucket) => bucket.bytes_per_second);
  const busiest = Math.max(1, max(table.buckets, (bucket) => bucket.bytes_per_second));
  const others = (table.complete ? table.bucket_count : owned.size) - 1;
  const squares = Array.from({ length: table.bucket_count }, (_, number) => {
    const bucket = owned.get(number);
    const square = element("span", bucket ? "bucket" : "bucket unowned");
    square.title = `Bucket ${number}`;
    if (!bucket) {
      return square;
    }
    const load = bucket.bytes_per_second;
    square.title += `: ${bucket.node}, epoch ${bucket.epoch}, ${rate(load)}`;
    square.classList.toggle("hot", load * others > HOT_FACTOR * (total - load));
    square.classList.toggle("moved", hasMoved(`${number} ${table.name}`, bucket.epoch));
    square.style.setProperty("--heat", `${35 + 65 * Math.sqrt(load / busiest)}%`);
    return ownedBy(bucket.node, square);
  });
  return element("div", table.bucket_count > 128 ? "buckets dense" : "buckets", ...squares);
}

/** The cells of a table's owners. A phone has no room for the map of buckets, and names the owners instead. */
function placeOf(table, nodes) {
  const owners = nodes.filter((node) => table.buckets.some((bucket) => bucket.node === node.name));
  const cells = [...new Set(owners.map((node) => (node.cell ? `cell ${node.cell}` : "a spare")))].sort();
  const names = element("span", "narrow", `: ${owners.map((node) => node.name).join(", ")}`);
  return owners.length ? [element("div", "place quiet", `On ${cells.join(", ")}`, names)] : [];
}

function showTables(cluster, filter) {
  const { tables, refusals, table_count: count, lagging_count: lagging, catalog_read: catalogRead, at_ms: nowMs } = cluster;
  const choice = lagging > tables.length ? `the busiest of ${lagging} that lag` : "any that lag, and the busiest";
  const refusalsOf = (table) =>
    refusals
      .filter((refusal) => refusal.table === table.name && !refusal.retry)
      .map((refusal) => element("div", refusalTone(refusal, nowMs), `${refusal.count} refused: ${refusal.code}`));
  const tableRow = (table) =>
    row(
      cell("name", element("span", "label", table.name), element("div", "bad", table.late_because ?? ""), ...refusalsOf(table), ...placeOf(table, cluster.nodes)),
      cell("wide", spark("rate", table.rate_history, Math.max(1, ...table.rate_history))),
      numberCell(figure(table.bytes_per_second, rate, table.complete)),
      cell("wide", spark(lagTone(Math.max(...table.lag_history)), table.lag_history, PROMISE_MS)),
      numberCell(lagFigure(table.oldest_invisible_ms, table.complete)),
      cell("wide", bucketMap(table)),
    );
  const byName = tables.toSorted((a, b) => a.name.localeCompare(b.name, undefined, { numeric: true }));
  const none = filter ? `No table matches "${filter}"` : "No tables yet";
  fill("tables", byName.map(tableRow), catalogRead ? none : "Not known yet");
  update(byId("table-count"), [
    count > tables.length ? `${tables.length} of ${count}: ${choice}. ` : "",
    catalogRead ? "" : "The catalog has not been read, so idle tables are missing.",
  ]);
}

function showSenders({ largest_senders: largest, sender_count: count, refused_senders: refused, refused_sender_count: refusedCount }) {
  const cut = (senders, all) => [all > senders.length ? `${senders.length} of at least ${all}` : ""];
  update(byId("sender-count"), cut(largest, count));
  update(byId("refused-sender-count"), cut(refused, refusedCount));
  const rows = (senders, format) => senders.map((one) => row(cell("name", one.sender), cell("number", format(one.amount))));
  fill("largest", rows(largest, rate), "None of any size");
  fill("refused", rows(refused, (count) => count.toLocaleString()), "None");
}

function showGroups({ groups, group_count: count, groups_read: read }) {
  const lag = ({ rows, rows_without_offset: unsure }) =>
    (unsure ? [rows - unsure, rows] : [rows]).map((n) => n.toLocaleString()).join(" to ");
  const groupRow = (one) => row(cell("name", one.group), cell("name", one.table), cell("number", lag(one)));
  fill("groups", groups.map(groupRow), "Not known yet");
  update(byId("group-count"), [count > groups.length ? `The ${groups.length} of ${count} that lag most` : ""]);
  byId("groups-card").hidden = read && groups.length === 0;
}

function showHandoffs({ handoffs, handoff_count: count }) {
  const handoffRow = (handoff) =>
    row(
      cell("", time(handoff.at_ms)),
      cell("prose", handoff.from, element("div", "quiet", handoff.cause)),
      cell("number count", handoff.buckets),
      cell("number", seconds(handoff.duration_ms)),
    );
  fill("handoffs", handoffs.map(handoffRow), "None");
  update(byId("handoff-count"), [count > handoffs.length ? `${handoffs.length} of at least ${count}` : ""]);
}
