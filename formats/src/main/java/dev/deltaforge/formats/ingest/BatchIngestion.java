package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.OrderNote;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.schema.BatchSchema.BatchContent;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.SchemaRetirement;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.FileKeys.FileKey;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.parse.Parser.LiveJob;
import dev.deltaforge.formats.parse.Parser.OtherJob;
import dev.deltaforge.formats.parse.Parser.ParseConfig;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.Reading;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.store.StorageClock;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The ingestion of a batch's lines for one input. Closing it deletes its files, unless they were
 * accepted or kept.
 *
 * @param job the one by whose rules the lines are read
 * @param other a second job that may read the batch, as while it is built
 * @param later present if this may be the store's first batch; returns the store's job at the time
 *     of the commit
 * @param schema the one in which its lines are parsed
 * @param earlier the batch that had this id, of whichever input, when this one began
 * @param lacksNewFields whether this repeats a batch whose schema kept less than is kept now
 * @param function as {@link InputJobs#function}
 */
record BatchIngestion(
    Store store,
    JobCode job,
    Optional<OtherJob> other,
    Optional<Supplier<JobCode>> later,
    Submission submission,
    Input<?> input,
    InputSchema schema,
    Optional<Receipt> earlier,
    boolean lacksNewFields,
    Upload upload,
    RevisitGuard revisits,
    InputFunction function,
    LiveJob live,
    FunctionFence fence)
    implements AutoCloseable {

  static BatchIngestion begin(
      Store store,
      InputJobs jobs,
      Optional<Supplier<JobCode>> later,
      Submission submission,
      Optional<Receipt> earlier,
      BatchAttempt attempt,
      KeptKeys.Owners owners,
      FunctionFence fence) {
    jobs.requireKnownChecks();
    Input<?> input = jobs.input();
    InputSchema schema = jobs.schemaIn(store).save();
    return new BatchIngestion(
        store,
        jobs.reader(),
        jobs.otherForParser(),
        later,
        submission,
        input,
        schema,
        earlier,
        false,
        store.upload(attempt),
        new RevisitGuard(new InputKeys(store, input.name(), schema.key()), owners),
        jobs.function(),
        jobs.liveIn(schema),
        fence);
  }

  /** Begins a {@link RepeatedBatch} of the batch that has this receipt. */
  static BatchIngestion repeat(
      Store store,
      JobCode job,
      Submission submission,
      Input<?> input,
      InputSchema now,
      Receipt first,
      KeptKeys.Owners owners) {
    // The id may be a quarantine's, which has no version.
    int version = new RepeatedBatch(first).schemaVersion();
    InputSchema then = now.has(version) ? now.asOf(version) : now;
    int live = now.has(version) ? BatchContent.liveVersionOf(first.content()) : now.number();
    long since = InputFunction.of(job, input.name()).since();
    return new BatchIngestion(
        store,
        job,
        Optional.empty(),
        Optional.empty(),
        submission,
        input,
        then,
        Optional.of(first),
        !now.losesNothingIn(then.number()),
        store.upload(),
        new RevisitGuard(new InputKeys(store, input.name(), then.key()), owners),
        new InputFunction(0, since),
        new LiveJob(live, since, since),
        null);
  }

  /** Returns this ingestion with another upload in place of its own, which must be unused. */
  BatchIngestion movedTo(Upload shared) {
    upload.close();
    return new BatchIngestion(
        store,
        job,
        other,
        later,
        submission,
        input,
        schema,
        earlier,
        lacksNewFields,
        shared,
        revisits,
        function,
        live,
        fence);
  }

  boolean isRepeat() {
    return earlier.filter(first -> first.input().equals(input.name())).isPresent();
  }

  /** Returns false if the input is as an earlier job had it, so that no task can find it. */
  boolean hasDeclaredInput() {
    return job.hasInput(input.name())
        && job.input(Optional.of(input.name())).orderField().equals(input.orderField());
  }

  /** Returns whether all but its lines is as in this accepted batch. */
  boolean mayRepeat(Receipt first) {
    return first.input().equals(input.name()) && new RepeatedBatch(first).isOfKind(isSnapshot());
  }

  /** Says how to parse the batch, of which these files are known beforehand. */
  ParseConfig config(List<FileSource> files) {
    return config(upload.folder(), files.stream().mapToLong(FileSource::size).sum());
  }

  ParseConfig config(String destination, long knownBytes) {
    // Compression costs more than all the rest of ingest. It pays if the bodies cross a network,
    // or are those of a whole input.
    boolean compress = isSnapshot() || BatchFiles.isUrl(store.storage().location());
    return new ParseConfig(
        other.orElse(null),
        schema,
        store.secret(),
        destination,
        compress ? Layout.BULKY : Layout.PASSING,
        knownBytes,
        isRepeat()
            ? new RepeatedBatch(earlier.orElseThrow()).reading()
            : isSnapshot() ? Reading.NEW_SNAPSHOT : Reading.NEW,
        live);
  }

  List<StagedBatch> staged(List<ParsedFile> parsed, List<FileSource> files) {
    String partialExport =
        files.stream()
            .map(FileSource::name)
            .filter(BatchFiles::isPartialExport)
            .findFirst()
            .orElse(null);
    return parsed.stream().map(lines -> staged(lines, partialExport, null)).toList();
  }

  StagedBatch staged(ParsedFile lines, String partialExport, FileKey fileKey) {
    return new StagedBatch(
        input.name(),
        schema.format(),
        schema.number(),
        input.deleteMarker(),
        input.orderField().orElse(null),
        lines,
        isRepeat(),
        Stream.concat(
                Stream.of(job.identity()),
                other.map(OtherJob::checker).stream().map(JobName::identity))
            .map(LateChecks::nameOf)
            .toList(),
        partialExport,
        fileKey,
        submission.id(),
        function);
  }

  /**
   * Has these files pass the guards. The result makes their batch, if that is fit for the job which
   * the store has by then. It may seal the schemas for good, so every other refusal comes first.
   *
   * @param check a further check of each file that is in a usable schema
   * @param ifStale the code of a refusal after which the files must be read again
   */
  Supplier<Batch> guard(
      List<StagedBatch> files, Guards guards, Consumer<StagedBatch> check, ErrorCode ifStale) {
    if (isRepeat()) {
      return () -> repeated(files);
    }
    // The guards read the files' keys, and so must get no file of another shape.
    if (!files.stream()
        .allMatch(it -> it.input().equals(input.name()) && it.format().equals(schema.format()))) {
      checkSchemas(files, declaredNow());
    }
    ParsedFile lines = ParsedFile.join(files.stream().map(StagedBatch::lines).toList());
    fence.of(input.name(), files, ifStale).ifPresent(upload::require);
    var keys = new InputKeys(store, input.name(), schema.key());
    if (Part.noiseIn(lines.parts()) > 0) {
      upload.require(
          new RedactionGuard(keys, guards.removals(), lines.parts(), submission, ifStale));
    }
    upload.require(guards.orderKinds().guard(input, lines, submission.kind().resetsOrder()));
    if (!isSnapshot()) {
      upload.require(
          guards.losingLines().guard(keys, lines, submission.noise() == Submission.Noise.EXACT));
    }
    // A repeat deletes nothing, and must not be told that it was refused.
    Stamp newest =
        isSnapshot() && store.acceptedAs(submission.id()).isEmpty()
            ? guardSnapshot(files, lines)
            : Stamp.NONE;
    List<Part> parts = partsOf(lines);
    if (hasRevisits(lines)
        && submission.kind() == Kind.CHANGES
        && store.acceptedAs(submission.id()).isEmpty()) {
      upload.require(revisits);
    }
    // Before any file leaves the inbox.
    upload.checkNotRefused();
    Duration lag = clockLagFor(lines);
    return () -> batch(lines, parts, checkSchemas(files, check), lag, newest);
  }

  /** Returns the value that is to date its deletes, if any. */
  private Stamp guardSnapshot(List<StagedBatch> files, ParsedFile lines) {
    lines.gaps().checkNoneUnchanged();
    Kind kind = submission.kind();
    if (kind.isConfirmed() && !SnapshotGuard.checksOrder(kind, lines)) {
      return Stamp.NONE;
    }
    SnapshotGuard guard =
        new SnapshotGuard(store, input, live.schemaVersion(), lines, kind, upload);
    if (!kind.isConfirmed()) {
      guard.refuseTogether(
          lines.gaps()::checkNoneFailed,
          () ->
              files.stream()
                  .map(StagedBatch::partialExport)
                  .filter(Objects::nonNull)
                  .forEach(BatchFiles::checkNoPartialExport));
    }
    upload.require(guard);
    return guard.date();
  }

  /**
   * Returns what to add to this machine's time to date a batch. A run ignores the time in a record
   * that is far ahead of that date, so a slow clock would let older lines win.
   */
  private Duration clockLagFor(ParsedFile lines) {
    return input.orderField().filter(schema.current().names()::contains).isPresent()
            && !lines.orderKinds().contains(Stamp.Kind.NUMBER)
        ? StorageClock.lagBehind(store.storage())
        : Duration.ZERO;
  }

  RefetchLists refetchLists() {
    return new RefetchLists(store.storage(), submission.id());
  }

  /** Returns the parts under which these lines are accepted. */
  private List<Part> partsOf(ParsedFile lines) {
    return hasRevisits(lines)
        ? revisits.judge(lines.parts(), upload, refetchLists())
        : lines.parts();
  }

  private Batch batch(ParsedFile lines, List<Part> parts, int version, Duration lag, Stamp newest) {
    if (!SchemaRetirement.claim(store, input.name(), version, upload.number())) {
      throw retired(version);
    }
    String content = RepeatedBatch.contentOf(lines, input, submission.kind(), version);
    if (live.schemaVersion() != version) {
      content =
          ContentNotes.with(content, ContentNotes.LIVE, Integer.toString(live.schemaVersion()));
    }
    if (lines.deletes().haveDates()) {
      content = OrderNote.withHighestDate(content, lines.deletes().highestDate());
    } else if (!lines.deletes().mayOccur() && input.reading().isPresent()) {
      content = ContentNotes.with(content, ContentNotes.DELETES, "none");
    }
    return new Batch(
        submission.id(),
        input.name(),
        RedactionGuard.noted(OrderNote.withNewest(content, newest), submission.noise()),
        isSnapshot(),
        Instant.now().plus(lag),
        parts);
  }

  @Override
  public void close() {
    upload.close();
  }

  /** Returns a batch that the log takes for a duplicate if the lines are the same, or refuses. */
  private Batch repeated(List<StagedBatch> files) {
    RepeatedBatch repeat = new RepeatedBatch(earlier.orElseThrow());
    ParsedFile lines = ParsedFile.join(files.stream().map(StagedBatch::lines).toList());
    boolean isSame =
        files.stream().allMatch(file -> file.input().equals(input.name()))
            && repeat.hasSame(lines, input, isSnapshot());
    if (!isSame
        && files.stream()
            .anyMatch(
                file ->
                    file.schemaVersion() != schema.number()
                        || !Optional.ofNullable(file.orderField()).equals(input.orderField()))) {
      throw new BatchRefusedException(
          ErrorCode.ID_REUSED,
          """
          Batch '%s' was accepted before, as input version %d. These files were staged in another \
          schema or order, and so cannot be compared with it. Nothing changed. To have them compared, stage \
          them again with the batch's id in the header DeltaForge-Batch."""
              .formatted(submission.id(), repeat.first().number()));
    }
    if (isSame
        && submission.noise() == Submission.Noise.EXACT
        && !RedactionGuard.isExact(repeat.first().content())) {
      throw new BatchRefusedException(
          ErrorCode.ID_REUSED,
          """
          Batch '%s' was accepted as input version %d, but not as an exact one, so its lines may not \
          have replaced the kept records. Nothing changed. Send it under a new id."""
              .formatted(submission.id(), repeat.first().number()));
    }
    if (!isSame && repeat.isOfKind(isSnapshot()) && repeat.isOfEarlierRelease()) {
      throw new BatchRefusedException(
          ErrorCode.ID_REUSED,
          """
          Batch '%s' was accepted as input version %d by an earlier release, which may have made \
          other records of the same files, so the two cannot be compared. Nothing changed. If these \
          are the same files, that batch stands: do not send them under another id."""
              .formatted(submission.id(), repeat.first().number()));
    }
    if (isSame && hasRevisits(lines)) {
      // The other files of a repeat are not kept, and the log has their lines already.
      var kept = files.stream().map(StagedBatch::lines).filter(this::hasRevisits).toList();
      revisits.judgeRepeat(ParsedFile.join(kept).parts());
    }
    String content = isSame ? repeat.first().content() : "other";
    return new Batch(
        submission.id(), input.name(), content, isSnapshot(), Instant.now(), List.of());
  }

  /**
   * Refuses files that a deployment has made obsolete since they were parsed, and returns the
   * batch's schema version.
   */
  private int checkSchemas(List<StagedBatch> files, Consumer<StagedBatch> check) {
    // The first check spares the store a seal for a batch that is refused anyway.
    int version = checkSchemas(files, declaredNow());
    files.forEach(check);
    if (later.isEmpty()) {
      return version;
    }
    Schemas.seal(store);
    return checkSchemas(files, declaredNow());
  }

  private Input<?> declaredNow() {
    return later.isEmpty() ? input : later.get().get().input(Optional.of(input.name()));
  }

  private int checkSchemas(List<StagedBatch> files, Input<?> declared) {
    // Whoever accepts a handover has just looked, and only these guards may have taken long since.
    boolean hasJustLooked =
        upload.outlook().isPresent()
            && later.isEmpty()
            && !isSnapshot()
            && files.stream().noneMatch(it -> hasRevisits(it.lines()));
    InputSchema now = (hasJustLooked ? Schemas.known(store) : Schemas.peek(store)).of(declared);
    for (StagedBatch file : files) {
      if (file.input().equals(input.name())
          && now.usage().retired().contains(file.schemaVersion())) {
        throw retired(file.schemaVersion());
      }
      checkFits(file, declared, now);
    }
    int version = files.stream().mapToInt(StagedBatch::schemaVersion).max().orElse(now.number());
    for (StagedBatch file : files) {
      if (!now.losesNothingIn(file.schemaVersion())) {
        throw new SendAgainException(
            codeIfOvertaken(file.schemaVersion()),
            """
            The input '%s' gained a field or a double while batch '%s' was being sent, and the \
            batch would lack it. None of the batch was accepted. Send its files again."""
                .formatted(input.name(), submission.id()));
      } else if (!now.losesNothingIn(version, file.schemaVersion())) {
        // A repeat is parsed in one version, and so could never give this batch's content.
        throw new SendAgainException(
            ErrorCode.EXPIRED,
            """
            The input '%s' lost a field while the files of batch '%s' were being staged. \
            None of the batch was accepted. Send its files again."""
                .formatted(input.name(), submission.id()));
      }
    }
    return version;
  }

  private static void checkFits(StagedBatch file, Input<?> declared, InputSchema schema) {
    String wanted = declared.name();
    if (!file.input().equals(wanted)
        || !schema.has(file.schemaVersion())
        || !file.format().equals(schema.asOf(file.schemaVersion()).format())) {
      throw new SendAgainException(
          file.input().equals(wanted) ? ErrorCode.EXPIRED : ErrorCode.BAD_USAGE,
          """
          A file was read for the input '%s' as %s, but the batch is for '%s' as %s. \
          None of the batch was accepted. Send its files again."""
              .formatted(file.input(), file.format(), wanted, schema.format()));
    }
    if (file.repeat()) {
      throw new SendAgainException(
          ErrorCode.BAD_USAGE,
          """
          A file was staged as the repeat of another batch, and so was not checked. \
          None of the batch was accepted. Send its files again, with this batch's id.""");
    }
    String marker = Objects.requireNonNullElse(schema.deleteMarker(), declared.deleteMarker());
    if (!marker.equals(file.deleteMarker())) {
      throw new SendAgainException(
          ErrorCode.EXPIRED,
          """
          A file was read with the delete marker '%s', but the input '%s' now has '%s'. \
          None of the batch was accepted. Send its files again."""
              .formatted(file.deleteMarker(), wanted, marker));
    }
  }

  private DeltaForgeException retired(int version) {
    return new SendAgainException(
        codeIfOvertaken(version),
        """
        Batch '%s' was read in a schema of the input '%s' that has since been retired with its \
        deployment. None of the batch was accepted. Send its files again."""
            .formatted(submission.id(), input.name()));
  }

  /** A retry helps only if the request carries the lines, and not just receipts for them. */
  private ErrorCode codeIfOvertaken(int version) {
    return version == schema.number() ? ErrorCode.UNAVAILABLE : ErrorCode.EXPIRED;
  }

  /** Returns whether these lines are to be compared with the kept pages. */
  boolean hasRevisits(ParsedFile lines) {
    return !isSnapshot() && lines.gaps().unchanged().records() > 0;
  }

  private boolean isSnapshot() {
    return submission.kind().isSnapshot();
  }
}
