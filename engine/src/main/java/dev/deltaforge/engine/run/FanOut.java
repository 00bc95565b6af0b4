package dev.deltaforge.engine.run;

import dev.deltaforge.engine.cost.Costs;
import dev.deltaforge.engine.cost.Work;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.State;
import java.util.List;

/**
 * Guards the stages after the maps against a change that is small in bytes and large in effect, as
 * when a few exchange rates are joined to every sale. Nothing is assumed of a change beforehand:
 * each stage gets a {@link RowLimit}, and its tasks find out whether they exceed it.
 *
 * @param bytesToWiden as {@link Width#bytesToWiden}
 * @param mayTurnFull false if the mode was forced
 * @param foundBytes what the work is worth, by an earlier start of this run; or zero
 */
record FanOut(
    Thresholds.FanOut thresholds,
    Costs costs,
    RowProfile profile,
    double bytesToWiden,
    boolean mayTurnFull,
    long foundBytes) {

  /** Returns the limit for a stage of an incremental run. */
  RowLimit limitFor(int stage, Tally tally) {
    List<Long> rows = tally.rowsByStage();
    double upToMaps = upToMaps(tally);
    return new RowLimit(
        bytesToWiden / thresholds.rowBytes(),
        Math.max(fullRun(tally.mapped()), Width.SURPRISE * upToMaps),
        upToMaps + RowProfile.after(Plan.MAP, rows),
        RowProfile.ratioAfter(stage, profile.full()),
        RowProfile.ratioAfter(stage, profile.fannedOut()),
        RowProfile.in(stage, profile.fannedOut()));
  }

  /** Returns the state with what a finished run has taught. */
  State teach(State state, Choice choice, Tally tally) {
    Work work = tally.mapped();
    List<Long> rows = tally.rowsByStage();
    if (choice.isFull()) {
      Costs taught = costs.afterFull(work.fresh(), tally.timing());
      return profile.afterFull(work.fresh().bytes(), rows).savedIn(taught.savedIn(state));
    }
    if (RowProfile.after(Plan.MAP, rows)
        > Width.SURPRISE * Math.max(thresholds.sampleRows(), upToMaps(tally))) {
      // Its times would make other changes of the same size look as dear as this one.
      return profile.afterFanOut(rows).savedIn(costs.resized(work).savedIn(state));
    }
    return costs.afterIncremental(work, tally.timing()).savedIn(state);
  }

  /** Returns what finding and mapping the change has cost, in rows. */
  private double upToMaps(Tally tally) {
    long rows = tally.rowsByStage().stream().limit(Plan.MAP + 1).mapToLong(Long::longValue).sum();
    return rows + (double) tally.mapped().mappedBytes() / thresholds.rowBytes();
  }

  /** Returns what a full run would cost, in rows, if the last was on input of about this size. */
  private double fullRun(Work work) {
    double growth = (double) work.appliedTo(costs.kept()).bytes() / profile.inputBytes();
    return mayTurnFull && 1.0 / Width.SURPRISE <= growth && growth <= Width.SURPRISE
        ? growth * RowProfile.after(Plan.MAP, profile.full()) * costs.fullOverLaterStages()
        : RowLimit.NEVER;
  }
}
