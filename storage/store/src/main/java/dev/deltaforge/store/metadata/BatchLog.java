package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FilesGoneException;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.PackName;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.Register;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.GroupCommitter.BatchProposal;
import dev.deltaforge.store.metadata.GroupCommitter.Place;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.StoreIdentity;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The accepted batches, in their one order. Input version n is batches 1 to n. Thread-safe. */
public final class BatchLog implements AutoCloseable {
  private static final int MOST_CHECKS = 20;

  private final Storage storage;
  private final CommitLog log;
  private final BatchTail tail;
  private final GroupCommitter committer;
  private final BatchGate gate;

  BatchLog(
      Storage storage,
      CommitLog log,
      Register<RetentionState> retentionState,
      StoreIdentity identity) {
    this.gate = new BatchGate(storage, identity);
    this.storage = storage;
    this.log = log;
    this.tail = new BatchTail(storage, log, retentionState);
    this.committer = new GroupCommitter(storage, log, tail, gate);
  }

  static void create(CommitLog log) {
    log.create(SavedJson.write(BatchEntry.FIRST), new byte[0]);
  }

  public BatchGate gate() {
    return gate;
  }

  /**
   * From now on a lost entry reads as one whose receipts {@linkplain Receipt#holdsOnlyPlace hold
   * only places}. Only for a store that is being replaced, which may then be sealed and no more.
   *
   * @param published gives the newest readable version's input version
   */
  public void readPastLostEntries(LongSupplier published) {
    tail.readPastLostEntries(published);
  }

  public boolean readsPastLostEntries() {
    return tail.readsPastLostEntries();
  }

  /** Returns the slots of the entries that it has read past. */
  public NavigableSet<Long> lostSlots() {
    return tail.lostUpTo(log.head());
  }

  /** Commits a change to the seal, anew after each lost race. */
  public void seal(Function<Optional<Seal>, Seal> change) {
    if (lostSlots().contains(log.knownHead())) {
      throw new DamagedFileException(
          Folders.LOGS, "the last entry of the batch log is lost, and may have been a seal");
    }
    committer.seal(change);
  }

  /** Returns the confirmed last entry. */
  public BatchEntry head() {
    return tail.advanceTo(log.head()).getValue();
  }

  /** Returns an entry that is confirmed, and almost always the last. See {@link CommitLog#peek}. */
  public BatchEntry peek() {
    return tail.advanceTo(log.peek()).getValue();
  }

  /** Returns the slot, at most the given one, before which entries can be archived and dropped. */
  public long firstSpared(long slot) {
    return log.firstSpared(slot);
  }

  /** Returns the last entry that this process has seen confirmed. */
  public BatchEntry known() {
    return tail.advanceTo(log.knownHead()).getValue();
  }

  /** Returns how many batches this process knows to be accepted. */
  public long knownAccepted() {
    return tail.advanceTo(log.knownHead()).getValue().accepted();
  }

  /**
   * Returns the {@link Batch#weight} of the batches that this process knows after an input version.
   * An entry that the version divides counts with all its further parts.
   */
  public long knownWeightAfter(long inputVersion) {
    return knownAccepted() - inputVersion + tail.totalsAfter(inputVersion).furtherParts();
  }

  /** As {@link #knownWeightAfter}, for the bytes of their uploads. */
  public long knownBytesAfter(long inputVersion) {
    return tail.totalsAfter(inputVersion).bytes();
  }

  /** Returns a count that rises by the bytes of each batch that this process learns of. */
  public long knownBytesSoFar() {
    return tail.bytesSoFar();
  }

  /** Returns whether so many refusals wait in this process's memory for clean-up. */
  public boolean holdsRefusals(long count) {
    return tail.holdsRefusals(count);
  }

  /** Returns the upload fence as this process last saw it. */
  public long knownUploadFence() {
    return tail.advanceTo(log.knownHead()).getValue().uploadFence();
  }

  /** Returns by their slots all confirmed entries that are not archived, and at least one. */
  public NavigableMap<Long, BatchEntry> entries() {
    return tail.upTo(log.head());
  }

