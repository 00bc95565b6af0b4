package dev.deltaforge.engine.run;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.store.model.State;
import java.util.List;

/**
 * How many rows each stage handled in two earlier runs of a job. From these a run predicts what the
 * rows of one stage will lead to in the later ones. Either list is empty if there was no such run.
 *
 * @param job the hash of the identity of the job that was measured
 * @param inputBytes the size of the kept input in the full run
 * @param full by stage, in the last full run
 * @param fannedOut by stage, in the last incremental run whose change fanned out
 */
record RowProfile(long job, long inputBytes, List<Long> full, List<Long> fannedOut) {
  private static final Note<RowProfile> NOTE = Note.lasting("rows", Codec.of(RowProfile.class));

  /** Returns what the state knows about this job. Another job has other stages. */
  static RowProfile of(State state, String jobIdentity) {
    long job = jobIdentity.hashCode();
    return NOTE.readFrom(state)
        .filter(saved -> saved.job == job)
        .orElse(new RowProfile(job, 0, List.of(), List.of()));
  }

  State savedIn(State state) {
    return NOTE.savedIn(state, this);
  }

  RowProfile afterFull(long bytes, List<Long> rows) {
    return new RowProfile(job, bytes, rows, fannedOut);
  }

  RowProfile afterFanOut(List<Long> rows) {
    return new RowProfile(job, inputBytes, full, rows);
  }

  /** Returns the rows of one stage. */
  static long in(int stage, List<Long> rows) {
    return stage < rows.size() ? rows.get(stage) : 0;
  }

  /** Returns the rows of all later stages. */
  static long after(int stage, List<Long> rows) {
    return rows.stream().skip(stage + 1L).mapToLong(Long::longValue).sum();
  }

  /** Returns how many rows the later stages handled for each of this one's. */
  static double ratioAfter(int stage, List<Long> rows) {
    return in(stage, rows) == 0 ? 0 : (double) after(stage, rows) / in(stage, rows);
  }
}
