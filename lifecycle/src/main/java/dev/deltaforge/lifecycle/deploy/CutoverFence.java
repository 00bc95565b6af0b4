package dev.deltaforge.lifecycle.deploy;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.Version;
import java.time.Instant;
import java.util.List;

/**
 * Orders a cutover and the end of its deployment, although the two are in different logs.
 *
 * <p>Before a process commits the cutover as version N, it claims N in the record of the
 * deployment, which must still be building. Whoever cancels, fails or supersedes a deployment with
 * such a claim first sees to it that version N exists, if need be as a copy of the version before.
 * It then replaces the record only if that is still the one it read. So either the cutover is
 * published and known to be, or it never will be, however long its process sleeps.
 */
final class CutoverFence {
  private CutoverFence() {}

  /** Returns the newest version, once the cutover that {@code newest} claims is decided. */
  static Version decide(Store store, Deployment newest) {
    Long claimed = newest.rollout().claimed();
    return store.atHead(
        head ->
            // On a plain copy, the claimant may know of a jump of numbers before this process does.
            claimed != null && claimed > head.number() ? repeat(store, head) : head);
  }

  /** Publishes a version with the job, the input and the tables of {@code head}. */
  private static Version repeat(Store store, Version head) {
    String reason = "a deployment ended just before its cutover, whose place this takes";
    long number = store.numberAfter(head.number());
    ObjectNode report =
        (ObjectNode) WIRE.tree(RunReport.none(number, head.inputVersion(), head.report()));
    report.put("reason", reason);
    SourcePoint.addTo(report, SourcePoint.savedIn(head));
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
      draft.commit(same, store.state(head.number()), List.of());
    }
    return same;
  }
}
