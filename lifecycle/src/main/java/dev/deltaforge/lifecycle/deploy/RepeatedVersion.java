package dev.deltaforge.lifecycle.deploy;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.time.Instant;
import java.util.List;

/** A version that no run makes: it has the job, the input and the tables of the one before. */
public final class RepeatedVersion {
  private RepeatedVersion() {}

  /**
   * Publishes one after {@code head}, or throws {@code LOST_RACE}.
   *
   * @param state that of {@code head}, perhaps with other notes
   */
  public static Version publish(Store store, Version head, State state, String reason) {
    long number = store.numberAfter(head.number());
    ObjectNode report =
        (ObjectNode) WIRE.tree(RunReport.none(number, head.inputVersion(), head.report()));
    report.put("reason", reason);
    SourcePoint.addTo(report, head, List.of());
    var same =
        new Version(
            number,
            head.inputVersion(),
            Instant.now(),
            List.of(),
            head.job(),
            head.tables(),
            report);
    try (Draft draft = store.draft(head)) {
      draft.commit(same, state);
    }
    return same;
  }
}
