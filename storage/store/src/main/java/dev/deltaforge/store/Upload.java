package dev.deltaforge.store;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.store.clean.TakenFiles;
import dev.deltaforge.store.clean.TakenFiles.Fate;
import dev.deltaforge.store.clean.TakenFiles.Taken;
import dev.deltaforge.store.clean.TakenList;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.metadata.UploadContext;
import dev.deltaforge.store.model.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A folder for the files of one batch, until it is accepted. Thread-safe. */
public final class Upload implements AutoCloseable {
  private final Storage storage;
  private final BatchLog batches;
  private final UploadHold hold;
  private final Backlog backlog;
  private final Workspace workspace;
  private final String folder;
  private final BatchAttempt attempt;
  private final List<Runnable> whenClosed = new ArrayList<>();
  private String offeredId;
  private boolean isShared;
  private boolean isRefused;
  private Precondition precondition = Precondition.NONE;
  private UnaryOperator<Batch> rebase = UnaryOperator.identity();

  Upload(
      Storage storage,
      BatchLog batches,
      UploadHold hold,
      Backlog backlog,
      LongSupplier number,
      BatchAttempt attempt) {
    this.attempt = attempt;
    this.storage = storage;
    this.batches = batches;
    this.hold = hold;
    this.backlog = backlog;
    this.workspace = new Workspace(storage);
    this.folder =
        attempt
            .outlook()
            .map(UploadContext::upload)
            .orElseGet(() -> Folders.UPLOADS + "/" + Folders.uniqueName(number.getAsLong()));
  }

  /** Returns the folder, which exists. The batch's files lie directly in it. */
  public String folder() {
    return workspace.made(folder);
  }

  /** Returns the number by which it can be {@linkplain Store#fenceUploads fenced}. */
  public long number() {
    return Folders.numberIn(folder);
  }

  /** Keeps the files when this closes, for a batch of another upload to adopt within a day. */
  public synchronized void keep() {
    offeredId = "";
    workspace.mayBeNamed(true);
  }

  /** Says that other processes may work on this upload too, so that this one deletes nothing. */
  public synchronized void share() {
    isShared = true;
  }

  /** Returns whether it has been offered to the log, and may be in it. */
  public boolean mayBeAccepted() {
    return workspace.mayBeNamed();
  }

  /** Returns what its attempt was told of the logs. */
  public Optional<UploadContext> outlook() {
    return attempt.outlook();
  }

  /** Returns where {@link #take} puts what it takes under this name. */
  public String placeOf(String name) {
    return TakenFiles.pathIn(folder(), name);
  }

  /**
   * Moves a file or folder here from the inbox, and returns whether it was there. From then on only
   * clean-up deletes this upload, since another try at the batch may name what it took.
   */
  public synchronized boolean take(String path, String name) {
    isShared = true;
    return storage.inbox().orElseThrow().move(path, placeOf(name));
  }

  /** Returns what other tries took under such names and was not accepted, the newest first. */
  public List<Taken> findTaken(Predicate<String> names) {
    return TakenFiles.of(storage, batches)
        .map(it -> it.findUnaccepted(names, folder))
        .orElse(List.of());
  }

  /** Returns whether a taken file or folder lies in an upload that no batch can adopt any more. */
  public boolean isGivenUp(String taken) {
    return TakenFiles.isTaken(taken)
        && (Folders.numberIn(Folders.parentOf(taken)) < batches.knownUploadFence()
            || Fate.RELEASED.holdsFor(storage, Folders.parentOf(taken)));
  }

  /** Keeps the try that took something from giving it back. Returns false if that is too late. */
  public boolean holdInPlace(String taken) {
    String holder = Folders.parentOf(taken);
    // If clean-up has taken the folder away, the log refuses the batch.
    return Fate.SHARED.choose(storage, holder)
        || !storage.confirm(() -> Fate.RELEASED.holdsFor(storage, holder));
  }

  /**
   * Returns whether what it took may go back to the inbox: a seal or one of its conditions has kept
   * it out of the log, and no other try can name those files any more.
   */
  public synchronized boolean release() {
    return (isRefused
            || (hasMetSeal() && (offeredId == null || batches.receipt(offeredId).isEmpty())))
        && Fate.RELEASED.choose(storage, folder);
  }

  /** Returns whether this process knows that the log accepts nothing more. */
  public boolean hasMetSeal() {
    return batches.gate().sealIn(batches.known()).isPresent();
  }

