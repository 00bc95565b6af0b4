import { byId, empty, h, meter, table, titled } from "./dom.js";
import { clock, compact, count, duration, percent, plural, secondsBetween } from "./format.js";
import { shareDone } from "./progress.js";

const SPARKLINE_RUNS = 32;
const LISTED_HOT_KEYS = 5;

const tile = (label, value, picture, note) =>
  h("div.card.tile", h("h2", label), h("div.figure", h("strong", value), picture), h("p.quiet", note));

export function drawTiles(model) {
  byId("tiles").replaceChildren(...[freshness, pending, latest, liveRun].map((draw) => draw(model)));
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
  const note = `${compact(rows)} rows in ${plural(head.tables.length, "table")}, ${age} ago`;
  return tile("Version", count(head.version), null, note);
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
  const note = `${count(last.changed_records)} of ${compact(last.records)} records changed`;
  return tile("Last run", duration(last.wall_s), h("span.sparkline", bars), note);
}

/** Compares processor time with the nearest kept full run's, or else counts untouched records. */
function workSaved(run, full) {
  if (run.mode === "full") return "";
  const [used, basis] = full
    ? [run.cpu_s / ((full.cpu_s * run.records) / full.records), `Processor time, against version ${full.version}`]
    : [run.changed_records / run.records, "Records that were left alone"];
  const saved = Math.max(0, 1 - used) || 0;
  return titled(h("span.saved", meter(saved, "good"), percent(saved)), basis);
}

export function drawRuns({ versions, chosen }, choose) {
  if (versions.length === 0) return byId("runs").replaceChildren(empty("Nothing has run yet."));
  const full = versions.map(({ run }) => run).find((run) => run.mode === "full" && run.records > 0);
  const runs = table(
    ["Version", "Published", "Mode", "Reason", ">Changed", ">Time", ">Retries", ">Work saved"],
    versions.map(({ version, published, run }) => [
      h("button.link", count(version)),
      titled(h("span.quiet", clock(published)), published),
      h(`span.tag.${run.mode}`, run.mode),
      titled(h("span.reason", run.reason), run.reason),
      count(run.changed_records),
      duration(run.wall_s),
      titled(h("span", count(run.tasks.retried)), `${run.tasks.total} tasks, ${run.tasks.speculated} speculated`),
      workSaved(run, full),
    ]),
  );
  versions.forEach(({ version }, i) => {
    const row = runs.tBodies[0].rows[i];
    row.classList.toggle("chosen", version === (chosen ?? versions[0].version));
    row.onclick = () => choose(version);
  });
  byId("runs").replaceChildren(runs);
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
