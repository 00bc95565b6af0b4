package dev.deltaforge.formats.json;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.input.BasisRecords;
import dev.deltaforge.engine.schema.BodyFormat.BodyDecoder;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.KeyScales;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.watch.CallTimer;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.guard.Guard;
import dev.deltaforge.guard.RefusedException;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.SegmentReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Runs an input's own checks, and decodes no more than they ask for. For one thread. */
public final class InputChecks<T extends Record> {
  private static final int LONGEST_PROBLEM = 500;
  private static final int LARGE_ROW = 2 << 20;

  /** As long as a task may be stuck, with the usual budget for a record. */
  private static final Duration LONGEST_CHECK =
      TaskSupervisor.DEFAULT_RECORD_BUDGET.multipliedBy(10);

  private final CallTimer timer;
  private final Input<T> input;
  private final ClassLoader loader;
  private final Codec<T> records;
  private final List<Codec<?>> keyFields;
  private final KeyScales keyScales;
  private final BodyDecoder bodies;
  private RowWriter body = new RowWriter();
  private RowWriter row = new RowWriter();
  private final RowReader in = new RowReader();

  /** Returns what limits the time of each check that this thread makes, until it is closed. */
  public static CallTimer newTimer() {
    return new CallTimer(InputChecks.class, LONGEST_CHECK);
  }

  /** The checks, and the constructors of the records that they see, run under {@code loader}. */
  public InputChecks(Input<T> input, InputSchema schema, ClassLoader loader, CallTimer timer) {
    UnknownCheck.refuseIn(input);
    this.timer = timer;
    this.loader = loader;
    this.input = input;
    records = Codec.of(input.type());
    keyScales = new KeyScales(input.shape(), input.keyShape());
    bodies = new BodyDecoder(schema, input.shape());
    keyFields =
        Arrays.stream(input.type().getRecordComponents())
            .limit(input.keyFields())
            .<Codec<?>>map(Codec::of)
            .toList();
  }

  /**
   * Returns the fault that a check finds with the line that {@code line} has just read. Throws if
   * the line does not have the input's fields.
   */
  public Optional<String> problemWith(RecordReader line) {
    line.writeKey(row.truncate(0));
    boolean whole = input.recordCheck().isPresent() && !line.isTouch() && !line.isDelete();
    if (whole) {
      line.writeRest(body.truncate(0));
      bodies.decode(body.bytes(), 0, body.length(), row);
    }
    Optional<String> problem = problemWithRow(whole);
    if (row.length() > LARGE_ROW) {
      // The copies on the way to the store need the room.
      body = new RowWriter();
      row = new RowWriter();
      in.reset(row.bytes(), 0);
    }
    return problem;
  }

  /** Returns the first fault that a check finds with the lines of a part. */
  public Optional<String> problemWith(
      Part part, SegmentReader reader, Schemas schemas, BasisRecords bases) {
    SegmentCursor index = reader.cursor(part.index());
    Shape key = input.keyShape();
    Optional<String> problem = Optional.empty();
    try (BodyReader stored =
        new BodyReader(reader, part, InputLayout.of(input), schemas, bases.open(reader)::append)) {
      for (int line = 0; problem.isEmpty() && index.next(); line++) {
        key.skip(in.reset(index.row(), PartLayout.HEADER));
        int keyEnd = in.position();
        row.truncate(0).writeBytes(index.row(), PartLayout.HEADER, keyEnd);
        boolean whole = input.recordCheck().isPresent() && PartLayout.isUpsert(index, keyEnd);
        if (whole) {
          stored.read(line, body.truncate(0));
          bodies.decode(body.bytes(), row.length() + PartLayout.FINGERPRINT, body.length(), row);
        }
        problem = problemWithRow(whole);
      }
    } catch (BadLineException tooSlow) {
      return Optional.of(tooSlow.getMessage());
    }
    return problem;
  }

  /** Returns whether it makes objects of whole records. */
  public boolean decodesRecords() {
    return input.recordCheck().isPresent();
  }

  /** Returns whether an input has any check. */
  public static boolean existFor(Input<?> input) {
    return input.keyCheck().isPresent() || input.recordCheck().isPresent();
  }

  /** Checks the key that {@link #row} holds, and the record if it holds the {@code whole} one. */
  private Optional<String> problemWithRow(boolean whole) {
    Optional<String> problem;
    timer.step();
    try (var unused = ContextLoader.set(loader)) {
      problem = input.keyCheck().flatMap(check -> check.apply(key()));
      if (whole && problem.isEmpty()) {
        keyScales.restore(row);
        problem = input.recordCheck().get().apply(records.read(in.reset(row.bytes(), 0)));
      }

    } catch (RuntimeException | StackOverflowError e) {
      if (e instanceof StackOverflowError && loader instanceof JobClasses classes) {
        classes.taint();
      }
      if (loader instanceof JobClasses classes && classes.pools().isClosed()) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "The job was loaded afresh while it checked a batch. Nothing was accepted; submit it again.",
            e);
      }
      if (Heap.isFaultOfJvm(e)) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "The JVM failed while the job checked a batch, as for lack of memory. Nothing was accepted; submit it again.",
            e);
      }
      problem = Optional.of("its code threw " + e);
    } finally {
      timer.step();
    }
    if (loader instanceof JobClasses classes && classes.isTainted()) {
      checkNothingNoted(classes, problem.isPresent());
    }
    if (timer.hasStopped()) {
      // Another try might pass, so not even a web archive may skip the record.
      throw new BadLineException(noteStop());
    }
    return problem.map(InputChecks::describe);
  }

  /** A step's refusal holds up no sound line, but may be why the check has faulted this one. */
  private static void checkNothingNoted(JobClasses classes, boolean hasFaulted) {
    Optional<RefusedException> refusal =
        Guard.takeRefusalOnThisThread().or(() -> classes.refusal().filter(any -> hasFaulted));
    Optional<DeltaForgeException> noted = classes.machineFault().or(() -> refusal);
    if (noted.isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          noted.get().getMessage()
              + " The batch could not be checked, so none of it was accepted. Then submit it again.");
    }
  }

  /** Has the job loaded afresh, and returns the line's fault. Any thread may call it. */
  public String noteStop() {
    if (loader instanceof JobClasses classes) {
      classes.taint();
    }
    return "makes the job's check take over %d s".formatted(timer.limit().toSeconds());
  }

  private static String describe(String problem) {
    String words = problem.replaceFirst("\\.$", "");
    return "fails the job's check: "
        + (words.length() > LONGEST_PROBLEM ? words.substring(0, LONGEST_PROBLEM) + "…" : words);
  }

  private List<Object> key() {
    in.reset(row.bytes(), 0);
    List<Object> key = new ArrayList<>(keyFields.size());
    for (Codec<?> field : keyFields) {
      key.add(field.read(in));
    }
    return key;
  }
}
