// The pipeline: the job as its author wrote it or, on request, the engine's operators in their stages.
import { address, addressOf } from "./address.js";
import { byId, h, keepingFocus, link, meter, named, redraw, table, titled } from "./dom.js";
import { compact, count, duration, plural } from "./format.js";
import { wasCancelled } from "./runs.js";

const SVG = "http://www.w3.org/2000/svg";
/** The least room for a column and its gap, in pixels. A graph that needs more wraps, as text does. */
const NARROWEST_COLUMN = 120;
/** The room on each side of a wrapped graph, in which its lines turn. */
const MARGIN = 40;
/** With room for fewer columns than this, a graph that does not fit runs downwards. */
const FEWEST_COLUMNS = 4;

export function drawGraph(model) {
  const { explanation, chosen } = model;
  const graph = byId("graph");
  if (!explanation || graph.clientWidth === 0) return;
  const ofEngine = address().query.get("steps") === "engine" || !explanation.job;
  const stages = chosen.version?.run.stages ?? [];
  const reports = new Map(stages.flatMap((stage) => stage.steps.map((step) => [step.name, { ...step, stage }])));
  const steps = ofEngine ? setApart(operators(model, reports)) : declarations(model, reports);

  const { places, paths } = layOut(steps);
  const columns = arrange(places);
  const fits = columns.length * NARROWEST_COLUMN <= graph.clientWidth;
  const most = fits ? columns.length : Math.floor((graph.clientWidth - 2 * MARGIN) / NARROWEST_COLUMN);
  const downwards = !fits && most < FEWEST_COLUMNS;
  const inRow = Math.ceil(columns.length / Math.ceil(columns.length / most));
  const mostCpu = Math.max(...steps.map(({ cpu }) => cpu));
  for (const place of places) {
    const feeders = downwards && steps.filter(({ sends_to }) => sends_to.includes(place.step?.name));
    place.element = place.step ? box(place.step, model, feeders || [], mostCpu) : h("i");
  }
  const drawn = columns.map((column) =>
    h(
      ofEngine && model.activity.running?.stage === Math.floor(column[0].stage) ? "div.stage.live" : "div.stage",
      ofEngine && stageHeading(column, reports, stages),
      h("div.steps", column.map(({ element }) => element)),
    ),
  );
  graph.className = [ofEngine ? "engine" : "job", downwards ? "downwards" : fits ? "across" : "across wrapped"].join(" ");
  graph.style.setProperty("--columns", inRow);
  keepingFocus(graph, () => graph.replaceChildren(...drawn));
  if (!downwards) {
    const picture = document.createElementNS(SVG, "svg");
    for (let last = inRow - 1; last < columns.length - 1; last += inRow) {
      addTurns(columns[last], columns[last + 1], drawn[last]);
    }
    const curves = paths.map(curve);
    // Where lines share a lane, one that carried changes lies on top.
    picture.append(...curves.sort((a, b) => b.classList.contains("idle") - a.classList.contains("idle")));
    graph.prepend(picture);
  }
  byId("graph-caption").textContent = caption(chosen, ofEngine);
  byId("engine-steps").checked = ofEngine;
  byId("rules").hidden = !ofEngine;
  if (ofEngine) drawRules(explanation.rules ?? []);
}

function caption({ version, failure, title, missing }, ofEngine) {
  if (missing) return "The run that this link names is no longer listed";
  const counts = ofEngine ? "Rows in and out of each step" : "The changes that reached each step";
  if (version) return `${counts}, for version ${count(version.version)}`;
  if (!failure) return "";
  if (wasCancelled(failure)) return `Nothing was published: ${title} was cancelled`;
  return `Nothing was published: ${title} failed${failure.step ? ` in '${failure.step}'` : ""}`;
}

const inAndOut = (rowsIn, rowsOut) => `${rowsIn ? compact(rowsIn) : ""} → ${compact(rowsOut)}`;

