package dev.deltaforge.formats.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.watch.Retirement;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.FileKeys.FileKey;
import dev.deltaforge.formats.ingest.FileKeys.KeyedStream;
import dev.deltaforge.formats.ingest.InboxClaim.Asker;
import dev.deltaforge.formats.marker.MarkerContext;
import dev.deltaforge.formats.marker.Marking;
import dev.deltaforge.formats.parse.HelperThreads;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.parse.Parser;
import dev.deltaforge.formats.parse.Parser.ParseConfig;
import dev.deltaforge.formats.parse.TimeLimit;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.formats.source.UploadSource;
import dev.deltaforge.formats.stream.BufferPool;
import dev.deltaforge.formats.stream.HeapLimits;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadAdmission;
import dev.deltaforge.formats.stream.UploadReadAhead;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Noise;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.PendingReader;
import dev.deltaforge.store.StorageClock;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.UploadFile;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.metadata.UploadContext;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.zset.SegmentWriter.Layout;
import dev.deltaforge.zset.io.FileIO;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Takes batches into one store. Thread-safe, and meant to be shared: however many callers it has,
 * they use one bounded share of the heap, and wait for their turn or fail as {@code OVERLOADED}.
 */
public final class Ingest implements AutoCloseable {
  private static final Duration WAIT_FOR_TURN = Duration.ofSeconds(60);

  /** This is long, since by then the work has begun, and very long lines are read one at a time. */
  private static final Duration WAIT_FOR_MEMORY = Duration.ofMinutes(10);

  private static final int SHORT_REQUEST_BYTES = 32 << 10;
  private static final int LONGEST_REQUEST_BYTES = 1 << 30;

  private static final long BYTES_FOR_EACH_THREAD = 48 << 20;

  private final Store store;
  private final String ownName = UUID.randomUUID().toString();
  private final Ingestions ingestions;
  private final HelperThreads helperThreads;
  private final BufferPool buffers;
  private final UploadAdmission admission;
  private final Guards guards;
  private final MarkerContext markings;
  private volatile Supplier<List<ParseCall.Target>> ingestProcesses = List::of;
  private volatile Supplier<List<NoiseCall.Target>> functionCallers = List::of;
  private volatile Optional<ParseCall.Target> child = Optional.empty();
  private volatile boolean trustsFunctions;

  /** For a store that has this one job, and no deployments. */
  public Ingest(Store store, JobCode job, int threads) {
    this(store, () -> job, () -> job, Optional::empty, name -> Optional.empty(), threads);
  }

  /**
   * Checks each batch against the jobs that the store has at that time.
   *
   * @param job returns the job whose inputs the store accepts
   * @param knownJob returns that job by the newest deployment that this process has read
   * @param outgoingJob returns the job that still publishes while that one is built, if any
   * @param formerInputs returns by its name an input that any job of the store has declared
   */
  public Ingest(
      Store store,
      Supplier<JobCode> job,
      Supplier<JobCode> knownJob,
      Supplier<Optional<JobCode>> outgoingJob,
      Function<String, Optional<FormerInput>> formerInputs,
      int threads) {
    long heap = Runtime.getRuntime().maxMemory();
    this.store = store;
    ingestions = new Ingestions(store, job, knownJob, outgoingJob, formerInputs);
    guards = new Guards(store);
    markings =
        new MarkerContext(store, input -> knownJob.get().input(Optional.of(input)).keyShape());
    helperThreads = new HelperThreads(threads);
    buffers =
        new BufferPool(
            Math.min(heap / 8, threads * BYTES_FOR_EACH_THREAD),
            WAIT_FOR_MEMORY,
            HeapLimits.ofThisProcess());
    admission = new UploadAdmission(heap / 5, WAIT_FOR_TURN);
  }

  /** Returns the jobs that have a say in the lines of this input, or else of the only one. */
  public InputJobs jobsOf(Optional<String> input) {
    return ingestions.jobsOf(input);
  }

  /** Returns false only if the input has no record after all accepted batches. */
  public boolean mayHaveRecords(Input<?> input) {
    try (var reader = new PendingReader(store)) {
      return reader.read(new InputKeys(store, input.name(), input.keyShape())::mayHaveAny);
    }
  }

  /** Returns what finds the records that need not be written. */
  public MarkerContext markings() {
    return markings;
  }

  /** Has these processes, while there are any, parse the files that a runner would. */
  public void parseOn(Supplier<List<ParseCall.Target>> processes) {
    ingestProcesses = processes;
  }

  /** Has a lone server's worker parse the stored files in which noise is to be ignored. */
  public void parseNoiseOn(Optional<ParseCall.Target> worker) {
    child = worker;
  }

  /** Has these processes call an input's function for the lines that this one parses. */
  public void callFunctionsOn(Supplier<List<NoiseCall.Target>> workers) {
    functionCallers = workers;
  }

