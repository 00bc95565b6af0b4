const TOKEN = "deltaforge-token";

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;

export const useToken = (token) => sessionStorage.setItem(TOKEN, token);

/** A JSON number exactly as it was written: JavaScript's own would round 64-bit integers. */
export class Digits {
  constructor(text) {
    this.text = text;
  }
}

/** Writes a value of a row as JSON again, with every digit. */
export function jsonOf(value) {
  if (value instanceof Digits) return value.text;
  if (Array.isArray(value)) return `[${value.map(jsonOf)}]`;
  if (value === null || typeof value !== "object") return JSON.stringify(value);
  return `{${Object.entries(value).map(([name, field]) => `${JSON.stringify(name)}:${jsonOf(field)}`)}}`;
}

/** Writes a field of a key as the parameter `key` takes it. In an optional one, the bare word null means "absent". */
export function keyText(value, isOptional) {
  if (typeof value !== "string") return jsonOf(value);
  return isOptional && /^("*)null\1$/.test(value) ? `"${value}"` : value;
}

/** An older browser gives no source. A number that it may have rounded must not pass for a neighbour's key. */
function keepDigits(key, value, context) {
  if (typeof value !== "number") return value;
  return new Digits(context?.source ?? `${Math.abs(value) > Number.MAX_SAFE_INTEGER ? "≈" : ""}${value}`);
}

async function request(path, query = [], method = "GET", more = {}) {
  const token = sessionStorage.getItem(TOKEN);
  const headers = token ? { ...more, Authorization: `Bearer ${token}` } : more;
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, { method, headers });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ detail: response.statusText }));
    throw Object.assign(new Error(problem.detail), { status: response.status, code: problem.code });
  }
  return response;
}

export const get = async (path, query) => (await request(path, query)).json();

/** The token travels in a header and never in a cookie, so another site's page cannot use it. */
export const send = async (method, path, query, headers) => (await request(path, query, method, headers)).json();

export async function getRows(table, query) {
  const response = await request(`tables/${encodeURIComponent(table)}/rows`, query);
  return JSON.parse(await response.text(), keepDigits);
}

export async function getLog(table, query) {
  return JSON.parse(await (await request(`tables/${encodeURIComponent(table)}/log`, query)).text(), keepDigits);
}

export async function getQuarantined(limit) {
  return JSON.parse(await (await request("quarantined", { limit })).text(), keepDigits);
}

/** Returns the first changes, and leaves the rest of the stream unread. */
export async function getChanges(table, from, to, most) {
  const since = Number(from) === 0 ? { from } : { from, from_id: (await get(`versions/${encodeURIComponent(from)}`)).id };
  const response = await request(`tables/${encodeURIComponent(table)}/changes`, { ...since, to });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const lines = [""];
  while (lines.length <= most + 1) {
    const { value, done } = await reader.read();
    if (done) break;
    lines.push(...(lines.pop() + value).split("\n"));
  }
  await reader.cancel();
  lines.pop();
  const changes = lines.slice(0, most).map((line) => JSON.parse(line, keepDigits));
  return { changes, more: lines.length > most };
}
