// Lists the input records that the newest version has in quarantine.
import { mayAdminister, release } from "./actions.js";
import { getQuarantined, keyText } from "./api.js";
import { byId, h, table, titled } from "./dom.js";
import { count, plural } from "./format.js";

const LISTED = 100;

export async function drawQuarantine({ versions: [head], activity }) {
  const total = head?.run.quarantined_records ?? 0;
  byId("quarantine").hidden = total === 0;
  if (total === 0) return;
  const caption = `${plural(total, "record")} in quarantine`;
  byId("quarantine-caption").textContent = total > LISTED ? `${caption}; the first ${count(LISTED)} are listed` : caption;
  const list = await getQuarantined(LISTED).then(
    ({ records }) => recordTable(records, mayAdminister(activity.role)),
    (error) => h("p.empty", error.message),
  );
  byId("quarantined").replaceChildren(list);
}

const recordTable = (records, mayRelease) =>
  table(
    ["Input", "Key", "Since", "Reason", ...(mayRelease ? [">Action"] : [])],
    records.map(({ input, key, optional_keys = [], fingerprint, since, reason }) => {
      const fields = Object.entries(key).map(([name, value]) => keyText(value, optional_keys.includes(name)));
      return [
        input,
        h("code", h("bdi", fields.join(", "))),
        titled(h("span.quiet", new Date(since).toLocaleString("en-GB")), since),
        h("bdi", reason),
        ...(mayRelease ? [releaseButton(input, fields, fingerprint)] : []),
      ];
    }),
  );

function releaseButton(input, key, fingerprint) {
  const button = h("button", "Release");
  button.ariaLabel = `Release ${key.join(", ")}`;
  button.onclick = async () => {
    if (button.ariaDisabled) return;
    button.ariaDisabled = "true";
    if (await release(input, key, fingerprint)) button.textContent = "Released";
    else button.ariaDisabled = null;
  };
  return button;
}
