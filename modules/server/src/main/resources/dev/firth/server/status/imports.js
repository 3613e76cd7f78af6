// The card of imports.

import { bar, byId, cell, element, fill, row, update } from "./elements.js";

/** Writes 1, 2, 3, 7 as "1-3, 7". */
function ranges(numbers) {
  const starts = numbers.filter((n, i) => numbers[i - 1] !== n - 1);
  const ends = numbers.filter((n, i) => numbers[i + 1] !== n + 1);
  return starts.map((start, i) => (start === ends[i] ? start : `${start}-${ends[i]}`)).join(", ");
}

function duration(seconds) {
  const minutes = Math.ceil(seconds / 60);
  return minutes > 90 ? `${(minutes / 60).toFixed(1)} h` : seconds > 90 ? `${minutes} min` : `${seconds} s`;
}

/** How long an import has left, or why it has stopped. */
function importNews({ state, activity, missing, error, seconds_left, active_at, planned_at, bad_rows }) {
  const lacks = missing.length === 1 ? `Part ${missing[0]} is missing` : `Parts ${ranges(missing)} are missing`;
  const lines = state === "open" && missing.length ? [element("div", "quiet", lacks)] : [];
  if (bad_rows) {
    lines.push(element("div", "warn", `${bad_rows.toLocaleString()} bad ${bad_rows === 1 ? "row" : "rows"} set aside`));
  }
  if (seconds_left != null) {
    lines.push(element("div", "", `About ${duration(seconds_left)} left`));
  } else if (activity === "idle") {
    lines.push(element("div", "", `No news since ${new Date(active_at).toLocaleString()}`));
  }
  if (error) {
    const what = error.part === null ? "Commit" : `Part ${error.part}`;
    lines.push(element("div", "bad", `${what}: ${error.message}`));
  }
  if (state === "open") {
    const age = Math.max(0, Math.round((Date.now() - new Date(planned_at)) / 1000));
    lines.push(element("div", "quiet", `Open for ${duration(age)}`));
  }
  return lines;
}

export function showImports({ imports, more }) {
  const tones = { open: "warn", committed: "good", aborted: "quiet" };
  const importRow = (one) =>
    row(
      cell("name", one.id, element("div", "quiet", one.table)),
      cell(tones[one.state], one.state, element("div", one.activity === "failed" ? "bad" : "quiet", one.activity ?? "")),
      cell("wide", bar(one.progress)),
      cell("number", `${one.parts - one.missing.length} of ${one.parts}`),
      cell("details", ...importNews(one)),
    );
  fill("imports", imports.map(importRow), "None lately");
  update(byId("more-imports"), [more ? `Only ${imports.length}: open ones first, and then the latest.` : ""]);
}
