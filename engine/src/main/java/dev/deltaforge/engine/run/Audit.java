package dev.deltaforge.engine.run;

import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorStats;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.run.ResultAccumulator.Additions;
import dev.deltaforge.engine.run.StageTask.TaskResult;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import java.util.List;
import java.util.Optional;

/**
 * Refuses a run whose digests do not add up. A block that was lost or delivered twice, or a task
 * that counted twice or not at all, shows here whatever the runner claims. That no row falls below
 * zero is checked by the operators, which have the rows at hand.
 */
final class Audit {
  private Audit() {}

  static void checkOneResultEach(List<StageTask> tasks, List<TaskResult> results) {
    List<List<Integer>> asked = tasks.stream().map(t -> List.of(t.stage(), t.shard())).toList();
    if (!asked.equals(results.stream().map(r -> List.of(r.stage(), r.shard())).toList())) {
      throw refusal(
          "stage %d did not give one result for each task".formatted(tasks.get(0).stage()));
    }
  }

  /** Checks a stage, run or skipped, before any other builds on it. */
  static void checkShuffle(Plan plan, int stage, ResultAccumulator totals) {
    for (Plan.PlanNode planNode : plan.inStage(stage)) {
      ResultAccumulator.Account account = totals.of(planNode.channel());
      if (!account.received.equals(account.sent.digest())) {
        throw refusal(
            "step '%s' was sent %s, but received %s"
                .formatted(planNode.operator().name(), account.sent.digest(), account.received));
      }
    }
  }

  static void checkDeferredWrites(Additions additions) {
    if (!additions.copied().equals(additions.deferred())) {
      throw refusal(
          "the last stage was sent deferred writes of %s, but saved %s"
              .formatted(additions.deferred(), additions.copied()));
    } else if (!additions.unsaved().isEmpty()) {
      throw refusal("the last stage did not see to " + additions.unsaved());
    }
  }

  /** Checks that each saved row which a backfill replays was read exactly once. */
  static void checkReplays(Plan plan, ResultAccumulator totals, BackfillRun replays) {
    for (Plan.PlanNode planNode : plan.planNodes()) {
      Digest saved = replays.digestOf(planNode.channel());
      Digest read = totals.of(planNode.channel()).stats.replayed;
      if (!read.equals(saved)) {
        throw refusal(
            "step '%s' had saved %s, but replayed %s"
                .formatted(planNode.operator().name(), saved, read));
      }
    }
  }

  static void checkState(
      Plan plan, ResultAccumulator totals, State start, State next, boolean isAllMapped) {
    checkExpectedChanges(plan, totals, start, next);
    checkAllWrittenIsKept(plan, totals, start, next);
    for (Plan.PlanNode planNode : plan.planNodes()) {
      Optional<String> violation = planNode.operator().violationIn(next);
      if (violation.isPresent()
          && (isAllMapped || planNode.operator().role() != Operator.Role.MAPS_RECORDS)) {
        throw refusal(violation.get());
      }
    }
  }

  /**
   * Checks the audited sets against what their operators received and declared. For kept input this
   * also covers the blob files, since their counts are part of its content digest.
   */
  private static void checkExpectedChanges(
      Plan plan, ResultAccumulator totals, State start, State next) {
    for (Plan.PlanNode planNode : plan.planNodes()) {
      List<String> sets = planNode.operator().auditedSets();
      ResultAccumulator.Account account = totals.of(planNode.channel());
      Digest kept = planNode.operator().savesRowsAsReceived() ? account.received : Digest.EMPTY;
      Digest expected = sum(start, sets).plus(kept).plus(account.stats.declaredChange);
      if (!sets.isEmpty() && (!sum(next, sets).equals(expected) || expected.rows() < 0)) {
        throw refusal("%s should now be %s, but is %s".formatted(sets, expected, sum(next, sets)));
      }
    }
  }

  /**
   * Checks that every set, whatever its rows mean, equals its old contents plus what the tasks
   * wrote to it.
   */
  private static void checkAllWrittenIsKept(
      Plan plan, ResultAccumulator totals, State start, State next) {
    OperatorStats all = new OperatorStats();
    plan.planNodes().forEach(planNode -> all.add(totals.of(planNode.channel()).stats));
    for (Plan.PlanNode planNode : plan.planNodes()) {
      for (String set : planNode.operator().sets()) {
        Digest expected = start.digest(set).plus(all.written.getOrDefault(set, Digest.EMPTY));
        if (!next.digest(set).equals(expected)) {
          throw refusal(
              "%s was written to be %s, but is %s".formatted(set, expected, next.digest(set)));
        }
      }
    }
  }

  private static Digest sum(State state, List<String> sets) {
    return sets.stream().map(state::contentDigest).reduce(Digest.EMPTY, Digest::plus);
  }

  private static DeltaForgeException refusal(String finding) {
    return new DeltaForgeException(
        ErrorCode.AUDIT_FAILED,
        "The audit refused the run: %s. Nothing was published, and the batches stay pending."
            .formatted(finding));
  }
}
