package dev.deltaforge.engine.run;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.run.RowProfile.Yield;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.store.model.State;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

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

  State savedAsGrownIn(State state) {
    return GROWN.savedIn(state, this);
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
