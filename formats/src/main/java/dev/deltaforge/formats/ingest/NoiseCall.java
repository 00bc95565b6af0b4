package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.operator.input.ResultReader;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.marker.FingerprintLookup.Kept;
import dev.deltaforge.formats.parse.NoiseFilter;
import dev.deltaforge.formats.parse.NoiseFilter.Candidate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a worker which of some lines differ from their kept records only in noise. A server that
 * parses lines by itself, such as a source's, must not call the job's function.
 */
public record NoiseCall(String input, InputFunction function, List<Line> lines) {
  private static final Logger LOG = LoggerFactory.getLogger(NoiseCall.class);
  private static final int MOST_BYTES = 2 << 20;

  /** As {@link Candidate}. */
  @SuppressWarnings("ArrayRecordComponent") // Lines are never compared.
  public record Line(byte[] row, int keyEnd, Kept kept) {}

  /** A process that can be ended. */
  public interface Target {
    long[] ask(NoiseCall call);
  }

  /** Returns the positions of the lines that are noise, as {@link BitSet#toLongArray}. */
  public long[] runIn(Ingest ingest) {
    InputJobs jobs = ingest.jobsOf(Optional.of(input));
    if (!jobs.function().equals(function) || !ingest.mayCallFunctions()) {
      return new long[0];
    }
    List<Candidate> candidates = new ArrayList<>();
    for (Line line : lines) {
      RowWriter row = new RowWriter();
      row.writeBytes(line.row, 0, line.row.length);
      candidates.add(new Candidate(row, line.keyEnd, line.kept));
    }
    var filter =
        new NoiseFilter(
            jobs.input(),
            Schemas.peek(ingest.store()).of(jobs.input()),
            ResultReader.keyOf(ingest.store().secret(), function),
            jobs.reader().graph().loader(),
            null);
    return filter.noiseAmong(candidates).toLongArray();
  }

  /**
   * Returns a judge for one upload. After a failure it asks no more: a line may have caused that.
   */
  static NoiseFilter.Judge judgeOn(List<Target> workers, String input, InputFunction function) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    return candidates -> {
      BitSet noise = new BitSet();
      for (int next = 0; next < candidates.size() && !hasFailed.get(); ) {
        int first = next;
        List<Line> lines = new ArrayList<>();
        for (int bytes = 0; next < candidates.size() && bytes < MOST_BYTES; next++) {
          Candidate line = candidates.get(next);
          lines.add(new Line(line.row().toArray(), line.keyEnd(), line.kept()));
          bytes += line.row().length();
        }
        Target worker = workers.get(ThreadLocalRandom.current().nextInt(workers.size()));
        // This thread may be running a job's checks, and no thread that it starts must inherit that
        // job.
        try (var unused = ContextLoader.set(NoiseCall.class.getClassLoader())) {
          BitSet.valueOf(worker.ask(new NoiseCall(input, function, lines))).stream()
              .forEach(i -> noise.set(first + i));
        } catch (DeltaForgeException e) {
          LOG.debug("The lines of '{}' are kept whole.", input, e);
          hasFailed.set(true);
        }
      }
      return noise;
    };
  }
}