function operators({ explanation }, reports) {
  return explanation.steps.map((step) => {
    const { rows_in = 0, rows_out = 0, cpu_s = 0 } = reports.get(step.name) ?? {};
    const isTable = explanation.job?.some(({ kind, operators }) => kind === "table" && operators.includes(step.name));
    const idle = !rows_in && !rows_out;
    return {
      ...step,
      label: step.name,
      tone: isTable ? "output" : "",
      operators: [step],
      cpu: cpu_s,
      idle,
      text: idle ? "" : step.sends_to.length ? inAndOut(rows_in, rows_out) : compact(rows_in),
    };
  });
}

/** Puts each declaration in the column after the last of those that feed it. */
function declarations({ explanation: { job, steps }, chosen }, reports) {
  const depths = [];
  return job.map(({ name, kind, from, operators }, position) => {
    depths.push(Math.max(-1, ...from.map((feeder) => depths[feeder])) + 1);
    const own = steps.filter((step) => operators.includes(step.name));
    // An input's last operator gets the records that really changed. A step's operators pass rows to each other.
    const counted = kind === "input" ? own.slice(-1) : own;
    const changes = Math.max(0, ...counted.map((step) => reports.get(step.name)?.rows_in ?? 0));
    const idle = kind !== "table" && changes === 0;
    const published = kind === "table" && chosen.version?.tables.find((each) => each.name === name);
    const traffic = kind === "table" || idle ? "" : `${compact(changes)} ${changes === 1 ? "change" : "changes"}`;
    return {
      name: position,
      label: name,
      stage: depths[position],
      sends_to: job.flatMap((other, i) => (other.from.includes(position) ? [i] : [])),
      tone: { input: "input", table: "output" }[kind] ?? "",
      operators: own,
      cpu: own.reduce((sum, step) => sum + (reports.get(step.name)?.cpu_s ?? 0), 0),
      idle,
      text: [kind !== "step" && kind, published && plural(published.rows, "row"), traffic].filter(Boolean).join(" · "),
      href: kind === "table" && addressOf("tables", { table: name, version: chosen.version?.version }),
    };
  });
}

function box({ label, tone, operators, idle, text, href, cpu }, { chosen, activity }, feeders, mostCpu) {
  const failed = operators.some(({ name }) => name === chosen.failure?.step);
  const live = operators.some(({ stage }) => stage === activity.running?.stage);
  const classes = ["step", tone, idle && chosen.version && "idle", failed && "failed", live && "live"].filter(Boolean);
  const content = [
    h("b", label),
    text && h("span", text),
    cpu >= 0.0005 && h("span.cost", `${duration(cpu)} CPU`, meter(cpu / mostCpu)),
    feeders.length > 0 && h("span", `from ${feeders.map((feeder) => feeder.label).join(", ")}`),
    failed && h("strong", "✕ Failed here"),
  ];
  const selector = classes.join(".");
  const element = href ? named(link(href, `a.${selector}`, content), label) : h(`div.${selector}`, content);
  const notes = operators.map(
    (it) => `${it.name} (${it.kind})\nCost of a change: ${it.cost_of_change}\nSaved: ${count(it.saved_bytes)} bytes`,
  );
  return titled(element, notes.join("\n\n"));
}

function stageHeading(column, reports, stages) {
  const number = column[0].stage;
  const isWhole = Number.isInteger(number);
  const stage = isWhole && column.map(({ step }) => reports.get(step?.name)?.stage).find(Boolean);
  const time = h("p", h("span.quiet", isWhole ? `Stage ${number + 1}` : "then"), stage ? duration(stage.wall_s) : "");
  return h("div", time, meter(stage?.wall_s / Math.max(...stages.map((each) => each.wall_s))));
}

function drawRules(rules) {
  const rows = rules.map(({ step, name, applied, reason }) => [
    h("b", step),
    h(applied ? "span.tag.good" : "span.tag", applied ? name : `no ${name}`),
    reason,
  ]);
  redraw("rule-list", table(["Step", "Rule", "Why"], rows));
}

