package dev.deltaforge.engine.run;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.cost.MapWork.InputVolume;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.run.FanOutGuard.RowProfile.Yield;
import dev.deltaforge.engine.run.ResultAccumulator.StageRows;
import dev.deltaforge.engine.run.RowMeter.RowLimit;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.State;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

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
    State state =
        choice.isFull() ? unmeasured : RowProfile.GROWN.savedIn(unmeasured, grownBy(totals));
    MapWork work = totals.mapped();
    StageRows rows = totals.rows();
    if (choice.isFull()) {
      long cost = rows.afterMaps() + Math.round(mapsOfFullRun(totals, SetNames.recordsIn(state)));
      State timed = costs.afterFull(work.fresh(), totals.timing()).savedIn(state);
      RowProfile measured = profile.afterFull(work.fresh().bytes(), cost, rows.yields());
      return RowProfile.GROWN.savedIn(measured.savedIn(timed), measured);
    }
    if (rows.afterMaps()
        > thresholds.leastGain() * Math.max(thresholds.sampleRows(), upToMaps(totals))) {
      // Its times would make other changes of the same size look as costly as this one.
      return profile
          .afterFanOut(rows.yields(), thresholds.sampleRows())
          .savedIn(costs.resized(work).savedIn(state));
    }
    return costs.afterIncremental(work, totals.timing()).savedIn(state);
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

  /**
   * What each stage's rows led to in two earlier runs of a job, from which a run predicts its own
   * later stages. Either list is empty if there was no such run.
   *
   * @param job the hash of the identity of the job that was measured
   * @param inputBytes the size of the kept input in the last full run
   * @param fullRunRows what that run would cost again, in rows
   * @param full by stage, in that run
   * @param fannedOut by stage, in the last incremental run whose change fanned out
   */
  record RowProfile(
      long job, long inputBytes, long fullRunRows, List<Yield> full, List<Yield> fannedOut) {
    private static final Note<RowProfile> NOTE = Note.lasting("rows", Codec.of(RowProfile.class));
    private static final Note<RowProfile> GROWN = Note.lasting("rows as grown", NOTE.codec());

    /**
     * @param sent the rows that a stage sent, without those that cancelled
     * @param later the rows that all later stages handled, except those straight from the maps
     */
    record Yield(long sent, long later) implements Serializable {
      static final Yield NONE = new Yield(0, 0);

      static Yield of(int stage, List<Yield> all) {
        return stage < all.size() ? all.get(stage) : NONE;
      }

      double ratio() {
        return sent == 0 ? 0 : (double) later / sent;
      }
    }

    /** Returns what the state knows about this job. Another job may have other stages. */
    static RowProfile of(State state, String jobIdentity) {
      long job = jobIdentity.hashCode();
      return NOTE.readFrom(state)
          .filter(saved -> saved.job == job)
          .orElse(new RowProfile(job, 0, 0, List.of(), List.of()));
    }

    /**
     * Returns the last full run, with what later runs did for the records that they inserted, and
     * scaled down for those deleted. Small runs do more for each record, so this errs on the high
     * side.
     */
    static RowProfile grownIn(State state, String jobIdentity) {
      RowProfile measured = of(state, jobIdentity);
      return GROWN.readFrom(state).filter(saved -> saved.job == measured.job).orElse(measured);
    }

    boolean standsFor(long bytes) {
      double growth = (double) bytes / inputBytes;
      return 1.0 / Parallelism.SURPRISE <= growth && growth <= Parallelism.SURPRISE;
    }

    /** Returns a weighted sum of two full runs. */
    RowProfile blend(double weight, RowProfile other, double otherWeight) {
      LongBinaryOperator sum = (a, b) -> Math.round(weight * a + otherWeight * b);
      List<Yield> yields = new ArrayList<>();
      for (int stage = 0; stage < other.full.size(); stage++) {
        Yield a = Yield.of(stage, full);
        Yield b = other.full.get(stage);
        yields.add(new Yield(sum.applyAsLong(a.sent, b.sent), sum.applyAsLong(a.later, b.later)));
      }
      return afterFull(
          sum.applyAsLong(inputBytes, other.inputBytes),
          sum.applyAsLong(fullRunRows, other.fullRunRows),
          yields);
    }

    /**
     * Returns the state after a backfill, in which the old job's profile stands for the new job's
     * until that makes a full run. Without one, no change could ever turn into that run. The steps
     * that were kept have the stages that they had, but other maps may cost anything.
     */
    static State handedOn(State state, String newJob, boolean mapsAreKept) {
      State next = state;
      for (Note<RowProfile> note : List.of(NOTE, GROWN)) {
        RowProfile kept =
            note.readFrom(state)
                .or(() -> NOTE.readFrom(state))
                .filter(old -> mapsAreKept)
                .map(
                    old ->
                        new RowProfile(
                            newJob.hashCode(),
                            old.inputBytes,
                            old.fullRunRows,
                            old.full,
                            old.fannedOut))
                .orElse(of(State.EMPTY, newJob));
        next = note.savedIn(next, kept);
      }
      return next;
    }

    State savedIn(State state) {
      return NOTE.savedIn(state, this);
    }

    RowProfile afterFull(long bytes, long rows, List<Yield> yields) {
      return new RowProfile(job, bytes, rows, yields, fannedOut);
    }

    /** A stage that sent too few rows to tell keeps what was known of it. */
    RowProfile afterFanOut(List<Yield> yields, long leastRows) {
      List<Yield> known =
          IntStream.range(0, yields.size())
              .mapToObj(
                  at -> yields.get(at).sent < leastRows ? Yield.of(at, fannedOut) : yields.get(at))
              .toList();
      return new RowProfile(job, inputBytes, fullRunRows, full, known);
    }
  }
}
