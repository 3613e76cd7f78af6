// Asks the node that served the page, and says so plainly when it gets no answer.

import { showCluster } from "./cluster.js";
import { byId, time, update } from "./elements.js";
import { showImports } from "./imports.js";

const POLL_MS = 2000;
const IMPORTS_POLL_MS = 10000;
const TIMEOUT_MS = 10000;

/** A node answers within about 2 s, even while it waits for others. */
const LATE_MS = 3000;

let firstNode = 0;
let answeredAt = null;

/** Counts the questions, so that a slow answer never replaces a later one. */
let asked = 0;

async function get(path) {
  const token = sessionStorage.getItem("token");
  if (token && !/^[\w.=-]+$/.test(token)) {
    throw Object.assign(new Error("The token has quotes, spaces or other characters that no token has"), { status: 401 });
  }
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw Object.assign(new Error(body.error?.message ?? `HTTP ${response.status}`), { status: response.status });
  }
  return response.json();
}

function showProblem(text) {
  update(byId("problem"), [text]);
  byId("problem").hidden = !text;
  byId("main").classList.toggle("stale", Boolean(text));
}

function showStale(reason = "the node does not answer") {
  showProblem(answeredAt ? `Out of date since ${time(answeredAt)}: ${reason}` : `No status yet: ${reason}`);
}

function askForToken(reason) {
  showProblem(sessionStorage.getItem("token") ? reason : "");
  sessionStorage.removeItem("token");
  byId("main").hidden = true;
  byId("login").hidden = false;
  byId("token").value = "";
  byId("token").focus();
}

async function loadCluster() {
  const question = ++asked;
  const filter = byId("filter").value.trim();
  const late = setTimeout(() => question === asked && showStale(), LATE_MS);
  try {
    const cluster = await get(`api/cluster?${new URLSearchParams({ from: firstNode, filter })}`);
    if (question === asked) {
      showCluster(cluster, filter);
      answeredAt = Date.now();
      update(byId("source"), [`as seen by ${cluster.served_by} at ${time(answeredAt)}`]);
      showProblem("");
      byId("main").hidden = false;
    }
  } catch (error) {
    if (question !== asked) {
      return;
    }
    if (error.status === 401 || error.status === 403) {
      askForToken(error.message);
    } else {
      showStale(error.status ? error.message : undefined);
    }
  } finally {
    clearTimeout(late);
  }
}

async function loadImports() {
  let problem = "";
  try {
    showImports(await get("api/imports"));
  } catch (error) {
    problem = `Out of date: ${error.status ? error.message : "no answer"}`;
  }
  update(byId("imports-problem"), [problem]);
  byId("imports").classList.toggle("stale", Boolean(problem));
}

async function refresh(load) {
  if (!document.hidden && byId("login").hidden) {
    await load();
  }
}

async function poll(load, everyMs) {
  await refresh(load);
  setTimeout(poll, everyMs, load, everyMs);
}

const refreshAll = () => [loadCluster, loadImports].forEach(refresh);

byId("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  byId("login").hidden = true;
  refreshAll();
};
byId("node-pages").onclick = ({ target }) => {
  if (target instanceof HTMLButtonElement) {
    firstNode = target.value;
    refresh(loadCluster);
  }
};
byId("filter").oninput = () => refresh(loadCluster);
document.onvisibilitychange = () => {
  if (document.hidden && !byId("main").hidden) {
    showStale("the page was in the background");
  }
  refreshAll();
};
poll(loadCluster, POLL_MS);
poll(loadImports, IMPORTS_POLL_MS);
