package dev.deltaforge.engine.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.ingest.Submission.Kind;
import dev.deltaforge.engine.ingest.part.Parsed;
import dev.deltaforge.engine.ingest.part.Recipe;
import dev.deltaforge.engine.ingest.source.FileSource;
import dev.deltaforge.engine.job.InputFormat;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.Layout;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One batch on its way in. Closing it deletes its files, unless they were accepted or kept.
 *
 * @param later the job that the store has when the batch is offered
 */
record Intake(
    Store store,
    JobCode job,
    Supplier<JobCode> later,
    Submission submission,
    Input<?> input,
    Upload upload)
    implements AutoCloseable {

  Intake(Store store, JobCode job, Supplier<JobCode> later, Submission submission) {
    this(store, job, later, submission, job.input(submission.input()), store.upload());
  }

  /** Says how to parse the batch, of which these files are known beforehand. */
  Recipe recipe(List<FileSource> files) {
    // To compress costs more than all the rest of ingest. It pays if the bodies cross a network,
    // or if they stay, as a snapshot's do.
    boolean compress = isSnapshot() || BatchFiles.isUrl(store.storage().location());
    return new Recipe(
        job.identity(),
        store.secret(),
        upload.folder(),
        compress ? Layout.BULKY : Layout.PASSING,
        isSnapshot() && !files.isEmpty() ? seenFiles() : null,
        files.stream().mapToLong(FileSource::size).sum());
  }

  Staged staged(Parsed lines) {
    return new Staged(input.name(), InputFormat.of(input), lines);
  }

  /** Returns the batch of these files, if it is fit for the job that the store has by now. */
  Batch batch(List<Staged> files) {
    Input<?> now = later.get().input(Optional.of(input.name()));
    files.forEach(file -> file.checkFits(now));
    Parsed lines = Parsed.join(files.stream().map(Staged::lines).toList());
    // A repeat deletes nothing, and must not be told that it was refused.
    if (submission.kind() == Kind.SNAPSHOT && store.acceptedAs(submission.id()).isEmpty()) {
      new SnapshotGuard(store, now).check(lines.parts());
    }
    return new Batch(
        submission.id(),
        input.name(),
        contentOf(lines),
        isSnapshot(),
        Instant.now(),
        lines.parts(),
        isSnapshot() ? files.stream().map(file -> file.lines().asFile()).toList() : List.of());
  }

  /**
   * Returns a batch of changes that does what the submission asks for, given the deletes that a
   * snapshot implies. Its content is that of the submission, so that a repeat is a duplicate.
   */
  Batch asChanges(Staged file, List<Part> deletes) {
    file.checkFits(later.get().input(Optional.of(input.name())));
    List<Part> parts = Stream.concat(file.lines().parts().stream(), deletes.stream()).toList();
    return new Batch(
        submission.id(), input.name(), contentOf(file.lines()), false, Instant.now(), parts);
  }

  @Override
  public void close() {
    upload.close();
  }

  private String contentOf(Parsed lines) {
    return (isSnapshot() ? "snapshot-" : "") + lines.content().text();
  }

  private boolean isSnapshot() {
    return submission.kind() != Kind.CHANGES;
  }

  /**
   * A pending snapshot lends nothing: its parts may be damaged, and this one meant to mend that.
   */
  private NavigableMap<String, Parsed> seenFiles() {
    return Backlog.read(store, input.name(), Backlog::hasSnapshot)
        ? new TreeMap<>()
        : store.lastSnapshot(input.name()).map(Parsed::filesOf).orElseGet(TreeMap::new);
  }
}
