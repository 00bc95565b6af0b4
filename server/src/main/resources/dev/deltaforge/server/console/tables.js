// The table browser. It shows what the address names, and stays in that version while newer ones are published.
import { address, addressOf } from "./address.js";
import { get, getChanges, getLog, getRows } from "./api.js";
import { byId, empty, h, link, named, redraw } from "./dom.js";
import { clock, count, plural } from "./format.js";
import { changeTable, hasRemovalsFirst, pairChanges, rowTable } from "./rows.js";

const PAGE_ROWS = 50;
const MOST_CHANGES = 400;
const MOST_BATCHES = 5;

let versions = [];
/** The version on show, and the parameters of its address. */
let shown = null;
let place = null;
let loads = 0;

const addressWith = (changes) => addressOf("tables", { ...place, ...changes });

export function drawTables(kept) {
  versions = kept;
  if (versions.length > 0) return load(locate);
  byId("query").hidden = true;
  byId("rows").replaceChildren(empty("Tables appear with the first run."));
}

export function drawVersionChoices(kept) {
  versions = kept;
  if (!shown) return;
  const choices = versions.some(({ version }) => version === shown.version) ? versions : [...versions, shown];
  const others = new Set(choices.map(({ version }) => version).filter((version) => version < shown.version));
  if (place.since !== null) others.add(Number(place.since));
  byId("version").replaceChildren(...choices.map((it) => new Option(`${it.version} · ${clock(it.published)}`, it.version)));
  byId("version").value = shown.version;
  byId("since").replaceChildren(
    new Option("Rows", ""),
    ...[...others].map((version) => new Option(`Changes since version ${version}`, version)),
  );
  byId("since").value = place.since ?? "";
}

/** Shows what `read` returns, unless another load has begun since. */
async function load(read) {
  const turn = ++loads;
  const { content, caption = "", more } = await read(() => turn === loads).catch((error) => {
    const newest = link(addressOf("tables", { table: address().query.get("table") }), "a", "Show the newest version.");
    return { content: h("p.problem", error.message, " ", newest) };
  });
  if (turn !== loads) return;
  const hadFocus = byId("rows").contains(document.activeElement) || (document.activeElement === byId("more") && !more);
  byId("rows").replaceChildren(content);
  if (hadFocus) byId("rows").focus({ preventScroll: true });
  byId("rows-caption").textContent = caption;
  Object.assign(byId("more"), { hidden: !more, onclick: () => load(more) });
}

async function locate(isWanted) {
  const { query } = address();
  const number = Number(query.get("version") ?? versions[0].version);
  const version = versions.find((each) => each.version === number) ?? (await get(`versions/${number}`));
  if (!isWanted() || address().view !== "tables") return {};
  shown = version;
  const table = query.get("table") ?? shown.tables[0]?.name;
  place = { table, version: number, since: query.get("since") || null, key: query.getAll("key") };
  // An address that is copied from here then shows these very rows.
  history.replaceState(null, "", addressWith({}));

  const layout = shown.tables.find(({ name }) => name === table);
  drawVersionChoices(versions);
  redraw("table-list", ...shown.tables.map(tableCard));
  byId("query").hidden = false;
  byId("keys").hidden = byId("find").hidden = place.since !== null || !layout?.key_fields;
  if (!layout) return { content: empty(`Version ${count(number)} has no table '${table}'.`) };
  drawKeyFields(layout);
  return place.since === null ? page(layout, [], "") : difference(layout);
}

function tableCard({ name, rows }) {
  const card = link(addressWith({ table: name, key: [] }), "a.card", h("b", name), h("span.quiet", plural(rows, "row")));
  card.ariaCurrent = name === place.table ? "true" : null;
  return named(card, name);
}

function drawKeyFields({ fields, key_fields }) {
  redraw("keys", ...fields.slice(0, key_fields).map((field) => h("label", field, h("input"))));
  byId("keys").querySelectorAll("input").forEach((input, i) => (input.value = place.key[i] ?? ""));
}

