// The table browser. It stays in the version on show while newer ones are published.
import { Digits, getChanges, getRows } from "./api.js";
import { byId, empty, h, table } from "./dom.js";
import { clock, count, plural } from "./format.js";

const PAGE_ROWS = 50;
const MOST_CHANGES = 200;
const MOST_CHARACTERS = 400;

let versions = [];
let shown = null;
let chosenTable = null;
let loads = 0;

const describedTable = () => shown.tables.find(({ name }) => name === chosenTable) ?? shown.tables[0];

export function drawTables(kept) {
  versions = shown && !kept.some(({ version }) => version === shown.version) ? [...kept, shown] : kept;
  byId("query").hidden = versions.length === 0;
  if (versions.length === 0) return byId("rows").replaceChildren(empty("Tables appear with the first run."));
  const options = versions.map((each) => new Option(`${each.version} · ${clock(each.published)}`, each.version));
  byId("version").replaceChildren(...options);
  if (!shown) showVersion(versions[0]);
  byId("version").value = shown.version;
}

function showVersion(version) {
  shown = version;
  const earlier = versions.filter((other) => other.version < version.version);
  byId("since").replaceChildren(
    new Option("Rows", ""),
    ...earlier.map((other) => new Option(`Changes since version ${other.version}`, other.version)),
  );
  showTable(describedTable().name);
}

function showTable(name) {
  if (name !== chosenTable) {
    chosenTable = name;
    const { fields, key_fields } = describedTable();
    const inputs = fields.slice(0, key_fields).map((field) => h("label", field, h("input")));
    byId("keys").replaceChildren(...inputs);
  }
  const buttons = shown.tables.map((each) =>
    Object.assign(h("button.card", h("b", each.name), h("span.quiet", plural(each.rows, "row"))), {
      ariaPressed: each.name === name,
      onclick: () => showTable(each.name),
    }),
  );
  byId("table-list").replaceChildren(...buttons);
  load();
}

async function load(rowsSoFar = [], after = "") {
  const turn = ++loads;
  const since = byId("since").value;
  byId("keys").hidden = byId("find").hidden = since !== "";
  const { content, caption = "", more } = await (since ? changesSince(since) : page(rowsSoFar, after)).catch(
    (error) => ({ content: h("p.problem", error.message) }),
  );
  if (turn !== loads) return;
  byId("rows").replaceChildren(content);
  byId("rows-caption").textContent = caption;
  Object.assign(byId("more"), { hidden: !more, onclick: more });
}

async function page(rowsSoFar, after) {
  const key = [...byId("keys").querySelectorAll("input")].map((input) => input.value);
  const leading = key.slice(0, key.findLastIndex(Boolean) + 1).map((value) => ["key", value]);
  const query = Object.entries({ version: shown.version, limit: PAGE_ROWS, after });
  const answer = await getRows(chosenTable, [...leading, ...query]);
  const rows = [...rowsSoFar, ...answer.rows];
  return {
    content: rows.length ? grid(rows, describedTable().fields) : empty("No rows."),
    caption: plural(rows.length, "row"),
    more: answer.next && (() => load(rows, answer.next)),
  };
}

async function changesSince(version) {
  const { changes, more } = await getChanges(chosenTable, version, shown.version, MOST_CHANGES);
  if (changes.length === 0) return { content: empty("Nothing changed.") };
  const rows = changes.map(({ op, row }) => ({ "±": op === "+" ? "+" : "−", ...row }));
  const content = grid(rows, ["±", ...describedTable().fields]);
  changes.forEach(({ op }, i) => (content.tBodies[0].rows[i].className = op === "+" ? "came" : "went"));
  return { content, caption: more ? `The first ${count(changes.length)} changes` : plural(changes.length, "change") };
}

function grid(rows, fields) {
  const headings = fields.map((field) => (rows[0][field] instanceof Digits ? `>${field}` : field));
  return table(headings, rows.map((row) => fields.map((field) => cell(row[field]))));
}

function cell(value) {
  if (value instanceof Digits) return value.text;
  if (Array.isArray(value)) {
    return h("details", h("summary", plural(value.length, "item")), h("ol", value.map((item) => h("li", cell(item)))));
  }
  if (value && typeof value === "object") {
    return h("span", Object.entries(value).flatMap(([name, field]) => [h("i", name), cell(field), " "]));
  }
  const text = String(value ?? "null");
  // bdi keeps a right-to-left override from reordering its neighbours.
  return h("bdi", text.length > MOST_CHARACTERS ? `${text.slice(0, MOST_CHARACTERS)}…` : text);
}

byId("version").onchange = () => showVersion(versions[byId("version").selectedIndex]);
byId("since").onchange = () => load();
byId("query").onsubmit = (event) => {
  event.preventDefault();
  load();
};
