package dev.deltaforge.engine.ingest;

import dev.deltaforge.api.Input;
import dev.deltaforge.engine.ingest.stream.Buffers;
import dev.deltaforge.engine.ingest.stream.Packing;
import dev.deltaforge.engine.ingest.stream.ReadAhead;
import dev.deltaforge.engine.job.InputFormat;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.Jobs;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.store.Accepted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.error.Names;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.sorted.SegmentFile;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Takes batches into one store. Thread-safe, and meant to be shared: however many callers it has,
 * they use one bounded share of the heap, and wait for their turn or fail as {@code OVERLOADED}.
 */
public final class Ingest implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long BYTES_FOR_EACH_THREAD = 48 << 20;

  private final Store store;
  private final Supplier<JobCode> job;
  private final Workers workers;
  private final Buffers buffers;
  private final AtomicLong spoolBudget;

  /** Checks each batch against the job that the store has at that time. */
  public Ingest(Store store, int threads) {
    this(store, () -> Jobs.current(store), threads);
  }

  public Ingest(Store store, JobCode job, int threads) {
    this(store, () -> job, threads);
  }

  private Ingest(Store store, Supplier<JobCode> job, int threads) {
    long heap = Runtime.getRuntime().maxMemory();
    this.store = store;
    this.job = job;
    workers = new Workers(threads);
    buffers = new Buffers(Math.min(heap / 8, threads * BYTES_FOR_EACH_THREAD), PATIENCE);
    spoolBudget = new AtomicLong(heap / 16);
  }

  /** Accepts files, and the files under folders, as one batch. */
  public Submitted submit(Submission submission, List<Path> paths) {
    Input<?> input = input(submission.input());
    List<LocalFile> files = BatchFiles.of(paths).stream().map(LocalFile::new).toList();
    try (Upload upload = store.upload()) {
      return accept(submission, List.of(stage(input, files, upload)), upload);
    }
  }

  /** Accepts what a client sends as one batch. The name tells its format, as a file's does. */
  public Submitted submit(Submission submission, String name, Packing packing, InputStream sent) {
    Input<?> input = input(submission.input());
    try (Upload upload = store.upload()) {
      return accept(submission, List.of(stage(input, name, packing, sent, upload)), upload);
    }
  }

  /** Checks and keeps one file of a batch that any process may {@link #accept} within a day. */
  public Staged stage(String input, String name, Packing packing, InputStream sent) {
    try (Upload upload = store.upload()) {
      Staged staged = stage(input(Optional.of(input)), name, packing, sent, upload);
      upload.keep();
      return staged;
    }
  }

  /** Accepts staged files, in this order, as one batch. */
  public Submitted accept(Submission submission, List<Staged> files) {
    try (Upload upload = store.upload()) {
      return accept(submission, files, upload);
    }
  }

  @Override
  public void close() {
    workers.close();
  }

  private Staged stage(
      Input<?> input, String name, Packing stated, InputStream sent, Upload upload) {
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
    Packing packing = stated == Packing.UNSTATED ? Packing.ofName(name) : stated;
    try (ReadAhead bytes = new ReadAhead(sent, () -> new Spool(scratch, spoolBudget))) {
      return stage(input, List.of(new Sent(name, packing, bytes)), upload);
    }
  }

  private Staged stage(Input<?> input, List<? extends Source> sources, Upload upload) {
    try (SegmentFile file = new SegmentFile(store.storage(), upload.newPath())) {
      Parser parser = new Parser(input, store.secret(), buffers, workers, file, 0);
      return new Staged(input.name(), InputFormat.of(input), Parsed.join(parser.parse(sources)));
    }
  }

  private Submitted accept(Submission submission, List<Staged> files, Upload upload) {
    Input<?> input = input(submission.input());
    files.forEach(file -> file.checkFits(input));
    Parsed lines = Parsed.join(files.stream().map(Staged::lines).toList());
    boolean snapshot = submission.kind() != Submission.Kind.CHANGES;
    String content = (snapshot ? "snapshot-" : "") + lines.content().text();
    Accepted accepted =
        upload.accept(
            new Batch(
                submission.id(), input.name(), content, snapshot, Instant.now(), lines.parts()));
    return new Submitted(accepted.inputVersion(), accepted.duplicate(), lines.skipped());
  }

  private Input<?> input(Optional<String> name) {
    List<Input<?>> inputs = job.get().graph().inputs();
    List<String> names = inputs.stream().map(Input::name).toList();
    if (name.isEmpty() && inputs.size() != 1) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The job has the inputs %s. Say with --input which the batch is for.".formatted(names));
    }
    int found = name.map(names::indexOf).orElse(0);
    if (found < 0) {
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND,
          "The job has no input '%s'. %s".formatted(name.get(), Names.hint(name.get(), names)));
    }
    return inputs.get(found);
  }
}
