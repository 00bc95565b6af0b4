package dev.deltaforge.formats.parse;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.input.RecordDecoder;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.operator.input.ResultReader;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.watch.CallTimer;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.formats.marker.FingerprintLookup.Kept;
import dev.deltaforge.guard.Guard;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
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

  /** A call that was cut short may have left the job's classes in any state. */
  private volatile boolean isOff;

  /** A line's row of the bodies, and its key's record in the basis. */
  public record Candidate(RowWriter row, int keyEnd, Kept kept) {}

  /** Compares lines with their kept records, here or in another process. */
  public interface Judge extends AutoCloseable {
    /** Returns the positions of those that surely give the result of their kept record. */
    BitSet noiseAmong(List<Candidate> lines);

    /** Returns whether it is best asked about many lines at once. */
    default boolean isRemote() {
      return true;
    }

    @Override
    default void close() {}
  }

  /**
   * Makes one for a process that can be ended.
   *
   * @param key the function's {@link ResultReader#keyOf}
   * @param other the loader of a second job whose checks run too, or null
   */
  public NoiseFilter(
      Input<?> input, InputSchema schema, byte[] key, ClassLoader loader, ClassLoader other) {
    this.input = input;
    this.schema = schema;
    this.key = key;
    this.loader = loader;
    this.other = other;
  }

  /** Compares some lines, for any thread. If a call never returns, they all stay whole. */
  public BitSet noiseAmong(List<Candidate> lines) {
    return CheckThreads.call(
        loader,
        other,
        giveUp -> {
          try (Judge judge = newJudge(() -> giveUp.accept(new BitSet()))) {
            return judge.noiseAmong(lines);
          }
        });
  }

  /**
   * Returns a judge for this thread, which must be one of the {@link CheckThreads}. It calls the
   * function right here, while the line is in the processor's cache.
   *
   * @param giveUp what another thread runs if a call never returns
   */
  Judge newJudge(Runnable giveUp) {
    return new Caller(giveUp);
  }

  private final class Caller implements Judge {
    private final ResultReader<?, ?> reader = ResultReader.of(input, key);
    private final RecordDecoder decoder =
        new RecordDecoder(schema, input.shape(), input.keyShape());
    private final CallTimer timer = new CallTimer(ResultReader.class, LONGEST_CALL);
    private volatile boolean isGivenUp;

    Caller(Runnable giveUp) {
      timer.onGivingUp(
          () -> {
            isGivenUp = true;
            turnOff();
            giveUp.run();
          });
    }

    @Override
    public BitSet noiseAmong(List<Candidate> lines) {
      BitSet noise = new BitSet();
      try (var unused = ContextLoader.set(loader)) {
        for (int i = 0; i < lines.size() && !isOff; i++) {
          noise.set(i, isNoise(lines.get(i)));
        }
      }
      if (timer.hasStopped()) {
        // This thread goes on to write the lines, which must not meet the timer's interrupt.
        timer.close();
      }
      if (isGivenUp) {
        throw new CancellationException("Its caller has gone on without it.");
      }
      return noise;
    }

    @Override
    public boolean isRemote() {
      return false;
    }

    @Override
    public void close() {
      timer.close();
    }

    private boolean isNoise(Candidate line) {
      RowWriter fields = decoder.fieldsOf(line.row, HEADER, line.keyEnd);
      RowWriter result = null;
      long shortages = TaskMonitor.shortages();
      timer.step();
      try {
        result = reader.resultOf(fields);
      } catch (RuntimeException e) {
        LOG.debug("The function of '{}' fails on a line, which is kept whole.", input.name(), e);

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
      return result != null
          && !isOff
          && TaskMonitor.shortages() == shortages
          && !hasUnforeseenClass()
          && line.kept.hasResult(reader.hashOf(line.row.bytes(), HEADER, line.keyEnd, result));
    }
  }

  /** No run sees noise, so an edit of such a class could pass for the same function. */
  private boolean hasUnforeseenClass() {
    return input.reading().orElseThrow().loader() instanceof JobLoader own
        && own.hasUnforeseenClass();
  }

  private void turnOff() {
    isOff = true;
    if (loader instanceof JobClasses classes) {
      classes.taint();
    }
  }
}
