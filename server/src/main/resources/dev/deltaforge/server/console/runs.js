// Lists the published versions, the failed runs and the failed deployments, newest first.
import { address, addressOf } from "./address.js";
import { empty, h, link, meter, named, redraw, table, titled } from "./dom.js";
import { clock, count, duration, jobName, percent } from "./format.js";

const HEADINGS = ["Version", "When", "Outcome", "Reason", ">Changed", ">Time", ">Retries", ">Work saved", "Tables"];
const LEAST_COMPARED_S = 5;

/** Returns the list's entries. Each has a published `version` or a `failure`, and `id` is its address. */
export function entriesOf({ versions, failedRuns, deployments }) {
  const published = versions.map((version) => ({ id: { version: version.version }, at: version.published, version }));
  const runs = failedRuns.map(({ version, since, failure }) => ({
    id: { failed: since },
    at: failure.at,
    label: count(version),
    title: `the run for version ${count(version)}`,
    failure,
  }));
  const builds = deployments
    .filter(({ failure }) => failure)
    .map(({ number, pipeline, failure }) => ({
      id: { deployment: number },
      at: failure.at,
      label: `Deployment ${number}`,
      title: `deployment ${number} of ${jobName(pipeline)}`,
      failure,
    }));
  return [...published, ...runs, ...builds].sort((a, b) => Date.parse(b.at) - Date.parse(a.at));
}

/** Returns the entry that the address names, or else the one that tells how things stand. */
export function chosenEntry(entries, status) {
  const { query } = address();
  if (["version", "failed", "deployment"].some((name) => query.has(name))) {
    const isNamed = ({ id }) => Object.entries(id).every(([name, value]) => query.get(name) === String(value));
    return entries.find(isNamed) ?? { missing: true };
  }
  const isCurrent = ({ id, failure }) =>
    status.last_failure
      ? failure?.at === status.last_failure.at
      : status.deployment?.state === "failed" && id.deployment === status.deployment.number && !wasCancelled(failure);
  return entries.find(isCurrent) ?? entries.find(({ version }) => version) ?? {};
}

export const wasCancelled = (failure) => failure.code === "CANCELLED";

export function drawRuns({ entries, versions, chosen }) {
  if (entries.length === 0) return redraw("runs", empty("Nothing has run yet."));
  const full = versions.map(({ run }) => run).find((run) => run.mode === "full" && run.records > 0);
  const steps = address().query.get("steps");
  const rows = entries.map((entry) => {
    const choice = link(addressOf("overview", { ...entry.id, steps }), "a", entry.label ?? count(entry.version.version));
    choice.ariaCurrent = entry === chosen ? "true" : null;
    return [
      named(choice, JSON.stringify(entry.id)),
      titled(h("span.quiet", clock(entry.at)), entry.at),
      ...(entry.failure ? failureCells(entry.failure) : versionCells(entry.version, full)),
    ];
  });
  const list = table(HEADINGS, rows);
  entries.forEach((entry, i) => {
    const row = list.tBodies[0].rows[i];
    row.classList.toggle("chosen", entry === chosen);
    row.classList.toggle("failed", Boolean(entry.failure));
    if (entry.failure) row.cells[3].colSpan = HEADINGS.length - 3;
  });
  redraw("runs", list);
}

function failureCells(failure) {
  const times = failure.attempts > 1 ? ` ${count(failure.attempts)} times` : "";
  const outcome = wasCancelled(failure) ? h("span.tag", "cancelled") : h("span.tag.bad", `failed${times}`);
  return [outcome, h("bdi.reason", failure.message)];
}

function versionCells({ version, previous, run }, full) {
  const changes = previous > 0 && link(addressOf("tables", { version, since: previous }), "a", "changes");
  return [
    h(`span.tag.${run.mode}`, run.mode),
    h("span.reason", run.reason),
    run.noise?.lines ? h("span", count(run.changed_records), h("span.quiet", ` and ${count(run.noise.lines)} noisy`)) : count(run.changed_records),
    duration(run.wall_s),
    titled(h("span", count(run.tasks.retried)), `${run.tasks.total} tasks, ${run.tasks.speculated} speculated`),
    workSaved(run, full),
    h("span.links", link(addressOf("tables", { version }), "a", "rows"), changes),
  ];
}

/** Compares processor time with the nearest kept full run's, or else counts untouched records. */
function workSaved(run, full) {
  if (run.mode === "full") return "";
  // A run's fixed costs would hide what it saved.
  if (full && Math.max(run.cpu_s, (full.cpu_s * run.records) / full.records) < LEAST_COMPARED_S) {
    return titled(h("span.quiet", "too short to tell"), "A full run would take only a few core-seconds");
  }
  const [used, basis] = full
    ? [run.cpu_s / ((full.cpu_s * run.records) / full.records), `Measured processor time, against version ${full.version}. The reason gives the estimate`]
    : [run.changed_records / run.records, "Records that were left alone"];
  const saved = Math.max(0, 1 - used) || 0;
  return titled(h("span.saved", meter(saved, "good"), percent(saved)), basis);
}
