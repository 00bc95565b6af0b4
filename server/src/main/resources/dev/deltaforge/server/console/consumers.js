// Lists the sources, the sinks and the other named consumers, with how far each lags.
import { byId, h, redraw, table } from "./dom.js";
import { count, duration, plural } from "./format.js";

export function drawConsumers({ status: { consumers = [], connectors = [] } }) {
  byId("consumers").hidden = consumers.length + connectors.length === 0;
  const rows = consumers.map((consumer) => {
    const sink = connectors.find(({ position }) => position?.name === consumer.name);
    const target = h("bdi", sink?.spec.url ?? "A reader of changes");
    return [consumer.name, target, h("bdi", stateOf(consumer, sink)), count(consumer.version), lagOf(consumer)];
  });
  for (const { spec, paused, failure, source } of connectors.filter((it) => it.spec.kind === "source")) {
    const state = failure ? `Failing: ${failure.message}` : `A source, at ${JSON.stringify(source?.position ?? {})}`;
    rows.push([spec.name, h("bdi", spec.url), h("bdi", paused ? "Paused until it is synced" : state), "", ""]);
  }
  redraw("consumer-list", table(["Name", "Target", "State", ">Version", ">Lag"], rows));
}

function stateOf({ expired, lag_versions }, sink) {
  if (sink?.paused) return "Paused until it is synced, since this store is a copy or has moved";
  if (sink?.failure) return `Failing: ${sink.failure.message}`;
  if (expired) return "Its version is gone, so it must load all rows again";
  return lag_versions ? "Behind" : "Up to date";
}

const lagOf = ({ lag_versions, lag_s }) => plural(lag_versions, "version") + (lag_s ? `, ${duration(lag_s)}` : "");
