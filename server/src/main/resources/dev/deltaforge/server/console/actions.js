// The buttons that change something. Each is shown only to a token that may use it; the server checks too.
import { get, hasToken, send } from "./api.js";
import { byId } from "./dom.js";
import { count } from "./format.js";

const NOTICE_MS = 10_000;

let noticeTimer;
let shownDeployment;

export const mayAdminister = (role) => role === "admin";

export function drawActions({ status, activity: { role, running, verifying } }) {
  shownDeployment = status.deployment?.number;
  byId("run").hidden = role !== "write" && !mayAdminister(role);
  byId("cancel").hidden = !mayAdminister(role) || !(running || verifying.length);
  byId("cancel").textContent = running ? "Cancel run" : "Cancel verification";
  byId("cancel-deployment").hidden = !mayAdminister(role) || !["building", "held"].includes(status.deployment?.state);
  Object.assign(byId("change-token"), { hidden: !hasToken(), textContent: `Token: ${role}` });
}

function notify(tone, text) {
  Object.assign(byId("notice"), { className: tone, textContent: text, hidden: false });
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => (byId("notice").hidden = true), NOTICE_MS);
}

/** Sends a request and tells what came of it. Returns whether it succeeded. */
async function act(method, path, query, describe, headers) {
  try {
    notify("good", describe(await send(method, path, query, await headers?.())));
    return true;
  } catch (error) {
    // The banner is about to say why a run failed.
    if (error.code === "USER_CODE") notify("bad", "The run failed.");
    else if (error.code === "CHECK_FAILED") notify("bad", "A check holds the run.");
    else notify(error.code === "CANCELLED" ? "" : "bad", error.message);
    return false;
  }
}

/** The fingerprint names the revision on show, so a newer one is not released unseen. */
export function release(input, key, fingerprint) {
  const id = `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;
  const query = [...key.map((field) => ["key", field]), ["fingerprint", fingerprint]];
  const path = `inputs/${encodeURIComponent(input)}/releases/${id}`;
  return act("PUT", path, query, () => "The release is accepted. The next run brings the record back.");
}

export const approve = (hold) => act("PUT", `approvals/${hold}`, [], () => "Approved. It will now be published.");

/** A button that is truly disabled would lose the keyboard's focus. */
function bind(id, path, describe, headers) {
  const button = byId(id);
  button.onclick = async () => {
    if (button.ariaDisabled) return;
    button.ariaDisabled = "true";
    await act("POST", path, [], describe, headers);
    button.ariaDisabled = null;
  };
}

bind("run", "runs", ({ mode, version }) =>
  mode === "none" ? "Nothing to do: no batch is pending." : `Published version ${count(version)}.`,
);
bind(
  "cancel",
  "cancellations",
  ({ cancelled }) => {
    if (cancelled.includes("run")) return "Cancelled. The batches stay pending.";
    return cancelled.length ? "Cancelled the verification." : "Nothing was under way.";
  },
  async () => ({ "DeltaForge-Up-To": (await get("cancellations")).last_begun }),
);
bind(
  "cancel-deployment",
  "deployments/cancellations",
  ({ cancelled }) => (cancelled ? "The deployment is cancelled. The old job stays live." : "No deployment was being built."),
  () => ({ "DeltaForge-Up-To": shownDeployment }),
);
