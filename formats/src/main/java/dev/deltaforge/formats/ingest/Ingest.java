package dev.deltaforge.formats.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.CaseSensitive;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReplacesSurrogates;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.FileKeys.FileKey;
import dev.deltaforge.formats.ingest.FileKeys.KeyedStream;
import dev.deltaforge.formats.ingest.InboxClaim.Asker;
import dev.deltaforge.formats.marker.Marking;
import dev.deltaforge.formats.marker.Markings;
import dev.deltaforge.formats.parse.HelperThreads;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.parse.Parser;
import dev.deltaforge.formats.parse.Parser.ParseConfig;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.formats.source.UploadSource;
import dev.deltaforge.formats.stream.BufferPool;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadAdmission;
import dev.deltaforge.formats.stream.UploadReadAhead;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.UploadFile;
import dev.deltaforge.store.metadata.Attempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.Outlook;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentWriter.Layout;
import dev.deltaforge.zset.io.FileIO;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
  private static final int MOST_TRIES = 5;

  private final Store store;
  private final String ownName = UUID.randomUUID().toString();
  private final Supplier<JobCode> job;
  private final Supplier<JobCode> knownJob;
  private final Supplier<Optional<JobCode>> outgoingJob;
  private final Function<String, Optional<FormerInput>> formerInputs;
  private final HelperThreads helperThreads;
  private final BufferPool buffers;
  private final UploadAdmission admission;
  private final OrderKinds orderKinds;
  private final Markings markings;
  private volatile boolean hasBatches;
  private volatile Supplier<List<ParseCall.Target>> ingestProcesses = List::of;

  /** The last job that was found to have no outgoing job. It can never get one later. */
  private volatile WeakReference<JobCode> soleJob = new WeakReference<>(null);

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
    this.job = job;
    this.knownJob = knownJob;
    this.outgoingJob = outgoingJob;
    this.formerInputs = formerInputs;
    orderKinds = new OrderKinds(store);
    markings = new Markings(store, input -> knownJob.get().input(Optional.of(input)).keyShape());
    helperThreads = new HelperThreads(threads);
    buffers = new BufferPool(Math.min(heap / 8, threads * BYTES_FOR_EACH_THREAD), WAIT_FOR_MEMORY);
    admission = new UploadAdmission(heap / 5, WAIT_FOR_TURN);
  }

  /** Returns what finds the records that need not be written. */
  public Markings markings() {
    return markings;
  }

  /** Has these processes, while there are any, parse the files that a runner would. */
  public void parseOn(Supplier<List<ParseCall.Target>> processes) {
    ingestProcesses = processes;
  }

  /** Accepts local files, and the files under folders, as one batch. */
  public Submitted submit(Submission submission, List<Path> paths) {
    return submit(submission, paths.stream().map(Path::toString).toList(), Optional.empty());
  }

  /**
   * Accepts the files and folders at paths or URLs as one batch. Those in the store's inbox are
   * taken over, not copied.
   *
   * @param runner parses the files in place of this process, and so must be able to reach them
   */
  public Submitted submit(Submission submission, List<String> locations, Optional<Runner> runner) {
    return submit(JointBatch.of(submission, locations), runner);
  }

  /** As the previous {@code submit}, for any number of inputs. */
  public Submitted submit(JointBatch batch, Optional<Runner> runner) {
    return submit(batch, runner, Asker.USER);
  }

  /** As the previous {@code submit}, for a client: only from the inbox, and through no link. */
  public Submitted takeOver(JointBatch batch, Optional<Runner> runner) {
    return submit(batch, runner, Asker.CLIENT);
  }

  private Submitted submit(JointBatch batch, Optional<Runner> runner, Asker asker) {
    List<BatchKeys> keys = batch.submissions().stream().map(BatchKeys::new).toList();
    for (int i = 0; i < keys.size(); i++) {
      List<String> locations = batch.shares().get(i).locations();
      keys.get(i).noteFiles(() -> keysOfUnlisted(batch.id(), locations, asker));
    }
    try {
      return store.attempt(
          batch.id(),
          BatchKeys.joining(keys),
          attempt -> submit(batch, runner, asker, attempt, keys));
    } finally {
      keys.forEach(BatchKeys::close);
      markings.end(batch.id());
    }
  }

  /**
   * Lists the files of a batch that was refused before that, as for an input that the job lacks.
   */
  private Optional<List<FileKey>> keysOfUnlisted(String id, List<String> locations, Asker asker) {
    try (Upload upload = store.upload()) {
      InboxClaim inbox = new InboxClaim(store, upload, id, locations, asker);
      return FileKeys.of(new FileSources(store.storage(), inbox, false).at(locations)).get();
    } catch (DeltaForgeException e) {
      if (!blamesTheBatch(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Submitted submit(
      JointBatch batch,
      Optional<Runner> runner,
      Asker asker,
      Attempt attempt,
      List<BatchKeys> keys) {
    Set<String> places = new HashSet<>();
    for (int tries = 1; ; tries++) {
      try {
        Optional<byte[]> deployment = store.knownDeployment();
        return ingest(
            batch.submissions(),
            attempt,
            keys,
            ingestion -> submit(ingestion, keys, batch, runner, asker, places, deployment));
      } catch (Overtaken e) {
        // A pipe cannot be read twice.
        if (tries == MOST_TRIES || batch.locations().stream().anyMatch(FileSources::isPipe)) {
          throw e;
        }
      }
    }
  }

  /** {@code places} collects where other tries at the batch were seen to have put its files. */
  private Submitted submit(
      JointIngestion ingestion,
      List<BatchKeys> keys,
      JointBatch request,
      Optional<Runner> runner,
      Asker asker,
      Set<String> places,
      Optional<byte[]> deployment) {
    String id = request.id();
    List<BatchIngestion> shares = ingestion.shares();
    boolean isRepeat = shares.stream().allMatch(BatchIngestion::isRepeat);
    InboxClaim inbox = new InboxClaim(store, ingestion.upload(), id, request.locations(), asker);
    boolean isRead = false;
    try {
      FileSources sources =
          new FileSources(store.storage(), inbox, !request.ignoresTableLog() && !isRepeat);
      // Files that cannot be listed make no request yet, so that failure is not final.
      keys.forEach(it -> it.noteFiles(Optional::empty));
      List<List<FileSource>> files =
          request.shares().stream().map(share -> sources.at(share.locations())).toList();
      IntStream.range(0, shares.size()).forEach(i -> keys.get(i).noteSources(files.get(i)));
      List<List<StagedBatch>> staged = new ArrayList<>();
      for (int i = 0; i < shares.size(); i++) {
        BatchIngestion share = shares.get(i);
        staged.add(
            parse(share, files.get(i), runner).stream()
                .map(it -> share.staged(it, null, null))
                .toList());
      }
      sources.checkUnchanged();
      LateChecks checks = checksSince(deployment);
      if (!isRepeat && staged.stream().flatMap(List::stream).anyMatch(checks::applyTo)) {
        // The parts may name files by paths that those do not have yet, so all is read again.
        throw new Overtaken("A deployment", id, null);
      }
      noteLines(keys, staged);
      Batch batch = ingestion.batch(staged, orderKinds, any -> {});
      isRead = true;
      return ingestion.submitted(ingestion.accept(batch, inbox::takeOver), staged);
    } catch (DeltaForgeException e) {
      // A file that has just been moved away may also look like a failure of the storage.
      boolean mayBeMoot = blamesTheBatch(e) || (!isRead && e.code() == ErrorCode.UNAVAILABLE);
      // In this order, since files that are taken and then accepted leave the first for the second.
      if (mayBeMoot && places.addAll(inbox.takenByOthers())) {
        throw new Overtaken("Another try", id, e);
      } else if (isRead) {
        throw e;
      }
      Receipt first = inbox.settled().filter(ingestion::mayRepeat).orElseThrow(() -> e);
      return ingestion.submitted(new Accepted(first.number(), true), List.of());
    }
  }

  /**
   * Accepts a source's files, in this order and without taking them over. Nobody sends such a batch
   * twice, so a refusal is not entered in the log.
   *
   * @param whenRead is called once the files have been read, and may throw or amend the batch
   */
  public Submitted submitOnce(
      Submission submission,
      List<FileSource> files,
      Optional<Runner> runner,
      BiFunction<Batch, List<ParsedFile>, Batch> whenRead) {
    if (!submission.ignoresTableLog()) {
      FileSources.checkNoTable(store.storage(), files);
    }
    Function<JointIngestion, Submitted> work =
        ingestion -> {
          BatchIngestion only = ingestion.shares().get(0);
          List<ParsedFile> parsed = parse(only, files, runner);
          List<List<StagedBatch>> staged =
              List.of(parsed.stream().map(it -> only.staged(it, null, null)).toList());
          LateChecks checks = checksOf(job.get());
          Batch batch =
              ingestion.batch(staged, orderKinds, file -> checks.run(file, ErrorCode.UNAVAILABLE));
          return ingestion.submitted(
              ingestion.accept(whenRead.apply(batch, parsed), ingestion.upload()::accept), staged);
        };
    try (BatchKeys keys = new BatchKeys(submission)) {
      return ingest(List.of(submission), Attempt.ONLY, List.of(keys), work);
    } finally {
      markings.end(submission.id());
    }
  }

  /** Accepts what a client sends as one batch. The name tells its format, as a file's does. */
  public Submitted submit(
      Submission submission, String name, StreamCompression compression, InputStream sent) {
    return reader().submit(submission, name, compression, sent, UploadWait.ALONE);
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

  /** Judges and commits what any process has read. */
  Submitted accept(Acceptor.Handover upload) {
    List<Submission> share = upload.batch().submissions();
    BatchKeys keys = new BatchKeys(share.get(0));
    keys.noteFiles(() -> Optional.of(List.of(upload.file().fileKey())));
    store.follow(upload.outlook());
    // A job that was deployed while the lines were read has its say.
    var unused = store.peekSchemas();
    List<Upload> begun = new ArrayList<>();
    Function<JointIngestion, Submitted> commit =
        ingestion -> {
          ingestion.upload().share();
          begun.add(ingestion.upload());
          // Another try names the line, or skips it if it is a web archive's.
          return accept(
              ingestion,
              List.of(keys),
              List.of(List.of(upload.file())),
              checksOf(knownJob.get()),
              ErrorCode.UNAVAILABLE);
        };
    var isRefused = new AtomicBoolean();
    Function<Refusal, Optional<Receipt>> refuse =
        refusal -> {
          Optional<Receipt> first = store.refuse(refusal);
          isRefused.set(first.isEmpty());
          return first;
        };
    try {
      return Attempt.make(
          upload.outlook(),
          upload.batch().id(),
          keys,
          refuse,
          attempt -> ingest(share, attempt, List.of(keys), commit));
    } catch (DeltaForgeException e) {
      // A commit that failed may yet appear, so whatever the storage said, the file must stay.
      boolean isSettled =
          isRefused.get() || e instanceof SendAgainException || e.code() == ErrorCode.ID_REUSED;
      throw !isSettled && Acceptor.rulesOut(e) && begun.stream().anyMatch(Upload::mayBeAccepted)
          ? new DeltaForgeException(ErrorCode.UNAVAILABLE, e.getMessage(), e)
          : e;
    }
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
            throw new DeltaForgeException(
                ErrorCode.BAD_INPUT,
                "The request has over 1 GiB. Nothing was accepted. Send the batch in fewer files.");
          }
          return buffers.oversized(() -> read.apply(bytes));
        });
  }

  /** Accepts staged files, in this order, as one batch. */
  public Submitted accept(Submission submission, List<StagedBatch> files) {
    return accept(List.of(submission), List.of(files));
  }

  /**
   * Accepts files that were staged for any inputs as one batch. Those of an input that the batch
   * does not name are plain changes.
   */
  public Submitted accept(JointBatch batch, List<StagedBatch> files) {
    JointBatch whole = withInputsOf(files, batch);
    return accept(whole.submissions(), byShare(files, whole));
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

  Submitted accept(List<Submission> shares, List<List<StagedBatch>> files) {
    List<BatchKeys> keys = shares.stream().map(BatchKeys::new).toList();
    for (int i = 0; i < keys.size(); i++) {
      List<FileKey> ofFiles = files.get(i).stream().map(StagedBatch::fileKey).toList();
      keys.get(i).noteFiles(() -> Optional.of(ofFiles));
    }
    Submitted submitted =
        store.attempt(
            shares.get(0).id(),
            BatchKeys.joining(keys),
            attempt ->
                ingest(
                    shares,
                    attempt,
                    keys,
                    ingestion ->
                        accept(ingestion, keys, files, checksOf(job.get()), ErrorCode.BAD_INPUT)));
    store
        .bases()
        .release(
            files.stream()
                .flatMap(List::stream)
                .filter(it -> !Part.basesOf(it.lines().parts()).isEmpty())
                .map(StagedBatch::readFor)
                .toList());
    return submitted;
  }

  /**
   * Accepts the files of a batch that the original of this restored store has accepted. They are
   * read in the schema version of that time, and must give the same records. A batch over several
   * inputs has a folder for each, under the input's name.
   */
  public void replay(Receipt original, String location) {
    List<Receipt> receipts = original.byInput();
    List<String> locations =
        receipts.stream()
            .map(it -> receipts.size() == 1 ? location : location + "/" + it.input())
            .toList();
    try (JointIngestion ingestion = new JointIngestion()) {
      for (Receipt share : receipts) {
        Submission submission = Submission.fresh().withId(share.id()).withInput(share.input());
        ingestion.add(
            beginRepeat(job.get(), submission, share, new Repeat(share)::orderedAsThen)
                .orElseThrow());
      }
      InboxClaim inbox =
          new InboxClaim(store, ingestion.upload(), original.id(), locations, Asker.USER);
      FileSources sources = new FileSources(store.storage(), inbox, /* refusesTables= */ false);
      List<Batch> shares =
          IntStream.range(0, receipts.size())
              .mapToObj(i -> replayed(ingestion.shares().get(i), sources, locations.get(i)))
              .toList();
      ingestion.accept(Batch.joining(shares), inbox::takeOver);
    }
  }

  private Batch replayed(BatchIngestion ingestion, FileSources sources, String location) {
    Receipt original = ingestion.earlier().orElseThrow();
    Repeat repeat = new Repeat(original);
    boolean isSnapshot = repeat.isOfKind(true);
    ParsedFile lines =
        ParsedFile.join(parse(ingestion, sources.at(List.of(location)), Optional.empty()));
    if (!repeat.hasSame(lines, ingestion.input(), isSnapshot)) {
      throw new DeltaForgeException(
          ErrorCode.ID_REUSED,
          "%s has other records than batch '%s' had, so the replay stopped before it. Correct the files, and repeat the command."
              .formatted(location, original.id()));
    }
    return new Batch(
        original.id(),
        original.input(),
        original.content(),
        isSnapshot,
        Instant.now(),
        lines.parts());
  }

  @Override
  public void close() {
    helperThreads.close();
  }

  /** Works on a batch. No refusal leaves here without a word of the batch that has its id. */
  <T> T ingest(
      List<Submission> shares,
      Attempt attempt,
      List<BatchKeys> keys,
      Function<JointIngestion, T> work) {
    Submission submission = shares.get(0);
    // With an outlook, a refusal learns of a newer receipt as it is entered in the log.
    boolean looksItself = attempt.outlook().isEmpty();
    Optional<Receipt> earlier =
        looksItself ? store.peekReceiptOf(submission.id()) : attempt.earlier();
    try (JointIngestion ingestion = new JointIngestion()) {
      for (int i = 0; i < shares.size(); i++) {
        ingestion.add(beginShare(shares.get(i), earlier, attempt));
        keys.get(i).noteInput(ingestion.shares().get(i).input().name());
      }
      return work.apply(ingestion);
    } catch (DeltaForgeException e) {
      Optional<Receipt> first =
          !blamesTheBatch(e)
              ? Optional.empty()
              : looksItself || e.code() == ErrorCode.ID_REUSED
                  ? store.receiptOf(submission.id())
                  : earlier;
      if (first.isPresent() && earlier.isEmpty()) {
        throw new Overtaken("Another try", submission.id(), e);
      } else if (first.isEmpty() || e.code() == ErrorCode.ID_REUSED) {
        throw e;
      }
      throw withWordOf(first.get(), e);
    }
  }

  /** Begins on one input of a batch, whose id may have an {@code earlier} receipt. */
  private BatchIngestion beginShare(Submission share, Optional<Receipt> earlier, Attempt attempt) {
    // Its producer could leave the input out then, whichever inputs the job has now.
    Submission named =
        earlier
            .filter(first -> share.input().isEmpty() && new Repeat(first).hasLines())
            .map(first -> share.withInput(first.input()))
            .orElse(share);
    Optional<Receipt> ofInput =
        earlier.stream()
            .flatMap(first -> first.byInput().stream())
            .filter(first -> named.input().equals(Optional.of(first.input())))
            .findAny();
    return begin(named, ofInput.or(() -> earlier), attempt);
  }

  /** Adds to the refusal of a request that could not be read, if a batch has its id. */
  public DeltaForgeException withWordOf(String id, DeltaForgeException e) {
    return blamesTheBatch(e) ? store.receiptOf(id).map(first -> withWordOf(first, e)).orElse(e) : e;
  }

  private static DeltaForgeException withWordOf(Receipt first, DeltaForgeException e) {
    return new DeltaForgeException(
        e.code(),
        """
        %s
        The id '%s' was accepted before, as input version %d. That batch stands: do not send its \
        records under another id."""
            .formatted(e.getMessage(), first.id(), first.number()),
        e);
  }

  private static boolean blamesTheBatch(DeltaForgeException e) {
    return e.code().blame() == ErrorCode.Blame.CALLER || e.code() == ErrorCode.DAMAGED_FILE;
  }

  private BatchIngestion begin(Submission submission, Optional<Receipt> earlier, Attempt attempt) {
    if (!hasBatches
        && attempt.outlook().map(Outlook::accepted).orElseGet(store::peekAccepted) > 0) {
      hasBatches = true;
    }
    Optional<Supplier<JobCode>> later = hasBatches ? Optional.empty() : Optional.of(job);
    JobCode newest = (attempt.outlook().isPresent() ? knownJob : job).get();
    if (submission.input().isEmpty() && hasBatches) {
      checkOnlyInputIsLive(newest);
    }
    // The live job's input takes batches for as long as it is live, whatever is being built.
    JobCode now =
        submission
            .input()
            .filter(name -> hasBatches && !newest.hasInput(name))
            .flatMap(name -> outgoingJob.get().filter(live -> live.hasInput(name)))
            .orElse(newest);
    return earlier
        .flatMap(first -> beginRepeat(now, submission, first, input -> input))
        .orElseGet(
            () ->
                BatchIngestion.begin(
                    store,
                    now,
                    now.identity().equals(newest.identity())
                        ? outgoingBeside(now).map(JobName::of)
                        : Optional.empty(),
                    later,
                    submission,
                    earlier,
                    attempt));
  }

  /** A producer that names no input may mean the live job's, or that of the one being built. */
  private void checkOnlyInputIsLive(JobCode newest) {
    String only = newest.input(Optional.empty()).name();
    if (outgoingBeside(newest).filter(live -> !live.hasInput(only)).isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          The job that is being built has the input '%s', but the live one does not. None of the \
          batch was accepted. Say with --input which one is meant."""
              .formatted(only));
    }
  }

  /** Returns nothing if the id was spent on another input. */
  private Optional<BatchIngestion> beginRepeat(
      JobCode now, Submission submission, Receipt first, UnaryOperator<Input<?>> reading) {
    String name = submission.input().orElseGet(() -> now.input(Optional.empty()).name());
    if (!name.equals(first.input())) {
      return Optional.empty();
    }
    Schemas schemas = Schemas.in(store);
    if (now.hasInput(name)) {
      Input<?> input = now.input(Optional.of(name));
      return Optional.of(
          BatchIngestion.repeat(
              store, now, submission, reading.apply(input), schemas.of(input), first));
    }
    return formerInputs
        .apply(name)
        .map(
            former ->
                BatchIngestion.repeat(
                    store,
                    now,
                    submission,
                    reading.apply(former.standIn(name)),
                    schemas.of(name, former.format()),
                    first));
  }

  private Optional<JobCode> outgoingBeside(JobCode now) {
    // The same code may be deployed again after other code, so equal is not enough.
    boolean isSole = soleJob.refersTo(now);
    Optional<JobCode> outgoing =
        isSole
            ? Optional.empty()
            : outgoingJob
                .get()
                .filter(
                    it ->
                        !it.identity().equals(now.identity())
                            && !store.head().job().equals(now.identity()));
    if (outgoing.isEmpty() && !isSole) {
      soleJob = new WeakReference<>(now);
    }
    outgoing.ifPresent(old -> checkDeleteMarkers(old, now));
    return outgoing;
  }

  /** {@code deploy} refuses such a job, but an older release may have left one to be built. */
  private void checkDeleteMarkers(JobCode old, JobCode now) {
    for (Input<?> input : old.graph().inputs()) {
      if (now.hasInput(input.name())
          && !now.input(Optional.of(input.name())).deleteMarker().equals(input.deleteMarker())
          && store.head().inputVersion() > 0) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            """
            The job that is being built has another delete marker for the input '%s' than the live \
            one. None of the batch was accepted. Let that job go live, or cancel its deployment."""
                .formatted(input.name()));
      }
    }
  }

  private List<ParsedFile> parse(
      BatchIngestion ingestion, List<FileSource> files, Optional<Runner> runner) {
    if (ingestion.submission().kind() == Submission.Kind.SNAPSHOT && !ingestion.isRepeat()) {
      files.forEach(file -> BatchFiles.checkNoPartialExport(file.name()));
    }
    ParseConfig config = ingestion.config(files);
    if (runner.isEmpty()
        || files.isEmpty()
        || ingestion.input().type() == FormerInput.Unknown.class) {
      return parse(ingestion, config, files);
    }
    List<ParseCall.Target> processes = ingestProcesses.get();
    return processes.isEmpty() || !files.stream().allMatch(StoredFile.class::isInstance)
        ? ParseTask.runAll(runner.get(), ingestion.job(), ingestion.input().name(), config, files)
        : ParseCall.runAll(
            processes, this, ingestion, files.stream().map(StoredFile.class::cast).toList());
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
  StagedBatch receive(
      BatchIngestion ingestion,
      KeyedStream sent,
      UploadReadAhead bytes,
      Optional<UploadFile> file,
      Marking marking) {
    String name = sent.name();
    ParseConfig config =
        ingestion.config(file.map(UploadFile::path).orElseGet(ingestion.upload()::folder), 0);
    FileIO files = file.map(UploadFile::files).orElse(store.storage());
    UploadSource source =
        new UploadSource(
            name, sent.compression(), bytes, config.bodies() != Layout.PASSING, sent::plain);
    try {
      ParsedFile lines = parser(ingestion, config, files, marking).parse(List.of(source)).get(0);
      return ingestion.staged(lines, BatchFiles.isPartialExport(name) ? name : null, sent.key());
    } catch (DeltaForgeException e) {
      if (Attempt.isRefusal(e)) {
        // The bytes that were read ahead are gone afterwards.
        var unused = sent.key(() -> sent.compression().decompress(bytes));
      }
      throw e;
    } finally {
      sent.closeDecompressor();
    }
  }

  /**
   * Returns the checks that batches must pass now, or none if that deployment is still the last.
   */
  private LateChecks checksSince(Optional<byte[]> deployment) {
    return Arrays.equals(deployment.orElse(null), store.peekDeployment().orElse(null))
        ? new LateChecks(store, List.of())
        : checksOf(job.get());
  }

  private LateChecks checksOf(JobCode now) {
    return new LateChecks(
        store, Stream.concat(Stream.of(now), outgoingBeside(now).stream()).toList());
  }

  private Submitted accept(
      JointIngestion ingestion,
      List<BatchKeys> keys,
      List<List<StagedBatch>> files,
      LateChecks checks,
      ErrorCode ifRefused) {
    noteLines(keys, files);
    Batch batch = ingestion.batch(files, orderKinds, file -> checks.run(file, ifRefused));
    Accepted accepted = ingestion.accept(batch, ingestion.upload()::accept, ifRefused);
    hasBatches = true;
    return ingestion.submitted(accepted, files);
  }

  private static void noteLines(List<BatchKeys> keys, List<List<StagedBatch>> files) {
    for (int i = 0; i < keys.size(); i++) {
      keys.get(i).noteLines(files.get(i).stream().map(StagedBatch::lines).toList());
    }
  }

  /** As {@link Markings#begin}. */
  Marking markingOf(BatchIngestion ingestion, boolean isWholeBatch) {
    LongSupplier head =
        () -> ingestion.upload().outlook().map(Outlook::version).orElseGet(store::peekHead);
    return ingestion.isRepeat()
        ? Marking.NONE
        : markings.begin(ingestion.submission().id(), ingestion.input(), head, isWholeBatch);
  }

  private Parser parser(
      BatchIngestion ingestion, ParseConfig config, FileIO files, Marking marking) {
    ClassLoader loader = ingestion.job().graph().loader();
    return new Parser(ingestion.input(), loader, config, files, buffers, helperThreads)
        .marking(marking);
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
      String readFor) {}

  /**
   * An input as it was last deployed, which is enough to read its batches without its job.
   *
   * @param format that of its records
   */
  public record FormerInput(
      String format,
      String deleteMarker,
      Optional<String> orderField,
      boolean isCaseSensitive,
      boolean replacesSurrogates) {
    private record Unknown() {}

    @CaseSensitive
    private record UnknownAndCaseSensitive() {}

    @ReplacesSurrogates
    private record UnknownAndReplacing() {}

    @CaseSensitive
    @ReplacesSurrogates
    private record UnknownAndBoth() {}

    /**
     * Returns an input that is good for parsing, and has neither the job's class nor its checks.
     */
    public Input<?> standIn(String name) {
      InputLayout layout = Schemas.UNCHANGED.layoutOf(name, format);
      Class<? extends Record> type =
          replacesSurrogates
              ? (isCaseSensitive ? UnknownAndBoth.class : UnknownAndReplacing.class)
              : (isCaseSensitive ? UnknownAndCaseSensitive.class : Unknown.class);
      return new Input<>(
          name,
          type,
          layout.shape(),
          layout.keyFields(),
          deleteMarker,
          orderField,
          Optional.empty(),
          Optional.empty());
    }
  }

  /** Says that a try failed because something else went ahead of it, and is worth repeating. */
  static final class Overtaken extends DeltaForgeException {
    private static final long serialVersionUID = 1;

    Overtaken(String by, String id, DeltaForgeException failure) {
      super(
          ErrorCode.UNAVAILABLE,
          "%s went ahead of this try at batch '%s'. Send it again, under the same id."
              .formatted(by, id),
          failure);
    }
  }
}
