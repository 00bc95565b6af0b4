package dev.deltaforge.formats.ingest;

import dev.deltaforge.engine.schema.BatchSchema.BatchContent;
import dev.deltaforge.engine.schema.SchemaRetirement;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.marker.Rebasing;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.protocol.Submitted.Refetch;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The ingestion of a batch, with a {@link BatchIngestion} for each of its inputs. They share one
 * upload, so all their guards hold at the batch's one place in the log.
 */
final class JointIngestion implements AutoCloseable {
  private final List<BatchIngestion> shares = new ArrayList<>();
  private boolean reliesOnSavedRefetch;
  private Refetch saved = Refetch.NONE;

  /** Takes over an ingestion that has written nothing yet. */
  void add(BatchIngestion share) {
    shares.add(shares.isEmpty() ? share : share.movedTo(upload()));
  }

  /** Answers a repeat with the saved URLs to fetch again, since it may not find them anew. */
  JointIngestion savingRefetch() {
    reliesOnSavedRefetch = true;
    return this;
  }

  List<BatchIngestion> shares() {
    return shares;
  }

  Upload upload() {
    return shares.get(0).upload();
  }

  /** Returns whether all but its lines is as in this accepted batch. */
  boolean mayRepeat(Receipt first) {
    List<Receipt> theirs = first.byInput();
    return theirs.size() == shares.size()
        && shares.stream().allMatch(share -> theirs.stream().anyMatch(share::mayRepeat));
  }

  /**
   * Returns the batch of each share's files, if it passes the guards and is fit for the job.
   *
   * @param check a further check of each file that is in a usable schema
   */
  Batch batch(
      List<List<StagedBatch>> files,
      Guards guards,
      Consumer<StagedBatch> check,
      ErrorCode ifStale) {
    List<Supplier<Batch>> guarded =
        IntStream.range(0, shares.size())
            .mapToObj(i -> shares.get(i).guard(files.get(i), guards, check, ifStale))
            .toList();
    return Batch.joining(guarded.stream().map(Supplier::get).toList());
  }

  /** Appends the batch to the log with the given function, for a request that has its files. */
  Accepted accept(Batch batch, Function<Batch, Accepted> append) {
    return accept(batch, append, ErrorCode.UNAVAILABLE);
  }

  /** As the other {@code accept}. Throws with this code if the files must be read again. */
  Accepted accept(Batch batch, Function<Batch, Accepted> append, ErrorCode code) {
    if (!shares.get(0).isRepeat() && shares.stream().anyMatch(it -> it.revisits().hasJudged())) {
      skippedRevisits().forEach(it -> upload().require(it.listingOnly()));
      upload().require(new RefetchIsSaved());
    }
    Accepted accepted;
    try (Rebasing rebasing = new Rebasing(shares.get(0).store(), code)) {
      upload().rebaseWith(rebasing::of);
      accepted = append.apply(batch);
    }
    for (Batch share : Batch.byInput(List.of(batch))) {
      SchemaRetirement.noteWritten(
          shares.get(0).store(), share.input(), BatchContent.versionOf(share.content()));
    }
    return accepted;
  }

  /** Returns the answer to the batch's producer. */
  Submitted submitted(Accepted accepted, List<List<StagedBatch>> files) {
    return answer(accepted, files, refetchOnceAccepted(accepted));
  }

  /** Answers a repeat whose files are gone, and which has named the first try's paths. */
  Submitted settled(Receipt first) {
    Accepted accepted = new Accepted(first.number(), true);
    return answer(accepted, List.of(), refetchOnceAccepted(accepted));
  }

  private Submitted answer(Accepted accepted, List<List<StagedBatch>> files, Refetch refetch) {
    ParsedFile all =
        ParsedFile.join(files.stream().flatMap(List::stream).map(StagedBatch::lines).toList());
    return new Submitted(
        accepted.inputVersion(),
        accepted.duplicate(),
        all.skipped(),
        all.gaps().lost(),
        shares.stream().mapToLong(it -> it.revisits().stale()).sum(),
        refetch,
        shares.stream().anyMatch(BatchIngestion::lacksNewFields),
        all.warnings(),
        accepted.duplicate() ? 0 : Part.noiseIn(all.parts()));
  }

  private Refetch refetchOnceAccepted(Accepted accepted) {
    Refetch now = refetch();
    return accepted.duplicate() && now.count() == 0 && reliesOnSavedRefetch
        ? shares.get(0).refetchLists().all()
        : now;
  }

  private void saveRefetch() {
    Refetch now = refetch();
    if (!now.equals(saved)) {
      shares.get(0).refetchLists().add(now);
      saved = now;
    }
  }

  private List<RevisitGuard> skippedRevisits() {
    return shares.stream()
        .filter(it -> it.submission().kind() == Kind.CHANGES_SKIPPING_REVISITS)
        .map(BatchIngestion::revisits)
        .filter(RevisitGuard::hasJudged)
        .toList();
  }

  private Refetch refetch() {
    List<Refetch> each = shares.stream().map(it -> it.revisits().refetch()).toList();
    return new Refetch(
        each.stream().mapToLong(Refetch::count).sum(),
        each.stream().flatMap(it -> it.urls().stream()).toList());
  }

  @Override
  public void close() {
    shares.stream().limit(1).forEach(BatchIngestion::close);
  }

  /**
   * Is checked after the guards, so the list of their last judgement is durable before the commit.
   */
  private final class RefetchIsSaved implements Precondition {
    @Override
    public void check() {
      saveRefetch();
    }

    @Override
    public boolean holdsAfter(long logged, List<Batch> sameEntry) {
      return true;
    }
  }
}