byId("engine-steps").onchange = ({ target }) => {
  location.hash = addressOf("overview", { ...Object.fromEntries(address().query), steps: target.checked ? "engine" : null });
};

/** Moves a step that is fed within its own stage half a stage on, into a column of its own. */
function setApart(steps) {
  const isFedWithin = ({ name, stage }) => steps.some((from) => from.stage === stage && from.sends_to.includes(name));
  return steps.map((step) => (isFedWithin(step) ? { ...step, stage: step.stage + 0.5 } : step));
}

/** Gives each step a place, and a lane between the boxes of every stage that its rows skip. */
function layOut(steps) {
  const stages = [...new Set(steps.map(({ stage }) => stage))].sort((a, b) => a - b);
  const ofStep = new Map(steps.map((step) => [step.name, { step, stage: step.stage, feeders: [] }]));
  const paths = steps.flatMap((step) => {
    const lane = stages.filter((stage) => stage > step.stage).map((stage) => ({ stage, feeders: [] }));
    const readers = step.sends_to.map((name) => ofStep.get(name));
    return readers.map((to) => [ofStep.get(step.name), ...lane.filter(({ stage }) => stage < to.stage), to]);
  });
  paths.forEach((path) => path.slice(1).forEach((place, i) => place.feeders.push(path[i])));
  return { places: [...new Set([...ofStep.values(), ...paths.flat()])], paths };
}

/** Groups places by stage, each as level as may be with those that feed it, to spare crossings. */
function arrange(places) {
  const level = ({ feeders }) => feeders.reduce((sum, { row = 0 }) => sum + row, 0) / (feeders.length || 1);
  const byStage = Map.groupBy(places.toSorted((a, b) => a.stage - b.stage), ({ stage }) => stage);
  return [...byStage.values()].map((column) => {
    column.sort((a, b) => level(a) - level(b)).forEach((place, i) => (place.row = i - (column.length - 1) / 2));
    return column;
  });
}

/** Nests the lines that leave a row's last column, so that none crosses another on its way to the next row. */
function addTurns(column, next, { offsetTop, offsetHeight }) {
  const leaving = column.filter((place) => next.some(({ feeders }) => feeders.includes(place)));
  const gap = Math.min(6, 24 / leaving.length);
  leaving.forEach((place, i) => {
    const outer = 12 + (leaving.length - 1 - i) * gap;
    place.turn = { right: outer, level: offsetTop + offsetHeight + outer, left: 14 + i * gap };
  });
}

function curve(places) {
  const elements = places.map(({ element }) => element);
  const right = (element) => element.offsetLeft + element.offsetWidth;
  const middle = (element) => element.offsetTop + element.offsetHeight / 2;
  const hops = elements.slice(1).map((to, i) => {
    const from = elements[i];
    const { turn } = places[i];
    if (turn) {
      return `H${right(from) + turn.right - 6} q6 0 6 6 V${turn.level - 6} q0 6 -6 6
        H${to.offsetLeft - turn.left + 6} q-6 0 -6 6 V${middle(to) - 6} q0 6 6 6 H${to.offsetLeft}`;
    }
    const bend = (right(from) + to.offsetLeft) / 2;
    return `H${right(from)} C${bend} ${middle(from)} ${bend} ${middle(to)} ${to.offsetLeft} ${middle(to)}`;
  });
  const path = document.createElementNS(SVG, "path");
  path.setAttribute("d", `M${right(elements[0])} ${middle(elements[0])} ${hops.join(" ")}`);
  for (const end of [elements[0], elements.at(-1)]) {
    if (end.classList.contains("idle")) path.classList.add("idle");
    end.addEventListener("pointerenter", () => path.parentNode.appendChild(path).classList.add("near"));
    end.addEventListener("pointerleave", () => path.classList.remove("near"));
  }
  return path;
}