  /** Has uploads call an input's function even if this process cannot be ended, for tests. */
  public void trustFunctions() {
    trustsFunctions = true;
  }

  boolean mayCallFunctions() {
    return trustsFunctions || Retirement.isPossible();
  }

  /** Has other processes look up the kept pages of revisits. */
  public void lookUpOn(KeptKeys.Owners owners) {
    ingestions.lookUpOn(owners);
  }

  /** Accepts local files, and the files under folders, as one batch. */
  public Submitted submit(Submission submission, List<Path> paths) {
    return submit(
        JointBatch.of(submission, paths.stream().map(Path::toString).toList()), Optional.empty());
  }

  /**
   * Accepts the files and folders at paths or URLs as one batch. Those in the store's inbox are
   * taken over, not copied.
   *
   * @param runner parses the files in place of this process, and so must be able to reach them
   */
  public Submitted submit(JointBatch batch, Optional<Runner> runner) {
    return new FileSubmission(this, store, batch, runner, Asker.USER, "").submit();
  }

  /**
   * As the previous {@code submit}, for a client: only from the inbox, and through no link.
   *
   * @param call the same in all tries of one call, which share any refusal
   */
  public Submitted takeOver(JointBatch batch, String call, Optional<Runner> runner) {
    return new FileSubmission(this, store, batch, runner, Asker.CLIENT, call).submit();
  }

  /**
   * Accepts a source's files, in this order and without taking them over. Nobody sends such a batch
   * twice, so a refusal is not entered in the log.
   *
   * @param condition must hold at the batch's place in the log
   * @param whenRead is called once the files have been read, and may throw or amend the batch
   */
  public Submitted submitOnce(
      Submission submission,
      List<FileSource> files,
      Optional<Runner> runner,
      Precondition condition,
      BiFunction<Batch, List<ParsedFile>, Batch> whenRead) {
    if (!submission.ignoresTableLog()) {
      FileSources.checkNoTable(store.storage(), files);
    }
    Function<JointIngestion, Submitted> work =
        ingestion -> {
          BatchIngestion only = ingestion.savingRefetch().shares().get(0);
          List<ParsedFile> parsed = parse(only, files, runner);
          List<List<StagedBatch>> staged = List.of(only.staged(parsed, files));
          LateChecks checks = ingestions.checks();
          Batch batch =
              ingestion.batch(
                  staged,
                  guards,
                  file -> checks.run(file, ErrorCode.UNAVAILABLE),
                  ErrorCode.UNAVAILABLE);
          if (condition != Precondition.NONE) {
            ingestion.upload().require(condition);
          }
          return ingestion.submitted(
              ingestion.accept(whenRead.apply(batch, parsed), ingestion.upload()::accept), staged);
        };
    try {
      return runOnce(submission, work);
    } catch (SendAgainException e) {
      // A source's next try has another id, and would be refused for the same noise.
      if (!guards.removals().hasRefused(submission.id())) {
        throw e;
      }
      return runOnce(submission, work);
    }
  }

  /** Reads a source's files as {@link #submitOnce} would, and keeps nothing of them. */
  public List<ParsedFile> check(
      Submission submission, List<FileSource> files, Optional<Runner> runner) {
    return runOnce(submission, it -> parse(it.shares().get(0), files, runner));
  }

  private <T> T runOnce(Submission submission, Function<JointIngestion, T> work) {
    try (BatchKeys keys = new BatchKeys(submission)) {
      return ingestions.run(List.of(submission), BatchAttempt.ONLY, List.of(keys), work);
    } finally {
      markings.end(submission.id());
    }
  }

  /** Accepts what a client sends as one batch. The name tells its format, as a file's does. */
  public Submitted submit(
      Submission submission, String name, StreamCompression compression, InputStream sent) {
    return reader()
        .submit(submission, List.of(SentFile.alone(name, compression)), sent, UploadWait.ALONE);
  }

  /**
   * Checks and keeps one file of a batch that any process may {@link #accept} within a day. Until
   * then the caller must be able to send the file again.
   */
  public StagedBatch stage(
      String input, String name, StreamCompression compression, InputStream sent) {
    return stage(Submission.fresh().withInput(input), name, compression, sent, UploadWait.ALONE);
  }

  /** As the other {@code stage}. With the batch's id, a repeat is recognised after a deployment. */
  public StagedBatch stage(
      Submission batch,
      String name,
      StreamCompression compression,
      InputStream sent,
      UploadWait uploadWait) {
    return reader().stage(batch, name, compression, sent, uploadWait, /* isResendable= */ true);
  }

  private UploadReader reader() {
    return new UploadReader(this, new LocalAcceptor(this, change -> {}));
  }

