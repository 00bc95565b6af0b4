package dev.deltaforge.engine.run;

import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.cost.MapWork.InputVolume;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.run.ResultAccumulator.StageRows;
import dev.deltaforge.engine.run.RowProfile.Yield;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.State;

/**
 * Guards the stages after the maps against a change that is small in bytes and large in effect, as
 * when a few currency rates are joined to every sale. Nothing is assumed of a change beforehand:
 * each stage gets a {@link RowLimit}, and its tasks find out whether they exceed it.
 *
 * @param grown as {@link RowProfile#grownIn}
 * @param bytesToWiden as {@link Parallelism#bytesToWiden}
 * @param mayTurnFull false if the mode was forced
 * @param foundBytes the cost of the work in bytes of input, as estimated before this run restarted;
 *     or zero
 */
record FanOutGuard(
    Thresholds.FanOut thresholds,
    CostModel costs,
    RowProfile profile,
    RowProfile grown,
    double bytesToWiden,
    boolean mayTurnFull,
    long foundBytes) {
  /** Maps that also store their records, mostly in a cold JVM, were measured this much slower. */
  private static final double STORING_SLOWDOWN = 3;

  /** An incremental run's rows are also looked up, and compacted afterwards. */
  private static final double INCREMENTAL_ROW_COST = 1.5;

  /** Returns the limit for a stage of an incremental run. */
  RowLimit limitFor(int stage, ResultAccumulator totals) {
    double upToMaps = upToMaps(totals);
    long bytes = totals.mapped().appliedTo(costs.kept()).bytes();
    RowProfile known = profile.standsFor(bytes) || !grown.standsFor(bytes) ? profile : grown;
    return new RowLimit(
        bytesToWiden / thresholds.rowBytes(),
        Math.max(fullRun(known, bytes), thresholds.leastGain() * upToMaps),
        upToMaps + totals.rows().afterMaps(),
        thresholds.leastGain(),
        Yield.of(stage, known.full()),
        Yield.of(stage, profile.fannedOut()));
  }

  /** Returns the state with the cost model and row profile updated from a finished run. */
  State recordCosts(State unmeasured, ModeChoice choice, ResultAccumulator totals) {
    State state = choice.isFull() ? unmeasured : grownBy(totals).savedAsGrownIn(unmeasured);
    MapWork work = totals.mapped();
    StageRows rows = totals.rows();
    if (choice.isFull()) {
      long cost = rows.afterMaps() + Math.round(mapsOfFullRun(totals, SetNames.recordsIn(state)));
      State timed = costs.afterFull(work.fresh(), totals.timing()).savedIn(state);
      RowProfile measured = profile.afterFull(work.fresh().bytes(), cost, rows.yields());
      return measured.savedAsGrownIn(measured.savedIn(timed));
    }
    if (hasFannedOut(totals)) {
      // Its times would make other changes of the same size look as costly as this one.
      return profile
          .afterFanOut(rows.yields(), thresholds.sampleRows())
          .savedIn(costs.resized(work).savedIn(state));
    }
    return costs.afterIncremental(work, totals.timing()).savedIn(state);
  }

  /**
   * Returns whether a finished incremental run cost far more than its maps gave reason to expect.
   */
  boolean hasFannedOut(ResultAccumulator totals) {
    return totals.rows().afterMaps()
        > thresholds.leastGain() * Math.max(thresholds.sampleRows(), upToMaps(totals));
  }

  /** A full run would do again what was done for the inserted records. An update counts twice. */
  private RowProfile grownBy(ResultAccumulator totals) {
    InputChange change = totals.changes();
    MapWork work = totals.mapped();
    double share = (double) change.inserted / Math.max(1, change.changedRecords() + change.updated);
    InputVolume both = work.old().plus(work.fresh());
    long rows = totals.rows().afterMaps() + both.rows() + both.bytes() / thresholds.rowBytes();
    RowProfile run = grown.afterFull(both.bytes(), rows, totals.rows().yields());
    double bytes = grown.inputBytes() + share * both.bytes();
    double kept = Math.min(1, work.appliedTo(costs.kept()).bytes() / Math.max(1, bytes));
    return grown.blend(kept, run, kept * share);
  }

  /** Returns what finding and mapping the change has cost, in rows. */
  private double upToMaps(ResultAccumulator totals) {
    return totals.rows().upToMaps()
        + (double) totals.mapped().mappedBytes() / thresholds.rowBytes();
  }

  /** Returns what a full run's maps would cost again, in rows. Only time shows a slow function. */
  private double mapsOfFullRun(ResultAccumulator totals, long records) {
    InputVolume all = totals.mapped().fresh();
    double stored = Math.min(1, (double) totals.changes().changedRecords() / Math.max(1, records));
    double timed = totals.rows().afterMaps() * totals.timing().mapsOverLaterStages();
    return Math.max(
        all.rows() + (double) all.bytes() / thresholds.rowBytes(),
        timed / (1 + stored * (STORING_SLOWDOWN - 1)));
  }

  /**
   * Returns what a full run would cost, in an incremental run's rows, if the profile is of input of
   * about this size.
   */
  private double fullRun(RowProfile known, long bytes) {
    return mayTurnFull && known.standsFor(bytes)
        ? (double) bytes / known.inputBytes() * known.fullRunRows() / INCREMENTAL_ROW_COST
        : RowLimit.NEVER;
  }
}
