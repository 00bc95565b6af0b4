// What the job's checks hold, and the button that approves exactly that.
import { approve, mayAdminister } from "./actions.js";
import { byId, h } from "./dom.js";
import { count } from "./format.js";

let shown = "";

export function drawHolds({ status: { holds = [] }, activity: { role } }) {
  byId("holds").hidden = holds.length === 0;
  if (shown === JSON.stringify(holds)) return;
  shown = JSON.stringify(holds);
  byId("holds").replaceChildren(...holds.flatMap((hold) => describe(hold, role)));
}

function describe(hold, role) {
  const what = hold.deployment
    ? `deployment ${hold.deployment}`
    : `the batches up to input version ${count(hold.input_version)}`;
  const findings = hold.checks.flatMap(({ message, examples }) => [
    h("p", message),
    ...examples.map((row) => h("p", h("code", row))),
  ]);
  if (hold.approved) return [h("h2", `Approved: ${what}`), ...findings];
  const button = Object.assign(h("button", "Approve"), {
    hidden: !mayAdminister(role),
    onclick: () => approve(hold.id),
  });
  return [h("h2", `A check holds ${what}`), ...findings, button];
}
