package dev.deltaforge.formats.parse;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.input.RecordDecoder;
import dev.deltaforge.engine.operator.input.EarlyResults;
import dev.deltaforge.engine.operator.input.ResultReader;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.watch.CallTimer;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.formats.marker.FingerprintLookup.Kept;
import dev.deltaforge.guard.Guard;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls an input's function on the lines of one upload, to find those that differ from their kept
 * records only in noise. It gives no verdict on a record: after any failure the line stays whole,
 * and the run decides under its own budgets. Thread-safe.
 */
public final class NoiseFilter {
  /** An ingest process has a small heap, and a result's objects may be many times their page. */
  static final int MOST_RECORD_BYTES = 2 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(NoiseFilter.class);
  private static final Duration LONGEST_CALL = Duration.ofSeconds(10);

  private final Input<?> input;
  private final InputSchema schema;
  private final byte[] key;
  private final ClassLoader loader;
  private final ClassLoader other;
  private final boolean runsAreHere;

  /** A call that was cut short may have left the job's classes in any state. */
  private volatile boolean isOff;

  /** A function that has thrown may have left a buffer half full. */
  private volatile boolean hasThrown;

  /** A line's row of the bodies, and its key's record in the basis. */
  public record Candidate(RowWriter row, int keyEnd, Kept kept) {}

  /** Compares lines with their kept records, here or in another process. */
  public interface Judge {
    /** Returns the positions of those that surely give the result of their kept record. */
    BitSet noiseAmong(List<Candidate> lines);
  }

  /**
   * Makes one for a process that can be ended.
   *
   * @param key the function's {@link ResultReader#keyOf}
   * @param other the loader of a second job whose checks run too, or null
   * @param runsAreHere whether this process will map the changed records
   */
  public NoiseFilter(
      Input<?> input,
      InputSchema schema,
      byte[] key,
      ClassLoader loader,
      ClassLoader other,
      boolean runsAreHere) {
    this.input = input;
    this.schema = schema;
    this.key = key;
    this.loader = loader;
    this.other = other;
    this.runsAreHere = runsAreHere;
  }

  /** Returns a judge for one thread. */
  public Judge newJudge() {
    return new Caller();
  }

  private final class Caller implements Judge {
    private final ResultReader<?, ?> reader = ResultReader.of(input, key);
    private final RecordDecoder decoder =
        new RecordDecoder(schema, input.shape(), input.keyShape());

    @Override
    public BitSet noiseAmong(List<Candidate> lines) {
      return lines.isEmpty() || isOff
          ? new BitSet()
          : CheckThreads.call(loader, other, giveUp -> compare(lines, giveUp));
    }

    private BitSet compare(List<Candidate> lines, Consumer<BitSet> giveUp) {
      BitSet noise = new BitSet();
      try (CallTimer timer = new CallTimer(ResultReader.class, LONGEST_CALL);
          var unused = ContextLoader.set(loader)) {
        timer.onGivingUp(
            () -> {
              turnOff();
              giveUp.accept(new BitSet());
            });
        for (int i = 0; i < lines.size() && !isOff; i++) {
          noise.set(i, isNoise(lines.get(i), timer));
        }
      }
      return noise;
    }

    private boolean isNoise(Candidate line, CallTimer timer) {
      RowWriter fields = decoder.fieldsOf(line.row, HEADER, line.keyEnd);
      RowWriter result = null;
      timer.step();
      try {
        result = reader.resultOf(fields);
      } catch (RuntimeException e) {
        LOG.debug("The function of '{}' fails on a line, which is kept whole.", input.name(), e);
        hasThrown = true;
      } catch (Error e) {
        LOG.debug("The function of '{}' was cut short.", input.name(), e);
        turnOff();
      } finally {
        timer.step();
      }
      // The function may have caught a refusal of the guard, or a fault of this machine.
      if (timer.hasStopped() || JobClasses.areTainted(loader)) {
        var unused = Guard.takeRefusalOnThisThread();
        turnOff();
      }
      if (result == null || isOff) {
        return false;
      } else if (line.kept.hasResult(
          reader.hashOf(line.row.bytes(), HEADER, line.keyEnd, result))) {
        return true;
      } else if (runsAreHere && !hasThrown) {
        EarlyResults.put(key, line.row.bytes(), line.keyEnd, result);
      }
      return false;
    }
  }

  private void turnOff() {
    isOff = true;
    if (loader instanceof JobClasses classes) {
      classes.taint();
    }
  }
}
