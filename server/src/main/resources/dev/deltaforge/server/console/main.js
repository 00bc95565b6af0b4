// Keeps a model of the server up to date, and has each part of the page draw it.
import { get, useToken } from "./api.js";
import { byId } from "./dom.js";
import { drawGraph } from "./graph.js";
import { drawHotKeys, drawMembers, drawRuns, drawTiles } from "./overview.js";
import { drawProgress, drawRunMachines } from "./progress.js";
import { drawQuarantine } from "./quarantine.js";
import { drawTables } from "./tables.js";

const POLL_MS = 1000;
const WORKERS_POLL_MS = 10_000;
const VERSIONS = 48;

const model = { status: null, activity: null, versions: [], explanation: null, workers: [], chosen: null };
const awaited = new Set();
const view = () => (location.hash === "#tables" ? "tables" : "overview");

function choose(version) {
  model.chosen = version === model.chosen ? null : version;
  drawRuns(model, choose);
  drawRunMachines(model);
  drawGraph(model);
}

function showView() {
  for (const part of document.querySelectorAll("[data-view]")) {
    part.hidden = part.dataset.view !== view() || !model.status;
  }
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${view()}` ? "page" : null;
  }
  if (model.status && view() === "tables") drawTables(model.versions);
  else drawGraph(model);
}

function showState(tone, text, problem = "") {
  Object.assign(byId("state"), { className: `pill ${tone}`, textContent: text });
  Object.assign(byId("problem"), { textContent: problem, hidden: !problem });
}

/** These come from the leader, and the rest of the page does not wait for one. */
async function askLeader(path, use) {
  if (awaited.has(path)) return;
  awaited.add(path);
  const answer = await get(path).catch(() => null);
  awaited.delete(path);
  if (answer) use(answer);
}

function refreshExplanation() {
  askLeader("explanation", (explanation) => {
    model.explanation = explanation;
    drawGraph(model);
    drawHotKeys(model);
  });
}

async function refreshWorkers() {
  await askLeader("workers", ({ workers }) => (model.workers = workers));
  setTimeout(refreshWorkers, WORKERS_POLL_MS);
}

async function refresh() {
  const [status, activity] = await Promise.all([get("status"), get("activity")]);
  const isNew = status.version !== model.status?.version;
  if (isNew) model.versions = (await get("versions", { limit: VERSIONS })).versions;
  if (status.version !== model.explanation?.version) refreshExplanation();
  const stageMoved = activity.running?.stage !== model.activity?.running?.stage;
  if (!model.status) refreshWorkers();
  Object.assign(model, { status, activity });

  const failure = status.last_failure;
  if (failure) showState("bad", "Failing", `The last run failed: ${failure.message}`);
  else if (status.deployment?.state === "failed")
    showState("bad", "Deployment failed", `The old job stays live. ${status.deployment.failure.message}`);
  else if (activity.running) showState("live", "Running");
  else if (activity.building) showState("live", "Building");
  else if (activity.verifying.length) showState("live", "Verifying");
  else showState("good", "Healthy");
  byId("job").textContent = model.versions[0]?.job.split(" ")[0].split(".").pop() ?? "";
  drawTiles(model);
  drawMembers(model);
  drawProgress(model);
  if (isNew) {
    drawRuns(model, choose);
    drawRunMachines(model);
    drawQuarantine(model);
    showView();
  } else if (stageMoved) drawGraph(model);
}

async function poll() {
  try {
    if (!document.hidden || !model.status) await refresh();
  } catch (error) {
    byId("login").hidden = error.status !== 401;
    if (error.status === 401) return showState("", "Locked");
    showState("bad", "Unreachable", `What you see may be old: ${error.message}`);
  }
  setTimeout(poll, POLL_MS);
}

byId("login").onsubmit = (event) => {
  event.preventDefault();
  useToken(byId("token").value.trim());
  byId("login").hidden = true;
  poll();
};
addEventListener("hashchange", showView);
addEventListener("resize", () => drawGraph(model));
poll();
