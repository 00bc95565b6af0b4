// Keeps a model of the server up to date, and has each part of the page draw it.
import { drawActions } from "./actions.js";
import { address } from "./address.js";
import { get, useToken } from "./api.js";
import { drawConsumers } from "./consumers.js";
import { byId } from "./dom.js";
import { count, jobName } from "./format.js";
import { drawGraph } from "./graph.js";
import { drawHolds } from "./holds.js";
import { drawHotKeys, drawMembers, drawTiles } from "./overview.js";
import { drawProgress, drawRunMachines } from "./progress.js";
import { drawQuarantine } from "./quarantine.js";
import { chosenEntry, drawRuns, entriesOf, wasCancelled } from "./runs.js";
import { drawTables, drawVersionChoices } from "./tables.js";

const POLL_MS = 1000;
const WORKERS_POLL_MS = 10_000;
const VERSIONS = 48;
/** A failure is noted a moment after it is announced, so the lists are read a few times after any news. */
const POLLS_AFTER_NEWS = 3;
const POLLS_WITHOUT_NEWS = 15;

const model = {
  status: null,
  activity: null,
  versions: [],
  failedRuns: [],
  deployments: [],
  entries: [],
  chosen: {},
  explanation: null,
  workers: [],
};
const awaited = new Set();
let quietPolls = 0;

function drawChoice() {
  model.entries = entriesOf(model);
  model.chosen = chosenEntry(model.entries, model.status);
  drawRuns(model);
  drawRunMachines(model);
  drawGraph(model);
}

function showView() {
  const { view } = address();
  for (const part of document.querySelectorAll("[data-view]")) {
    part.hidden = part.dataset.view !== view || !model.status;
  }
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${view}` ? "page" : null;
  }
  if (!model.status) return;
  if (view === "tables") drawTables(model.versions);
  else drawChoice();
}

function showState(tone, text, problem = "") {
  byId("state").className = `pill ${tone}`;
  byId("problem").hidden = !problem;
  // A screen reader announces these whenever they are set.
  if (byId("state").textContent !== text) byId("state").textContent = text;
  if (byId("problem").textContent !== problem) byId("problem").textContent = problem;
}

function drawState({ status: { last_failure, deployment, holds = [], connectors = [] }, activity, versions: [head] }) {
  const quarantined = head?.run.quarantined_records;
  const hasFailed = last_failure && last_failure.code !== "CHECK_FAILED";
  const stopped = connectors.find((it) => it.failure || it.paused);
  if (hasFailed) showState("bad", "Failing", `The last run failed: ${last_failure.message}`);
  else if (holds.some((hold) => !hold.approved)) showState("bad", "Held by a check");
  else if (deployment?.state === "failed" && !wasCancelled(deployment.failure)) {
    showState("bad", "Deployment failed", deploymentProblem(deployment));
  } else if (stopped) {
    const { kind, name } = stopped.spec;
    const reason = stopped.failure?.message ?? "It is paused until it is synced.";
    showState("bad", `A ${kind} has stopped`, `The ${kind} '${name}' has stopped. ${reason}`);
  } else if (activity.running) showState("live", "Running");
  else if (activity.building) showState("live", "Building");
  else if (activity.verifying.length) showState("live", "Verifying");
  else if (quarantined) showState("warning", `${count(quarantined)} in quarantine`);
  else showState("good", "Healthy");
}

function deploymentProblem({ number, pipeline, failure }) {
  return (
    `Deployment ${number} of ${jobName(pipeline)} failed. The old job stays live, and goes on publishing. ` +
    `To clear this, deploy a fixed job, or the live one again.\n${failure.message}`
  );
}

/** The rest of the page does not wait for these, some of which need a leader. */
async function ask(path, use) {
  if (awaited.has(path)) return;
  awaited.add(path);
  const answer = await get(path).catch(() => null);
  awaited.delete(path);
  if (answer) use(answer);
}

function refreshExplanation() {
  ask("explanation", (explanation) => {
    model.explanation = explanation;
    drawGraph(model);
    drawHotKeys(model);
  });
}

function refreshFailures() {
  const update = (name, list) => {
    if (JSON.stringify(list) === JSON.stringify(model[name])) return;
    model[name] = list;
    drawChoice();
  };
  ask("failed-runs", ({ runs }) => update("failedRuns", runs));
  ask("deployments", ({ deployments }) => update("deployments", deployments));
}

async function refreshWorkers() {
  await ask("workers", ({ workers }) => (model.workers = workers));
  setTimeout(refreshWorkers, WORKERS_POLL_MS);
}

const newsIn = ({ status, activity }) =>
  JSON.stringify([status?.last_failure?.at, status?.deployment, activity?.running?.started]);

async function refresh() {
  const [status, activity] = await Promise.all([get("status"), get("activity")]);
  const isNew = status.version !== model.status?.version;
  const showsNothing = model.versions.length === 0;
  if (isNew) model.versions = (await get("versions", { limit: VERSIONS })).versions;
  if (status.version !== model.explanation?.version) refreshExplanation();
  const stageMoved = activity.running?.stage !== model.activity?.running?.stage;
  const hasNews = newsIn({ status, activity }) !== newsIn(model);
  if (!model.status) refreshWorkers();
  Object.assign(model, { status, activity });
  quietPolls = hasNews ? 0 : quietPolls + 1;
  if (quietPolls < POLLS_AFTER_NEWS || quietPolls % POLLS_WITHOUT_NEWS === 0) refreshFailures();

  drawState(model);
  byId("job").textContent = jobName(model.versions[0]?.job ?? "");
  drawActions(model);
  drawHolds(model);
  drawTiles(model);
  drawMembers(model);
  drawConsumers(model);
  drawProgress(model);
  if (isNew) {
    drawQuarantine(model);
    if (showsNothing) showView();
    else drawVersionChoices(model.versions);
  }
  if (isNew || hasNews || stageMoved) drawChoice();
}

async function poll() {
  try {
    if (!document.hidden || !model.status) await refresh();
  } catch (error) {
    if (error.status === 401) {
      byId("login").hidden = false;
      byId("token").focus();
      return showState("", "Locked");
    }
    showState("bad", "Unreachable", `What you see may be old: ${error.message}`);
  }
  setTimeout(poll, POLL_MS);
}

byId("login").onsubmit = (event) => {
  event.preventDefault();
  useToken(byId("token").value.trim());
  // Nothing that the old token was shown, or allowed, stays on the page.
  location.reload();
};
byId("change-token").onclick = () => {
  byId("login").hidden = false;
  byId("token").focus();
};
byId("runs").onclick = ({ target }) => {
  if (!target.closest("a") && getSelection().isCollapsed) target.closest("tbody tr")?.querySelector("a").click();
};
addEventListener("hashchange", showView);
addEventListener("resize", () => drawGraph(model));
poll();