  /** Adds to the refusal of a request that could not be read, if a batch has its id. */
  public DeltaForgeException withWordOf(String id, DeltaForgeException e) {
    return ingestions.withWordOf(id, e);
  }

  StagedAcceptance acceptance() {
    return new StagedAcceptance(store, ingestions, guards);
  }

  Guards guards() {
    return guards;
  }

  Ingestions ingestions() {
    return ingestions;
  }

  Store store() {
    return store;
  }

  UploadAdmission admission() {
    return admission;
  }

  /** Returns a random name of this object. */
  String name() {
    return ownName;
  }

  /**
   * Reads a request that is no file, such as a list of receipts, once it has arrived whole. A long
   * one waits as an upload does, and is read in the turn of a very long line.
   */
  public <T> T readWhole(InputStream sent, Function<InputStream, T> read) throws IOException {
    byte[] start = sent.readNBytes(SHORT_REQUEST_BYTES);
    if (start.length < SHORT_REQUEST_BYTES) {
      return read.apply(new ByteArrayInputStream(start));
    }
    return admission.receive(
        new SequenceInputStream(new ByteArrayInputStream(start), sent),
        UploadWait.ALONE,
        bytes -> {
          bytes.gather(LONGEST_REQUEST_BYTES);
          if (!bytes.isComplete() || bytes.gathered() > LONGEST_REQUEST_BYTES) {
            throw new BatchRefusedException(
                ErrorCode.BAD_INPUT,
                "The request has over 1 GiB. Nothing was accepted. Send the batch in fewer files.");
          }
          return buffers.oversized(() -> read.apply(bytes));
        });
  }

  /** Accepts staged files, in this order, as one batch. */
  public Submitted accept(Submission submission, List<StagedBatch> files) {
    return acceptance().accept(List.of(submission), List.of(files));
  }

  /**
   * Accepts files that were staged for any inputs as one batch. Those of an input that the batch
   * does not name are plain changes.
   */
  public Submitted accept(JointBatch batch, List<StagedBatch> files) {
    JointBatch whole = withInputsOf(files, batch);
    return acceptance().accept(whole.submissions(), byShare(files, whole));
  }

  /** Adds a share of plain changes for each input that only the files name. */
  public static JointBatch withInputsOf(List<StagedBatch> files, JointBatch batch) {
    JointBatch whole = batch;
    for (StagedBatch file : files) {
      if (whole.shares().stream().noneMatch(share -> share.input().equals(file.input()))) {
        whole = whole.changing(file.input());
      }
    }
    return whole;
  }

  /** Returns the files of each share of the batch. */
  public static List<List<StagedBatch>> byShare(List<StagedBatch> files, JointBatch batch) {
    return batch.shares().stream()
        .map(share -> files.stream().filter(it -> it.input().equals(share.input())).toList())
        .toList();
  }

  @Override
  public void close() {
    helperThreads.close();
  }

  /** Parses files on the ingest processes, or else on the runner, or else here. */
  List<ParsedFile> parse(
      BatchIngestion ingestion, List<FileSource> files, Optional<Runner> runner) {
    if (!ingestion.isRepeat()) {
      store.backlog().checkFilesOf(ingestion.submission().id(), files.size());
    }
    ParseConfig config = ingestion.config(files);
    if (runner.isEmpty() || files.isEmpty() || !ingestion.hasDeclaredInput()) {
      return parse(ingestion, config, files);
    }
    Function<List<? extends FileSource>, List<ParsedFile>> here =
        some -> parse(ingestion, config, some);
    Function<List<? extends FileSource>, List<ParsedFile>> inTasks =
        some ->
            ParseTask.runAll(
                runner.get(),
                ingestion.job(),
                ingestion.input().name(),
                config,
                List.copyOf(some),
                here::apply);
    if (!files.stream().allMatch(StoredFile.class::isInstance)) {
      return inTasks.apply(files);
    }

    List<StoredFile> stored = files.stream().map(StoredFile.class::cast).toList();
    List<ParseCall.Target> processes = ingestProcesses.get();
    if (!processes.isEmpty()) {
      return ParseCall.runAll(processes, this, ingestion, stored, here);
    }
    // A task has no fingerprints to compare with.
    return child.isPresent() && functionOf(ingestion).exists()
        ? ParseCall.runAll(List.of(child.get()), this, ingestion, stored, inTasks)
        : inTasks.apply(files);
  }

  /** Returns the function under which a batch's noise is ignored, if it exists. */
  private InputFunction functionOf(BatchIngestion ingestion) {
    return ingestion.submission().noise() == Noise.IGNORED
            && !(ingestion.function().exists()
                && Removals.includes(wholeLinesFor(ingestion), ingestion.input().name()))
        ? ingestion.function()
        : InputFunction.NONE;
  }

