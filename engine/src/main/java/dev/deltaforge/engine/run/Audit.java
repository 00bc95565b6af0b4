package dev.deltaforge.engine.run;

import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.sorted.Digest;
import java.util.List;

/**
 * Refuses a run whose digests do not add up. A block that was lost or delivered twice, or a task
 * that counted twice or not at all, shows here whatever the runner claims. That no row falls below
 * zero is checked by the operators, which have the rows at hand.
 */
final class Audit {
  private Audit() {}

  static void checkOneResultEach(List<StageTask> tasks, List<TaskResult> results) {
    List<List<Integer>> asked = tasks.stream().map(t -> List.of(t.stage(), t.lane())).toList();
    if (!asked.equals(results.stream().map(r -> List.of(r.stage(), r.lane())).toList())) {
      throw refusal(
          "stage %d did not give one result for each task".formatted(tasks.get(0).stage()));
    }
  }

  /** Checks a stage, run or skipped, before any other builds on it. */
  static void checkExchange(Plan plan, int stage, Tally tally) {
    for (Plan.Station station : plan.inStage(stage)) {
      Tally.Account account = tally.of(station.channel());
      if (!account.received.equals(account.sent.digest())) {
        throw refusal(
            "step '%s' was sent %s, but received %s"
                .formatted(station.operator().name(), account.sent.digest(), account.received));
      }
    }
  }

  static void checkHandovers(Additions additions) {
    if (!additions.copied().equals(additions.handedOver())) {
      throw refusal(
          "the last stage was handed %s, but saved %s"
              .formatted(additions.handedOver(), additions.copied()));
    }
  }

  static void checkState(Plan plan, Tally tally, State start, State next) {
    for (Plan.Station station : plan.stations()) {
      List<String> sets = station.operator().mirror();
      Tally.Account account = tally.of(station.channel());
      Digest change = station.operator().mirrored(account.received, account.findings);
      Digest expected = sum(start, sets).plus(change);
      if (!sets.isEmpty() && (!sum(next, sets).equals(expected) || expected.rows() < 0)) {
        throw refusal("%s should now be %s, but is %s".formatted(sets, expected, sum(next, sets)));
      }
    }
  }

  private static Digest sum(State state, List<String> sets) {
    return sets.stream().map(state::digest).reduce(Digest.EMPTY, Digest::plus);
  }

  private static DeltaForgeException refusal(String finding) {
    return new DeltaForgeException(
        ErrorCode.AUDIT_FAILED,
        "The audit refused the run: %s. Nothing was published, and the batches stay pending."
            .formatted(finding));
  }
}
