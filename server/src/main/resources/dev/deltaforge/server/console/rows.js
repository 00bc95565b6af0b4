// Draws the rows of a table, and the difference between two of its versions.
import { Digits, jsonOf, keyText } from "./api.js";
import { h, link, table, titled } from "./dom.js";
import { plural } from "./format.js";

const MOST_CHARACTERS = 400;
const CHARACTERS_BEFORE_A_CHANGE = 40;
const MOST_UNFOLDED_ITEMS = 4;
const SIGNS = { came: ["+", "Added"], went: ["−", "Removed"], changed: ["~", "Changed"] };

/** `addressOfKey` gives the address of the rows under a key's leading fields. */
export function rowTable(rows, layout, addressOfKey) {
  return table(headings(layout.fields, rows), rows.map((row) => cells(row, layout.fields, layout, addressOfKey)));
}

/**
 * Turns the lines of a difference, in which those of one key are together, into entries. If a key lost one row and
 * gained one, that is a single entry. If the lines are not `complete`, the last key may have more.
 * Without a key, nothing says that two rows are the same one, unless the table has no other.
 */
export function pairChanges(changes, { fields, key_fields, rows }, complete) {
  const mayPair = key_fields > 0 || rows === 1;
  const keyOf = ({ row }) => jsonOf([Object.keys(row), fields.slice(0, key_fields).map((field) => row[field] ?? null)]);
  const groups = [...Map.groupBy(changes, keyOf).values()];
  if (!complete && groups.length > 1) groups.pop();
  return groups.flatMap((group) =>
    mayPair && group.length === 2 && group[0].op === "-" && group[1].op === "+"
      ? [{ kind: "changed", before: group[0].row, row: group[1].row }]
      : group.map(({ op, row }) => ({ kind: op === "+" ? "came" : "went", row })),
  );
}

/** If a key has a decimal, all removals come before any addition, so the first lines may lack their partners. */
export function hasRemovalsFirst(changes) {
  return changes[0].op === "-" && changes.every(({ op }, i) => op === "+" || changes[i - 1]?.op !== "+");
}

export function changeTable(entries, layout, addressOfKey) {
  // A changed job may have given the table other fields.
  const rows = entries.map(({ row }) => row);
  const fields = [...new Set([...layout.fields, ...rows.flatMap(Object.keys)])];
  const lines = entries.map(({ kind, before, row }) => [
    titled(h("span", SIGNS[kind][0]), SIGNS[kind][1]),
    ...cells(row, fields, layout, (key) => addressOfKey(key, kind === "went")).map((same, i) =>
      before && jsonOf(before[fields[i]]) !== jsonOf(row[fields[i]]) ? changedCell(before[fields[i]], row[fields[i]]) : same,
    ),
  ]);
  const content = table(["±", ...headings(fields, rows)], lines);
  entries.forEach(({ kind }, i) => (content.tBodies[0].rows[i].className = kind));
  return content;
}

const headings = (fields, rows) => fields.map((field) => (rows[0][field] instanceof Digits ? `>${field}` : field));

function cells(row, fields, { key_fields, optional_keys = [] }, addressOfKey) {
  return fields.map((field, i) => {
    const leading = fields.slice(0, i + 1).map((each) => row[each]);
    if (row[field] === undefined) return "";
    if (i >= key_fields || Array.isArray(row[field]) || leading.includes(undefined)) return cell(row[field]);
    return link(addressOfKey(leading.map((value, j) => keyText(value, optional_keys.includes(fields[j])))), "a", cell(row[field]));
  });
}

function changedCell(before, after) {
  const [had, has] = [itemsOf(before), itemsOf(after)];
  if (had && has) {
    const [went, came] = [without(had, has), without(has, had)];
    if (went.length + came.length > 0) {
      const kept = has.length - came.length;
      const items = h(
        "span.items",
        went.map((item) => h("del", cell(item))),
        came.map((item) => h("ins", cell(item))),
        kept > 0 && h("span.quiet", `${plural(kept, "item")} unchanged`),
      );
      const isLong = went.length + came.length > MOST_UNFOLDED_ITEMS;
      return isLong ? h("details", h("summary", `${went.length} went, ${came.length} came`), items) : items;
    }
  }
  const [old, now] = typeof before === "string" && typeof after === "string" ? fromChange(before, after) : [before, after];
  return h("span", h("del", cell(old)), " → ", h("ins", cell(now)));
}

/** Returns the items of a list, or the entries of a map or a record, or null for a single value. */
function itemsOf(value) {
  if (value === null || typeof value !== "object" || value instanceof Digits) return null;
  return Array.isArray(value) ? value : Object.entries(value).map(([name, field]) => ({ [name]: field }));
}

/** Returns the items of one list that the other lacks, counting repeats. */
function without(items, others) {
  const left = Map.groupBy(others, jsonOf);
  return items.filter((item) => left.get(jsonOf(item))?.pop() === undefined);
}

/** Drops the common start of two long texts, or else both would be cut off before they differ. */
function fromChange(before, after) {
  let same = 0;
  while (same < before.length && before[same] === after[same]) same++;
  if (same < MOST_CHARACTERS / 2) return [before, after];
  return [before, after].map((text) => `…${text.slice(same - CHARACTERS_BEFORE_A_CHANGE)}`);
}

function cell(value) {
  if (value instanceof Digits) return value.text;
  if (Array.isArray(value)) {
    return h("details", h("summary", plural(value.length, "item")), h("ol", value.map((item) => h("li", cell(item)))));
  }
  if (value && typeof value === "object") {
    return h("span", Object.entries(value).flatMap(([name, field]) => [h("i", cell(name)), cell(field), " "]));
  }
  const text = String(value ?? "null");
  // bdi keeps a right-to-left override from reordering its neighbours.
  return h("bdi", text.length > MOST_CHARACTERS ? `${text.slice(0, MOST_CHARACTERS)}…` : text);
}