  /** Only the process that accepts a batch follows the log, so any other goes by its word. */
  List<String> wholeLinesFor(BatchIngestion ingestion) {
    return ingestion
        .upload()
        .outlook()
        .map(UploadContext::wholeLines)
        .orElseGet(
            () -> guards.removals().wholeLinesFor(ingestion.submission().id(), store.peekHead()));
  }

  /** Parses files in this process. */
  List<ParsedFile> parse(
      BatchIngestion ingestion, ParseConfig config, List<? extends FileSource> files) {
    return parser(
            ingestion, config, store.storage(), markingOf(ingestion, /* isWholeBatch= */ false))
        .parse(files);
  }

  /**
   * Parses an upload that has its turn: into its one file if it has that, or else into its folder.
   */
  List<StagedBatch> receive(
      BatchIngestion ingestion,
      List<KeyedStream> sent,
      UploadReadAhead body,
      Optional<UploadFile> file,
      Marking marking) {
    ParseConfig config =
        ingestion.config(file.map(UploadFile::path).orElseGet(ingestion.upload()::folder), 0);
    FileIO files = file.map(UploadFile::files).orElse(store.storage());
    List<UploadSource> sources = new ArrayList<>();
    try {
      for (KeyedStream each : sent) {
        UploadReadAhead bytes = sent.size() == 1 ? body : body.splitOff(each.limit());
        sources.add(
            new UploadSource(
                each.name(),
                each.compression(),
                bytes,
                config.bodies() != Layout.PASSING,
                each::plain));
      }
      List<ParsedFile> lines = parser(ingestion, config, files, marking).parse(sources);
      List<StagedBatch> staged = new ArrayList<>();
      for (int i = 0; i < sent.size(); i++) {
        String name = sent.get(i).name();
        String partialExport = BatchFiles.isPartialExport(name) ? name : null;
        staged.add(ingestion.staged(lines.get(i), partialExport, sent.get(i).key()));
      }
      return staged;
    } catch (DeltaForgeException e) {
      // The bytes that were read ahead are gone afterwards.
      for (int i = 0; i < sources.size() && BatchAttempt.isRefusal(e); i++) {
        UploadSource source = sources.get(i);
        var unused = sent.get(i).key(() -> source.compression().decompress(source.bytes()));
      }
      throw e;
    } finally {
      sent.forEach(KeyedStream::closeDecompressor);
      sources.forEach(source -> source.bytes().close());
    }
  }

  /** As {@link MarkerContext#begin}. */
  Marking markingOf(BatchIngestion ingestion, boolean isWholeBatch) {
    LongSupplier head =
        () -> ingestion.upload().outlook().map(UploadContext::version).orElseGet(store::peekHead);
    return ingestion.isRepeat()
        ? Marking.NONE
        : markings.begin(
            ingestion.submission().id(),
            ingestion.input(),
            functionOf(ingestion),
            head,
            isWholeBatch);
  }

  private Parser parser(
      BatchIngestion ingestion, ParseConfig config, FileIO files, Marking marking) {
    ClassLoader loader = ingestion.job().graph().loader();
    Parser parser =
        new Parser(ingestion.input(), loader, config, files, buffers, helperThreads)
            .marking(marking)
            .within(new TimeLimit(() -> StorageClock.read(store.storage())));
    if (!marking.function().exists()) {
      return parser;
    } else if (mayCallFunctions()) {
      return parser.ignoringNoise();
    }
    List<NoiseCall.Target> workers = functionCallers.get();
    return workers.isEmpty()
        ? parser
        : parser.ignoringNoise(NoiseCall.judgeOn(workers, marking.input(), marking.function()));
  }

  /**
   * Checked and durable lines that wait to be accepted, by any process. It names files of the
   * store, so it must not be taken from a client on trust.
   *
   * @param format how the input's records were encoded
   * @param schemaVersion the number of that format among the input's
   * @param deleteMarker the field that made a line a delete
   * @param orderField the field that gave a line its order value, or null
   * @param repeat whether it was read only to be compared with an accepted batch
   * @param checkedBy names the jobs whose checks its lines have passed
   * @param partialExport the name of an uploaded file if an export left records out of it, or null
   * @param fileKey the key by which a refusal knows an uploaded file, or null
   * @param readFor the batch id under which it was read, and may have taken a lease
   * @param function its input's function when it was read
   */
  public record StagedBatch(
      String input,
      String format,
      int schemaVersion,
      String deleteMarker,
      @JsonInclude(JsonInclude.Include.NON_NULL) String orderField,
      ParsedFile lines,
      boolean repeat,
      List<String> checkedBy,
      @JsonInclude(JsonInclude.Include.NON_NULL) String partialExport,
      FileKey fileKey,
      String readFor,
      InputFunction function) {
    public StagedBatch {
      function = Objects.requireNonNullElse(function, InputFunction.NONE);
    }
  }
}