  /**
   * Records which taken files the batch consists of, by the paths that they have once taken. If
   * this upload is accepted, clean-up deletes these, and returns any others to the inbox.
   *
   * @param content identifies the batch's input and lines
   * @param checksums {@linkplain TakenList#checksumOf those} of the files that a producer could
   *     replace
   */
  public void listTaken(
      String batchId, String content, Map<String, FileStatus> files, Map<String, Long> checksums) {
    Map<String, Map<String, Long>> sums = byHolder(checksums);
    byHolder(files)
        .forEach(
            (holder, held) ->
                new TakenList(batchId, folder, held, sums.get(holder), content)
                    .saveIn(storage, holder));
  }

  private static <T> Map<String, Map<String, T>> byHolder(Map<String, T> files) {
    Map<String, Map<String, T>> byHolder = new TreeMap<>();
    files.forEach(
        (path, value) -> {
          int end = path.indexOf('/', Folders.UPLOADS.length() + 1);
          byHolder
              .computeIfAbsent(path.substring(0, end), holder -> new TreeMap<>())
              .put(path.substring(end + 1), value);
        });
    return byHolder;
  }

  /** Checks the condition now, and has {@link #accept} see to it at the batch's place as well. */
  public synchronized void require(Precondition condition) {

    condition.check();
    precondition = precondition.and(condition);
  }

  /** Has {@link #close} free something that a condition needs until then. */
  public synchronized void whenClosed(Runnable action) {
    whenClosed.add(action);
  }

  /** Takes what moves a batch's markers to a later version, if clean-up passes their basis. */
  public synchronized void rebaseWith(UnaryOperator<Batch> function) {
    rebase = function;
  }

  /** Throws if its request is known to have been refused, as {@link #accept} would. */
  public void checkNotRefused() {
    attempt.checkNotRefused(batches);
  }

  /**
   * Puts the batch in the log, unless it is there. Its files must be finished, and be those of this
   * upload, or of {@linkplain #keep kept} uploads that no other batch has adopted.
   *
   * <p>After {@code UNAVAILABLE} the batch is there once or not at all, and may be offered again.
   */
  public synchronized Accepted accept(Batch batch) {
    if (offeredId != null && !offeredId.equals(batch.id())) {
      throw new IllegalStateException("This upload belongs to another batch.");
    }
    if (batch.operation() == null) {
      Backlog.checkPartsOf(batch);
      backlog.admit(batch.id());
      hold.pass();
    }
    offeredId = batch.id();
    isRefused = false;
    workspace.mayBeNamed(true);
    Receipt receipt = offer(batch);
    boolean own = receipt.upload().equals(folder);
    workspace.mayBeNamed(own);
    if (receipt.holdsOnlyPlace()) {
      throw new BatchRefusedException(
          ErrorCode.ID_REUSED,
          """
          Batch '%s' was accepted by a store that this one replaces, and has been salvaged. Its \
          receipt is lost, so the two cannot be compared. Nothing changed. If this is a repeat, \
          that batch stands: do not send it under another id."""
              .formatted(batch.id()));
    } else if (!receipt.content().equals(batch.content())
        || !receipt.input().equals(batch.input())) {
      throw new BatchRefusedException(
          ErrorCode.ID_REUSED,
          """
          Cannot accept batch '%s': that id was accepted before, as input version %d, with other \
          content. None of this batch was accepted. If it is meant to be another batch, submit it \
          under a new id. Do not do that with the same files as before an upgrade: an odd record \
          of a WARC, CSV or Parquet file may only be read otherwise now. But earlier releases \
          skipped names such as _day=1 and _a.csv, so send just those under a new id."""
              .formatted(batch.id(), receipt.number()));
    }
    return new Accepted(receipt.number(), !own);
  }

  private Receipt offer(Batch batch) {
    for (Batch offered = rebase.apply(batch); ; ) {
      try {
        return batches.accept(
            folder, offered, precondition.whenRefusing(() -> isRefused = true), attempt);
      } catch (DeltaForgeException e) {
        Batch moved = e instanceof SendAgainException ? rebase.apply(offered) : offered;
        if (moved.equals(offered)) {
          throw e;
        }
        offered = moved;
      }
    }
  }

  /** Deletes the files, unless the batch was accepted with them, or may yet be. */
  @Override
  public synchronized void close() {
    whenClosed.forEach(Runnable::run);
    if (!isShared) {
      workspace.tidy();
    }
  }

  /**
   * Says that a batch is durable, and in the log.
   *
   * @param inputVersion the first input version that has it
   * @param duplicate whether an earlier submission had put it there, so that nothing changed
   */
  public record Accepted(long inputVersion, boolean duplicate) {}
}
