package dev.deltaforge.engine.run;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.State;
import java.util.Optional;

/**
 * Where a run goes, how many shards it uses there, and for how much work they were chosen.
 *
 * <p>A recrawl of 8 GB may change 2% of its lines or all of them, and nobody knows which until the
 * fingerprints have been compared. So a run starts on the workers that cache the saved state, where
 * that comparison is cheapest, and starts again elsewhere only if the changes turn out to need more
 * machines.
 */
record Parallelism(Runner place, Shards shards, long expectedBytes) {
  /** A run starts again on more shards if it finds this many times the work that it expected. */
  static final int SURPRISE = 4;

  /** If a runner offers no more shards for this much work, it offers none for any. */
  static final long MOST_BYTES = 1L << 50;

  /** Finding that a line has not changed costs at most this fraction of mapping it. */
  private static final int COMPARING_SHARE = 16;

  /** Reading this many saved bytes in lookups costs about as much as mapping one byte of input. */
  private static final int READ_BYTES_A_BYTE = 32;

  /** A run of fewer seconds of processor time may have measured little but the JIT compiler. */
  private static final double LEAST_TIMED_S = 2;

  /** About how much input a core takes through all stages of a usual job in a second. */
  private static final long BYTES_A_SECOND = 8 << 20;

  /**
   * What the last run cost, in bytes of input, for each pending byte that was no marker. A full run
   * forgets it.
   */
  private static final Note<Double> WORK_A_BYTE = new Note<>("work a byte", Codec.of(Double.class));

  /**
   * Returns the work that the pending lines are likely to cause, in bytes of input. How many of
   * them change a record, and what such a change costs, tend to stay the same from run to run.
   * Until that is known, even a short line costs a lookup.
   */
  static long forecastBytes(PendingInput pending, State base, Thresholds thresholds) {
    long all = pending.bytes();
    long most = thresholds.spills().forecastBatchBytes();
    return WORK_A_BYTE
        .readFrom(base)
        .filter(any -> all <= most)
        .map(work -> (long) Math.min(most, pending.indexBytes() + work * pending.writtenBytes()))
        .orElse(Math.max(all, PendingInput.MARKER_BYTES * pending.lines()));
  }

  /**
   * Returns the state with what an incremental run cost, for the next forecast. Rows and reads are
   * counted, which neither a cold nor a busy machine disturbs. Only time shows a slow function.
   */
  static State recordForecast(
      State state, PendingInput pending, ResultAccumulator totals, Thresholds thresholds) {
    double seconds = totals.timing().mapS() + totals.timing().reduceS();
    double work =
        Math.max(
            totals.mapped().mappedBytes()
                + (double) thresholds.fanOut().rowBytes() * totals.rows().afterMaps()
                + (double) totals.bytesRead() / READ_BYTES_A_BYTE,
            seconds < LEAST_TIMED_S ? 0 : seconds * BYTES_A_SECOND);
    return pending.writtenBytes() == 0
        ? state
        : WORK_A_BYTE.savedIn(state, work / pending.writtenBytes());
  }

  /**
   * Returns the parallelism with which to start an incremental run on this many bytes of work. It
   * goes where its {@code comparedBytes} are best compared, however much their changes may cause.
   */
  static Parallelism first(Runner runner, int partitions, long bytes, long comparedBytes) {
    Runner place = runner.placeFor(Math.min(bytes, comparedBytes) / COMPARING_SHARE);
    return on(place, partitions, bytes);
  }

  /** Returns the parallelism for work that probes no saved state, and so needs no cache. */
  static Parallelism onAllMachines(Runner runner, int partitions, long bytes) {
    runner.growTo(bytes);
    return on(runner.large(), partitions, bytes);
  }

  /** Returns the parallelism for work of a known size. */
  static Parallelism of(Runner runner, int partitions, long bytes) {
    return on(runner.placeFor(bytes), partitions, bytes);
  }

  /** Returns another place or more shards, if mapping this many bytes is worth a restart. */
  Optional<Parallelism> widenedFor(long bytes) {
    int partitions = shards.partitions();
    return bytes > place.mostBytes()
            || (bytes > SURPRISE * expectedBytes
                && place.shards(bytes, partitions) > shards.count())
        ? Optional.of(of(place, partitions, bytes))
        : Optional.empty();
  }

  /** Returns about the least work for which {@link #widenedFor} would put more cores to work. */
  double bytesToWiden() {
    long most = place.mostBytes();
    if (shards.count() < place.slots() && hasMoreShardsFor(MOST_BYTES)) {
      for (long bytes = SURPRISE * expectedBytes + 1; bytes < MOST_BYTES; bytes *= 2) {
        if (hasMoreShardsFor(bytes)) {
          return Math.min(bytes, most);
        }
      }
    }
    return most < MOST_BYTES ? most : RowLimit.NEVER;
  }

  private boolean hasMoreShardsFor(long bytes) {
    return place.shardsOnOffer(bytes, shards.partitions()) > shards.count();
  }

  private static Parallelism on(Runner place, int partitions, long bytes) {
    return new Parallelism(place, new Shards(place.shards(bytes, partitions), partitions), bytes);
  }
}
