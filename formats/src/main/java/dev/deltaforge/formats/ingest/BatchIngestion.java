package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.schema.BatchSchema;
import dev.deltaforge.engine.schema.BatchSchema.BatchContent;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.SchemaRetirement;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.parse.Parser.ParseConfig;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The ingestion of one batch. Closing it deletes its files, unless they were accepted or kept.
 *
 * @param outgoing the job that still publishes in place of {@code job}, if there is one
 * @param later present if this may be the store's first batch; returns the store's job at the time
 *     of the commit
 * @param schema the one in which its lines are parsed
 */
record BatchIngestion(
    Store store,
    JobCode job,
    Optional<JobName> outgoing,
    Optional<Supplier<JobCode>> later,
    Submission submission,
    Input<?> input,
    InputSchema schema,
    Upload upload)
    implements AutoCloseable {

  static BatchIngestion begin(
      Store store,
      JobCode job,
      Optional<JobName> outgoing,
      Optional<Supplier<JobCode>> later,
      Submission submission) {
    Input<?> input = job.input(submission.input());
    InputSchema now = new BatchSchema(store, job.identity(), input).save();
    InputSchema schema = firstTry(store, submission, now).map(now::asOf).orElse(now);
    return new BatchIngestion(
        store, job, outgoing, later, submission, input, schema, store.upload());
  }

  /** Says how to parse the batch, of which these files are known beforehand. */
  ParseConfig config(List<FileSource> files) {
    // Compression costs more than all the rest of ingest. It pays if the bodies cross a network,
    // or are those of a whole input.
    boolean compress = isSnapshot() || BatchFiles.isUrl(store.storage().location());
    return new ParseConfig(
        outgoing.orElse(null),
        schema,
        store.secret(),
        upload.folder(),
        compress ? Layout.BULKY : Layout.PASSING,
        files.stream().mapToLong(FileSource::size).sum());
  }

  StagedBatch staged(ParsedFile lines) {
    return new StagedBatch(
        input.name(), schema.format(), schema.number(), input.deleteMarker(), lines);
  }

  /** Returns the batch of these files, if it is fit for the job that the store has by now. */
  Batch batch(List<StagedBatch> files) {
    int version = checkSchemas(files);
    ParsedFile lines = ParsedFile.join(files.stream().map(StagedBatch::lines).toList());
    // A repeat deletes nothing, and must not be told that it was refused.
    if (isSnapshot() && store.acceptedAs(submission.id()).isEmpty()) {
      lines.gaps().checkNoneUnchanged();
      if (submission.kind() != Kind.CONFIRMED_SNAPSHOT) {
        lines.gaps().checkNoneFailed();
        upload.require(new SnapshotGuard(store, input, lines.parts()));
      }
    }
    if (submission.kind() == Kind.CHANGES
        && lines.gaps().otherUrlRevisits() > 0
        && store.acceptedAs(submission.id()).isEmpty()) {
      lines.gaps().checkNoOtherUrlRevisits();
    }
    if (!SchemaRetirement.claim(store, input.name(), version, upload.number())) {
      throw retired(version);
    }
    return new Batch(
        submission.id(),
        input.name(),
        contentOf(lines, version),
        isSnapshot(),
        Instant.now(),
        lines.parts());
  }

  /** Appends the batch to the log with the given function. */
  Accepted accept(Batch batch, Function<Batch, Accepted> append) {
    Accepted accepted = append.apply(batch);
    SchemaRetirement.noteWritten(store, input.name(), BatchContent.versionOf(batch.content()));
    return accepted;
  }

  @Override
  public void close() {
    upload.close();
  }

  /**
   * Refuses files that a deployment has made obsolete since they were parsed, and returns the
   * batch's schema version.
   */
  private int checkSchemas(List<StagedBatch> files) {
    if (later.isEmpty()) {
      return checkSchemas(files, input);
    }
    // The first check spares the store a seal for a batch that is refused anyway.
    checkSchemas(files, later.get().get().input(Optional.of(input.name())));
    Schemas.seal(store);
    return checkSchemas(files, later.get().get().input(Optional.of(input.name())));
  }

  private int checkSchemas(List<StagedBatch> files, Input<?> declared) {
    InputSchema now = Schemas.peek(store).of(declared);
    for (StagedBatch file : files) {
      if (file.input().equals(input.name())
          && now.usage().retired().contains(file.schemaVersion())) {
        throw retired(file.schemaVersion());
      }
      checkFits(file, declared, now);
    }
    Optional<Integer> firstTry = firstTry(store, submission, now);
    if (firstTry.isPresent()) {
      return firstTry.get();
    }
    for (StagedBatch file : files) {
      if (!now.losesNothingIn(file.schemaVersion())) {
        throw new DeltaForgeException(
            codeIfOvertaken(file.schemaVersion()),
            """
            The input '%s' gained a field while batch '%s' was being sent, and the batch would \
            lack it. None of the batch was accepted. Send its files again."""
                .formatted(input.name(), submission.id()));
      }
    }
    return files.stream().mapToInt(StagedBatch::schemaVersion).max().orElse(now.number());
  }

  private static void checkFits(StagedBatch file, Input<?> declared, InputSchema schema) {
    String wanted = declared.name();
    if (!file.input().equals(wanted)
        || !schema.has(file.schemaVersion())
        || !file.format().equals(schema.asOf(file.schemaVersion()).format())) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          A file was read for the input '%s' as %s, but the batch is for '%s' as %s. \
          None of the batch was accepted. Send its files again."""
              .formatted(file.input(), file.format(), wanted, schema.format()));
    }
    String marker = Objects.requireNonNullElse(schema.deleteMarker(), declared.deleteMarker());
    if (!marker.equals(file.deleteMarker())) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          A file was read with the delete marker '%s', but the input '%s' now has '%s'. \
          None of the batch was accepted. Send its files again."""
              .formatted(file.deleteMarker(), wanted, marker));
    }
  }

  private DeltaForgeException retired(int version) {
    return new DeltaForgeException(
        codeIfOvertaken(version),
        """
        Batch '%s' was read in a schema of the input '%s' that has since been retired with its \
        deployment. None of the batch was accepted. Send its files again."""
            .formatted(submission.id(), input.name()));
  }

  /** A retry helps only if the request carries the lines, and not just receipts for them. */
  private ErrorCode codeIfOvertaken(int version) {
    return version == schema.number() ? ErrorCode.UNAVAILABLE : ErrorCode.BAD_USAGE;
  }

  /** Returns the schema version in which this id was accepted, if that can make a difference. */
  private static Optional<Integer> firstTry(Store store, Submission submission, InputSchema now) {
    return now.number() == 0
        ? Optional.empty()
        : store.contentOf(submission.id()).map(BatchContent::versionOf).filter(now::has);
  }

  private String contentOf(ParsedFile lines, int version) {
    return BatchContent.inVersion(
        (isSnapshot() ? "snapshot-" : "") + lines.content().text(), version);
  }

  private boolean isSnapshot() {
    return submission.kind().isSnapshot();
  }
}