  /**
   * Gives the batch its place, unless its id has one, and returns that id's receipt. If this
   * throws, the batch may have been accepted, or may yet be.
   */
  public Receipt accept(
      String upload, Batch batch, Precondition precondition, BatchAttempt attempt) {
    Set<String> adopted = uploadsOf(batch);
    adopted.remove(upload);
    adopted.removeIf(PackName::isPack);
    for (int checks = 0; checks < MOST_CHECKS; checks++) {
      CheckedPlace place =
          new CheckedPlace(precondition, adopted.isEmpty() ? () -> true : nothingMoreIsArchived());
      if (!isWholeIn(adopted, batch) || new SpentUploads(storage).anyAmong(adopted)) {
        // A repeat's files may be gone because its batch has been published.
        return receipt(batch.id()).orElseThrow(() -> new FilesGoneException(null));
      }
      Optional<Receipt> receipt = offer(new BatchProposal(batch, upload, adopted, place, attempt));
      if (receipt.isEmpty() && batch.source() != null && !head().isContinuedBy(List.of(), batch)) {
        throw new DeltaForgeException(
            ErrorCode.LOST_RACE,
            "Batch '%s' does not start where its source stands. None of it was accepted."
                .formatted(batch.id()));
      } else if (receipt.isEmpty() && batch.oldestBasis() < knownBasisFence()) {
        throw new SendAgainException(
            ErrorCode.UNAVAILABLE,
            "Clean-up has overtaken batch '%s'. None of it was accepted. Send it again."
                .formatted(batch.id()));
      } else if (receipt.isPresent() || !place.wasRefused) {
        // If only this request's own upload is too old, a repeat gets a new one.
        return receipt.orElseThrow(
            () ->
                Folders.numberIn(upload) < lowestUploadNumber()
                    ? BatchProposal.refusal(batch)
                    : new FilesGoneException(null));
      }
      try {
        precondition.check();
      } catch (DeltaForgeException refused) {
        // Another try at this id may have got in meanwhile.
        return receipt(batch.id()).orElseThrow(() -> refused);
      }
    }
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        """
        Cannot accept batch '%s': other batches kept changing its input while it was checked. \
        Send it again. If it needs no check, give a snapshot --confirm --reset-order."""
            .formatted(batch.id()));
  }

  /**
   * As {@link #accept}, for a batch without files that must get a number of at most {@code
   * lastPlace}. If this returns nothing, the batch was refused and may be offered again.
   */
  public Optional<Receipt> acceptBy(
      long lastPlace, String upload, Batch batch, BatchAttempt attempt) {
    Place place = (logged, sameEntry) -> logged + sameEntry.size() < lastPlace;
    return committer.offer(new BatchProposal(batch, upload, Set.of(), place, attempt));
  }

  /** Compares the request with new refusals here, since other batches must not wait for that. */
  private Optional<Receipt> offer(BatchProposal proposal) {
    while (true) {
      Optional<Receipt> receipt = committer.offer(proposal);
      if (receipt.isPresent() || proposal.attempt().isComparedWith(knownRefusals(proposal.id()))) {
        return receipt;
      }
      proposal.attempt().checkNotRefused(this);
    }
  }

  /** Returns an id's refusals as this process last saw them. */
  List<Refusal> knownRefusals(String id) {
    return tail.findRefusals(id);
  }

  /** Makes a refusal durable, unless its id has been accepted. Then it returns that receipt. */
  public Optional<Receipt> refuse(Refusal refusal) {
    return committer.offer(refusal);
  }

  /** Returns the confirmed receipt of an id. */
  public Optional<Receipt> receipt(String id) {
    head();
    return tail.find(id);
  }

  /** As {@link #receipt}, but it may miss the last entries. See {@link CommitLog#peek}. */
  public Optional<Receipt> peekReceipt(String id) {
    peek();
    return tail.find(id);
  }

  /**
   * Returns the receipts that this process has seen after an input version, or nothing if some of
   * them have been archived.
   */
  public Optional<List<Receipt>> knownReceiptsAfter(long inputVersion) {
    return tail.receiptsAfter(inputVersion, log.knownHead());
  }

  /** Returns an id's receipt as this process last saw the log. */
  public Optional<Receipt> knownReceipt(String id) {
    tail.prefetch(List.of(id));
    return tail.find(id);
  }

  /** Returns the batches numbered above {@code after}, up to and with {@code upTo}. */
  public List<Batch> between(long after, long upTo) {
    return between(after, upTo, slot -> Optional.empty());
  }

  /**
   * As {@link #between}, for a run. Its first try does not read back what this process has written,
   * and so may get batches that have been published and cleaned up since it saw the head.
   */
  public List<Batch> forRun(long after, long upTo) {
    return between(after, upTo, tail::takeOwnBody);
  }

  private List<Batch> between(long after, long upTo, LongFunction<Optional<byte[]>> knownBody) {
    List<Batch> batches = stillLogged(after, upTo, knownBody);
    if (batches.size() < upTo - after) {
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          "Batch %d is part of a published version, and has been cleaned up.".formatted(after + 1));
    }
    return batches;
  }

  /** Throws if a witness shows that an entry was lost. */
  public void checkWitnesses() {
    log.checkWitnesses(log.first(), log.head() + 1);
  }

  /** As the other {@code checkWitnesses}, for the known entries of a range of batches. */
  public void checkWitnesses(long after, long upTo) {
    NavigableMap<Long, BatchEntry> entries = tail.upTo(log.knownHead());
    LongSummaryStatistics slots =
        entries.keySet().stream()
            .filter(it -> entries.get(it).accepted() >= after)
            .filter(it -> entries.get(it).acceptedBefore() < upTo)
            .collect(Collectors.summarizingLong(it -> it));
    if (slots.getCount() > 0) {
      log.checkWitnesses(slots.getMin(), slots.getMax());
    }
  }

  /** As {@link #between}, but leaves out the batches whose entries have been cleaned up. */
  public List<Batch> stillLogged(long after, long upTo) {
    return stillLogged(after, upTo, slot -> Optional.empty());
  }

  /** Returns the batches of all entries that are neither cleaned up nor damaged. */
  public List<Batch> stillReadable() {
    Function<Long, Optional<byte[]>> bodyOf =
        slot -> Damage.unlessDamaged(() -> log.read(slot, EntryFile::body)).flatMap(it -> it);
    List<Long> slots =
        entries().entrySet().stream()
            .filter(it -> !it.getValue().receipts().isEmpty())
            .map(Map.Entry::getKey)
            .toList();
    return storage.each(slots, bodyOf).stream()
        .flatMap(Optional::stream)
        .flatMap(body -> BatchEntry.decodeBody(body).stream())
        .toList();
  }

  private List<Batch> stillLogged(long after, long upTo, LongFunction<Optional<byte[]>> knownBody) {
    NavigableMap<Long, BatchEntry> entries = tail.upTo(log.knownHead());
    if (entries.lastEntry().getValue().accepted() < upTo) {
      entries = entries();
    }
    if (entries.lastEntry().getValue().accepted() < upTo) {
      throw new DeltaForgeException(ErrorCode.NOT_FOUND, "There is no batch " + upTo + " yet.");
    }
    List<Supplier<List<Batch>>> reads = new ArrayList<>();
    for (Map.Entry<Long, BatchEntry> entry : entries.entrySet()) {
      long first = entry.getValue().acceptedBefore();
      long from = Math.max(after, first) - first;
      long to = Math.min(upTo, entry.getValue().accepted()) - first;
      if (from < to) {
        long slot = entry.getKey();
        reads.add(
            () ->
                knownBody
                    .apply(slot)
                    .or(() -> log.read(slot, EntryFile::body))
                    .map(body -> BatchEntry.decodeBody(body).subList((int) from, (int) to))
                    .orElse(List.of()));
      }
    }
    // A burst of uploads makes dozens of entries, and its run waits for them all.
    return storage.each(reads, Supplier::get).stream().flatMap(List::stream).toList();
  }

  /** Returns once no upload with a number below {@code fence} can be accepted any more. */
  public void fenceUploads(long fence) {
    committer.fenceUploads(fence);
  }

  /** As {@link #fenceUploads}, but later batches may still adopt those uploads. */
  public void fenceOffers(long fence) {
    committer.fenceOffers(fence);
  }

  /** Returns the lowest number that a new upload may have, as far as this process knows. */
  public long lowestUploadNumber() {
    BatchEntry known = tail.advanceTo(log.knownHead()).getValue();
    return Math.max(known.uploadFence(), known.offerFence());
  }

  /** Returns once no marker whose basis is below {@code fence} can be accepted any more. */
  public void fenceBases(long fence) {
    committer.fenceBases(fence);
  }

  /** Returns once no batch that names a source's present fence can be accepted any more. */
  public void fenceSource(String source) {
    committer.fenceSource(source);
  }

  /** Moves a source without a batch, unless it has moved or the store is sealed. */
  public void moveSource(SourceMove move) {
    committer.moveSource(move);
  }

  /** Returns the basis fence as this process last saw it. */
  public long knownBasisFence() {
    return tail.advanceTo(log.knownHead()).getValue().basisFence();
  }

  /** Fills the epoch of a slot, so that clean-up can drop it once its batches are published. */
  public void endEpochOf(long slot) {
    while (log.firstSpared(log.head()) <= slot) {
      committer.appendUnchanged();
    }
  }

  /** Returns once no earlier release can accept a batch. */
  void raiseFormat() {
    committer.appendUnchanged();
  }

  /** Deletes the entries whose ids are in the confirmed {@code archived}. */
  public void drop(ArchivedIds archived) {
    log.dropBefore(archived.slot());
  }

  @Override
  public void close() {
    tail.close();
  }

  /**
   * Returns whether the batch's files in these uploads have all their bytes. A copy of the store,
   * whoever made it, may have caught an upload half written, and honours the original's receipts.
   */
  private boolean isWholeIn(Set<String> uploads, Batch batch) {
    Map<String, Long> ends = Part.endsOfFiles(batch.parts());
    List<String> files =
        ends.keySet().stream().filter(it -> uploads.contains(uploadOf(it))).toList();
    return !storage
        .each(files, file -> storage.size(file).orElse(-1) >= ends.get(file))
        .contains(false);
  }

  /**
   * An upload that an archived entry claimed has been deleted, but in a bucket a late file can make
   * it show in listings again. So files that were seen whole count only until more is archived.
   */
  private BooleanSupplier nothingMoreIsArchived() {
    long before = tail.archivedBefore();
    return () -> tail.archivedBefore() == before;
  }

  /** Returns the uploads that hold a batch's files. */
  private static Set<String> uploadsOf(Batch batch) {
    Set<String> uploads = new HashSet<>();
    for (Part part : batch.parts()) {
      uploads.add(uploadOf(part.index().file()));
      uploads.add(uploadOf(part.bodies().file()));
      if (part.original() != null) {
        uploads.add(uploadOf(part.original().file()));
      }
    }
    return uploads;
  }

  /** Returns the first two names of a path. An original may lie deeper than the parts do. */
  private static String uploadOf(String path) {
    return String.join("/", List.of(path.split("/")).subList(0, 2));
  }

  /** Asks a precondition, and remembers whether that is what kept the batch out. */
  private static final class CheckedPlace implements Place {
    private final Precondition precondition;
    private final BooleanSupplier filesAreWhole;
    private volatile boolean wasRefused;

    CheckedPlace(Precondition precondition, BooleanSupplier filesAreWhole) {
      this.filesAreWhole = filesAreWhole;
      this.precondition = precondition;
    }

    @Override
    public boolean mayFollow(long logged, List<Batch> sameEntry) {
      try {
        wasRefused = !filesAreWhole.getAsBoolean() || !precondition.holdsAfter(logged, sameEntry);
      } catch (DeltaForgeException e) {
        // This must not fail the other batches of the commit. The next check reports what lasts.
        wasRefused = true;
      }
      return !wasRefused;
    }
  }
}