async function page(layout, rowsSoFar, after) {
  const query = Object.entries({ version: place.version, limit: PAGE_ROWS, after });
  const answer = await getRows(layout.name, [...place.key.map((value) => ["key", value]), ...query]);
  const rows = [...rowsSoFar, ...answer.rows];
  const content = rows.length ? rowTable(rows, layout, (key) => addressWith({ key })) : empty("No rows.");
  return {
    content: place.key.length ? h("div", content, rowHistory(layout)) : content,
    caption: plural(rows.length, "row"),
    more: answer.next && (() => page(layout, rows, answer.next)),
  };
}

/** Is read only once it is opened, since it costs a lookup for each kept version. */
function rowHistory(layout) {
  const fold = h("details.history", h("summary", "History of these rows"));
  const query = [...place.key.map((value) => ["key", value]), ["before", place.version + 1]];
  const read = async () => {
    const { entries, since, more } = await getLog(layout.name, query);
    const ending = more ? `Earlier changes are in version ${since.text}.` : `The changes up to version ${since.text} are no longer kept.`;
    return [...entries.flatMap((entry) => historyEntry(entry, layout)), since.text !== "0" && h("p.quiet", ending)];
  };
  const show = async () => fold.append(h("div", await read().catch((error) => h("p.problem", error.message))));
  fold.addEventListener("toggle", show, { once: true });
  return fold;
}

function historyEntry({ version, published, batch_count, batches, job, changes, more_changes }, layout) {
  const named = batches.slice(0, MOST_BATCHES).map(({ id, files }) => (files ? `${id} (${files.names.slice(0, 3).join(", ")})` : id));
  const others = Number(batch_count.text) - named.length;
  const causes = [job && "a new deployment", ...named, others > 0 && `${count(others)} more`].filter(Boolean);
  const title = link(addressWith({ version: version.text }), "a", `Version ${version.text}`);
  return [
    h("p", title, ` · ${clock(published)} `, h("span.quiet", causes.join(", "))),
    changeTable(pairChanges(changes, layout, !more_changes), layout, (key) => addressWith({ key, version: version.text })),
    more_changes && h("p.quiet", "More rows changed."),
  ];
}

async function difference(layout) {
  const { changes, more } = await getChanges(layout.name, place.since, place.version, MOST_CHANGES);
  if (changes.length === 0) return { content: empty("Nothing changed.") };
  const entries = pairChanges(changes, layout, !more);
  const addressOfKey = (key, isGone) => addressWith({ key, since: null, version: isGone ? place.since : place.version });
  const counts = Object.entries({ changed: "changed", came: "added", went: "removed" })
    .map(([kind, word]) => `${count(entries.filter((entry) => entry.kind === kind).length)} ${word}`)
    .join(", ");
  const mayLackPartners = layout.key_fields > 0 && hasRemovalsFirst(changes);
  const summary = mayLackPartners ? "those marked − may have a replacement further on" : counts;
  const caption = more ? `The first ${plural(entries.length, "row")}: ${summary}` : counts;
  return { content: changeTable(entries, layout, addressOfKey), caption };
}

byId("version").onchange = ({ target }) => (location.hash = addressWith({ version: target.value, since: null }));
byId("since").onchange = ({ target }) => (location.hash = addressWith({ since: target.value || null, key: [] }));
byId("query").onsubmit = (event) => {
  event.preventDefault();
  // A field drops line breaks, and cannot tell an empty key from none, so one that was not edited keeps its key.
  const isKept = (input, i) => input.value === place.key[i]?.replace(/[\r\n]/g, "");
  const inputs = [...byId("keys").querySelectorAll("input")];
  const key = inputs.map((input, i) => (isKept(input, i) ? place.key[i] : input.value));
  location.hash = addressWith({ key: key.slice(0, inputs.findLastIndex((input, i) => input.value || isKept(input, i)) + 1) });
};
