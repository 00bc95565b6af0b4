const TOKEN = "deltaforge-token";

export const useToken = (token) => sessionStorage.setItem(TOKEN, token);

/** A JSON number exactly as it was written: JavaScript's own would round 64-bit integers. */
export class Digits {
  constructor(text) {
    this.text = text;
  }
}

const keepDigits = (key, value, context) =>
  typeof value === "number" ? new Digits(context?.source ?? String(value)) : value;

async function request(path, query = []) {
  const token = sessionStorage.getItem(TOKEN);
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, { headers });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ detail: response.statusText }));
    throw Object.assign(new Error(problem.detail), { status: response.status });
  }
  return response;
}

export const get = async (path, query) => (await request(path, query)).json();

export async function getRows(table, query) {
  const response = await request(`tables/${encodeURIComponent(table)}/rows`, query);
  return JSON.parse(await response.text(), keepDigits);
}

export async function getQuarantined(limit) {
  return JSON.parse(await (await request("quarantined", { limit })).text(), keepDigits);
}

/** Returns the first changes, and leaves the rest of the stream unread. */
export async function getChanges(table, from, to, most) {
  const response = await request(`tables/${encodeURIComponent(table)}/changes`, { from, to });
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
