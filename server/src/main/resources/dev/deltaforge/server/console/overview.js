import { byId, empty, h, link, meter, named, redraw, titled } from "./dom.js";
import { compact, count, duration, plural, secondsBetween } from "./format.js";
import { addressOf } from "./address.js";
import { shareDone } from "./progress.js";

const SPARKLINE_RUNS = 32;
const LISTED_HOT_KEYS = 5;

const tile = (label, value, picture, note) =>
  h("div.card.tile", h("h2", label), h("div.figure", h("strong", value), picture), h("p.quiet", note));

export function drawTiles(model) {
  redraw("tiles", ...[freshness, pending, latest, liveRun].map((draw) => draw(model)));
}

/** Shows the worse of how long the last version's batches waited, and how long pending ones have. */
function freshness({ activity }) {
  const waiting = activity.pending_since ? secondsBetween(activity.pending_since, activity.now) : null;
  const seconds = waiting === null ? activity.last_freshness_s : Math.max(waiting, activity.last_freshness_s);
  const share = seconds / activity.freshness_target_s;
  const tone = share > 1 ? "bad" : "good";
  const note = `From arrival to readers. Target: ${duration(activity.freshness_target_s)}`;
  return tile("Freshness", seconds === null ? "Up to date" : duration(seconds), meter(share, tone), note);
}

function pending({ status, activity }) {
  const schedule = { now: "Runs on arrival", off: "Runs when asked" }[activity.every];
  const note = `${count(status.accepted)} accepted. ${schedule ?? `Runs every ${activity.every}`}`;
  return tile("Pending", plural(status.accepted - status.input_version, "batch", "batches"), null, note);
}

function latest({ versions: [head], activity }) {
  if (!head) return tile("Version", "None yet", null, "Submit a batch, then run");
  const rows = head.tables.reduce((sum, each) => sum + each.rows, 0);
  const age = duration(secondsBetween(head.published, activity.now));
  const note = `${compact(rows)} ${rows === 1 ? "row" : "rows"} in ${plural(head.tables.length, "table")}, ${age} ago`;
  const number = link(addressOf("tables", { version: head.version }), "a", count(head.version));
  return tile("Version", named(number, "head"), null, note);
}

function liveRun({ activity: { running, now }, versions }) {
  if (running) {
    const note = `Stage ${running.stage + 1} of ${running.stages}: ${running.name}`;
    const elapsed = duration(secondsBetween(running.started, now));
    return tile("Running", elapsed, meter(shareDone(running)), note);
  }
  const runs = versions.slice(0, SPARKLINE_RUNS).map((version) => version.run).reverse();
  if (runs.length === 0) return tile("Last run", "None yet", null, "");
  const longest = Math.max(...runs.map((run) => run.wall_s));
  const bars = runs.map((run) =>
    titled(meter(Math.sqrt(run.wall_s / longest), run.mode), `Version ${run.version}: ${duration(run.wall_s)}`),
  );
  const last = runs.at(-1);
  const noise = last.noise?.lines ? `, and ${count(last.noise.lines)} only in noise` : "";
  const note = `${count(last.changed_records)} of ${compact(last.records)} records changed${noise}`;
  return tile("Last run", duration(last.wall_s), h("span.sparkline", bars), note);
}

export function drawHotKeys({ explanation }) {
  const keys = explanation.hot_keys.toSorted((a, b) => b.rows - a.rows).slice(0, LISTED_HOT_KEYS);
  const items = keys.map((hot) =>
    titled(h("li", h("code", hot.key), h("span.quiet", hot.step), h("b", compact(hot.rows))), hot.remedy),
  );
  byId("hot").replaceChildren(items.length ? h("ul", items) : empty("No key is big enough to matter."));
}

export function drawMembers({ activity, workers }) {
  const servers = activity.servers.map(({ url, leader }) =>
    h("li", h("code", url), h(leader ? "span.tag.leader" : "span.tag", leader ? "leader" : "server")),
  );
  byId("members").replaceChildren(
    servers.length ? h("ul", servers) : empty("The election cannot be reached."),
    h("p.quiet", workers.length ? plural(workers.length, "worker") : "No Spark workers."),
    h("div.workers", workers.map((name) => titled(h("i"), name))),
  );
}
