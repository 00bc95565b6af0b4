package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.PackName;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CoalescedCall;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.SourceMove;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.LoggerFactory;

/**
 * Appends to the batch log, one entry for all the batches and refusals that are waiting.
 *
 * <p>Invariant: an id is accepted at most once, and never for a request that was refused under it.
 * An entry is built from all the entries before its slot, and is built anew after each lost race.
 *
 * <p>No proposal is answered before its entry has a witness, but the next entry does not wait for
 * that.
 */
final class GroupCommitter {
  private static final long LONGEST_PAUSE_NANOS = 100_000_000;
  private static final int ENTRIES_TO_BE_ALONE = 64;

  private final Storage storage;
  private final CommitLog log;

  /** Whether the next try must be quick, and so looks for witnesses only once it has won. */
  private volatile boolean looksLate = true;

  private final BatchTail tail;
  private final BatchGate gate;
  private final CoalescedCall<Proposal, Commit> commits = new CoalescedCall<>(this::commitInTurn);
  private final SlowWriterPriority rightOfWay;
  private long pauseNanos;

  /** Whether the next commit follows at once on one that has won, and no rival is known. */
  private boolean knowsHead;

  // These only decide who waits, so their updates may race.
  private volatile long lastWon = -1;
  private volatile long inARowSince = -ENTRIES_TO_BE_ALONE;

  /** The receipts by id, and what is left to do before anyone is told of them. */
  private record Commit(Map<String, Receipt> receipts, Optional<Witness> witness) {}

  GroupCommitter(Storage storage, CommitLog log, BatchTail tail, BatchGate gate) {
    this.gate = gate;
    this.storage = storage;
    this.log = log;
    this.tail = tail;
    rightOfWay = new SlowWriterPriority(storage);
  }

  /**
   * Returns the receipt for the proposal's id, be it of this proposal or an earlier one, or none if
   * the proposal is refused.
   */
  Optional<Receipt> offer(Proposal proposal) {
    log.expectAppend();
    Commit commit = commits.join(proposal);
    commit.witness().ifPresent(Witness::leave);
    return Optional.ofNullable(commit.receipts().get(proposal.id()));
  }

  /** Returns once the log accepts no more uploads with a number below {@code fence}. */
  void fenceUploads(long fence) {
    appendUntil(entry -> entry.uploadFence() >= fence, before -> before.next(fence));
  }

  /** As {@link #fenceUploads}, but later batches may still adopt those uploads. */
  void fenceOffers(long fence) {
    appendUntil(
        entry -> entry.offerFence() >= fence, before -> before.next(before.uploadFence(), fence));
  }

  /** Returns once the log accepts no more markers whose basis is below {@code fence}. */
  void fenceBases(long fence) {
    appendUntil(entry -> entry.basisFence() >= fence, before -> before.fencingBases(fence));
  }

  void fenceSource(String source) {
    appendInTurn(
        before ->
            Optional.of(before.fencingSource(source)).filter(it -> gate.sealIn(before).isEmpty()));
  }

  void moveSource(SourceMove move) {
    appendInTurn(before -> before.moving(move).filter(it -> gate.sealIn(before).isEmpty()));
  }

  /** Returns once the log has a seal that {@code change} leaves as it is. */
  void seal(Function<Optional<Seal>, Seal> change) {
    appendInTurn(
        before -> {
          Seal next = change.apply(gate.sealIn(before));
          return next.equals(before.seal()) ? Optional.empty() : Optional.of(before.sealed(next));
        });
  }

  private void appendUntil(Predicate<BatchEntry> isDone, UnaryOperator<BatchEntry> next) {
    while (true) {
      Map.Entry<Long, BatchEntry> last = tail.advanceTo(log.head());
      BatchEntry before = last.getValue();
      if (isDone.test(before)) {
        return;
      }
      append(last.getKey() + 1, next.apply(before), List.of()).ifPresent(Witness::leave);
    }
  }

  /** Returns once the log has one more entry of this release, which changes nothing. */
  void appendUnchanged() {
    appendInTurn(before -> Optional.of(before.next(before.uploadFence())));
  }

  /** Busy writers give way to it. */
  private void appendInTurn(Function<BatchEntry, Optional<BatchEntry>> next) {
    SlowWriterPriority turn = new SlowWriterPriority(storage);
    try {
      for (long start = System.nanoTime(); !tryToAppend(next); start = System.nanoTime()) {
        turn.lost(Duration.ofNanos(System.nanoTime() - start));
      }
    } finally {
      turn.afterCommit();
    }
  }

  private boolean tryToAppend(Function<BatchEntry, Optional<BatchEntry>> next) {
    Map.Entry<Long, BatchEntry> last = tail.advanceTo(log.head());
    Optional<BatchEntry> entry = next.apply(last.getValue());
    Optional<Witness> won = entry.flatMap(it -> append(last.getKey() + 1, it, List.of()));
    won.ifPresent(Witness::leave);
    return entry.isEmpty() || won.isPresent();
  }

  /**
   * The process that made the last entry learns of it first, and under load would win the race for
   * every next slot. So while more proposals wait here, it pauses for up to the time of one commit,
   * to give other processes a turn. A process that has lately been the only writer does not.
   */
  private Commit commitInTurn(List<Proposal> proposals) {
    LockSupport.parkNanos(pauseNanos);
    rightOfWay.beforeCommit();
    try {
      return commitUntilWon(proposals);
    } finally {
      rightOfWay.afterCommit();
    }
  }

  private Commit commitUntilWon(List<Proposal> proposals) {
    while (true) {
      long start = System.nanoTime();
      Optional<Commit> commit = tryCommit(proposals);
      if (commit.isPresent()) {
        long took = Math.min(System.nanoTime() - start, LONGEST_PAUSE_NANOS);
        boolean isBusy = commits.hasQueue();
        boolean isAlone = lastWon - inARowSince >= ENTRIES_TO_BE_ALONE;
        pauseNanos = isBusy && !isAlone ? ThreadLocalRandom.current().nextLong(took + 1) : 0;
        knowsHead = isBusy && isAlone && commit.get().witness().isPresent();
        return commit.get();
      }
      // Catching up before the next try confirms the head leaves rivals less time to get in.
      tail.advanceTo(log.knownHead());
      rightOfWay.lost(Duration.ofNanos(System.nanoTime() - start));
    }
  }

  /**
   * Returns nothing after a lost race. To win a slot shows that the entry before it was the last,
   * so a commit that {@link #knowsHead} need not ask first.
   */
  private Optional<Commit> tryCommit(List<Proposal> proposals) {
    long known = log.knownHead();
    boolean guesses = knowsHead;
    knowsHead = false;
    Map.Entry<Long, BatchEntry> last = tail.advanceTo(guesses ? known : log.head());
    if (known >= 0 && last.getKey() > known + 1) {
      // Busy rivals have likely gone on while their entries were read.
      last = tail.advanceTo(log.head());
    }
    BatchEntry before = last.getValue();
    Map<String, Receipt> receipts = receiptsSoFar(proposals);
    List<Refusal> refused = new ArrayList<>();
    List<BatchProposal> offered = new ArrayList<>();
    for (Proposal proposal : proposals) {
      if (proposal instanceof BatchProposal batch) {
        offered.add(batch);
      } else if (proposal instanceof Refusal refusal
          && !receipts.containsKey(refusal.id())
          && isNew(refusal)
          && !refused.contains(refusal)) {
        refused.add(refusal);
      }
    }
    Set<String> unclaimed = unclaimedAmong(offered);
    Set<String> claimed = before.uploadsOfSnapshots();
    List<Receipt> added = new ArrayList<>();
    List<Batch> batches = new ArrayList<>();
    for (BatchProposal proposal : offered) {
      Batch batch = proposal.batch();
      if (receipts.containsKey(batch.id()) || !proposal.isIntact(before, unclaimed)) {
        continue;
      }
      if (batch.oldestBasis() < before.basisFence() || !before.isContinuedBy(batches, batch)) {
        continue;
      }
      long number = before.accepted() + added.size() + 1;
      if (!proposal.attempt().isComparedWith(tail.findRefusals(batch.id()))
          || !proposal.place().mayFollow(before.accepted(), batches)) {
        continue;
      }
      Receipt receipt =
          new Receipt(batch.id(), number, batch.input(), batch.content(), proposal.upload());
      receipts.put(batch.id(), receipt);
      added.add(receipt);
      batches.add(batch);
      unclaimed.removeAll(proposal.adopted());
      claimed.addAll(proposal.adopted());
    }
    // Within one entry, the batches come before the refusals.
    refused.removeIf(refusal -> receipts.containsKey(refusal.id()));
    BatchEntry entry =
        new BatchEntry(
            before.accepted() + added.size(),
            added,
            before.uploadFence(),
            before.offerFence(),
            Map.of(),
            claimed,
            refused,
            before.basisFence(),
            batches.stream()
                .flatMap(it -> Part.basesOf(it.parts()).stream())
                .min(Long::compare)
                .orElse(0L),
            packsOf(batches),
            batches.stream().mapToLong(it -> it.weight() - 1).sum(),
            batches.stream().mapToLong(it -> Part.storedBytes(it.parts())).sum(),
            before.positionsAfter(batches),
            before.sourceFences(),
            null);
    if (added.isEmpty() && refused.isEmpty()) {
      // Without an entry, nothing has shown that the guess was right.
      if (guesses) {
        return tryCommit(proposals);
      } else if (before.receipts().stream().anyMatch(it -> receipts.containsKey(it.id()))) {
        leaveTraceOf(last.getKey(), before);
      }
      return Optional.of(new Commit(receipts, Optional.empty()));
    }
    gate.requireUnsealed(before);

    // Each store's runs make their own quarantines.
    if (!refused.isEmpty()
        || !batches.stream().allMatch(it -> it.content().startsWith(Batch.AUTOMATIC_QUARANTINE))) {
      gate.requireNotFollowing();
    }
    return append(last.getKey() + 1, entry, batches)
        .map(witness -> new Commit(receipts, Optional.of(witness)));
  }

  /**
   * A duplicate's answer confirms a batch too, whose writer may have died before its witness. A
   * second witness would look like damage, but any later entry shows the loss of this one.
   */
  private void leaveTraceOf(long slot, BatchEntry newest) {
    try {
      if (!log.hasWitness(slot) && gate.seemsOpen(newest)) {
        append(slot + 1, newest.next(newest.uploadFence()), List.of()).ifPresent(Witness::leave);
      }
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(GroupCommitter.class).debug("Entry {} has no witness.", slot, e);
    }
  }

  /** Returns how many of the batches name each pack. */
  private static Map<String, Integer> packsOf(List<Batch> batches) {
    Map<String, Integer> counts = new TreeMap<>();
    for (Batch batch : batches) {
      batch.parts().stream()
          .map(part -> part.index().file())
          .distinct()
          .filter(PackName::isPack)
          .forEach(pack -> counts.merge(pack, 1, Integer::sum));
    }
    return counts;
  }

  /** A refusal needs no entry if the log has all its keys, as when a request is repeated. */
  private boolean isNew(Refusal refusal) {
    Set<String> keys = new HashSet<>(refusal.keys());
    tail.findRefusals(refusal.id()).forEach(earlier -> keys.removeAll(earlier.keys()));
    return !keys.isEmpty();
  }

  /** Looks the ids up in order, so that those which are alike share a block. */
  private Map<String, Receipt> receiptsSoFar(List<Proposal> proposals) {
    Map<String, Receipt> receipts = new HashMap<>();
    List<String> ids = proposals.stream().map(Proposal::id).sorted().toList();
    tail.prefetch(ids);
    for (String id : ids) {
      tail.find(id).ifPresent(receipt -> receipts.put(id, receipt));
    }
    return receipts;
  }

  /**
   * Returns uploads that no batch has named. One that was named by an entry which is archived by
   * now was deleted before the entry was archived, unless a snapshot keeps it. So the listing must
   * come second.
   */
  private Set<String> unclaimedAmong(List<BatchProposal> proposals) {
    Set<String> uploads = new HashSet<>();
    if (proposals.stream().anyMatch(proposal -> !proposal.adopted().isEmpty())) {
      Collection<BatchEntry> entries = tail.upTo(log.knownHead()).values();
      for (String name : storage.confirm(() -> storage.list(Folders.UPLOADS))) {
        uploads.add(Folders.UPLOADS + "/" + name);
      }
      entries.forEach(entry -> uploads.removeAll(entry.uploads()));
    }
    return uploads;
  }

  /** Returns nothing after a lost race. */
  private Optional<Witness> append(long slot, BatchEntry entry, List<Batch> batches) {
    // A first try, or one after a lost race, is the likeliest to lose, and a look would add to
    // that.
    // If it takes a lost entry's place, the slot has two witnesses afterwards.
    boolean looksFirst = !looksLate;
    if (looksFirst) {
      log.checkWitnesses(slot - 1, slot);
    }
    byte[] body = BatchEntry.encodeBody(batches);
    boolean won = log.append(slot, SavedJson.write(entry), body) == CommitLog.Outcome.WON;
    looksLate = !won;
    if (!won || (lastWon >= 0 && lastWon != slot - 1)) {
      inARowSince = slot;
    }
    if (!won) {
      return Optional.empty();
    }
    lastWon = slot;
    tail.appended(slot, entry, body);
    Witness witness = new Witness(slot, !batches.isEmpty());
    if (!looksFirst) {
      witness.leave();
      log.checkWitnesses(slot, slot);
    }
    return Optional.of(witness);
  }

  /** The witness of an entry that has won. The first who comes leaves it, and the others wait. */
  private final class Witness {
    private final long slot;
    private final boolean hasBatches;
    private final AtomicBoolean isTaken = new AtomicBoolean();
    private final CompletableFuture<Void> tried = new CompletableFuture<>();

    Witness(long slot, boolean hasBatches) {
      this.slot = slot;
      this.hasBatches = hasBatches;
    }

    void leave() {
      if (!isTaken.getAndSet(true)) {
        write();
      }
      tried.join();
    }

    /** An entry without batches needs one only to show that it has taken a lost entry's place. */
    private void write() {
      boolean interrupted = Thread.interrupted();
      try {
        if (hasBatches || log.hasWitness(slot)) {
          log.leaveWitness(slot);
        }
      } catch (DeltaForgeException e) {
        // The batches are accepted, and their producers must be told so.
        LoggerFactory.getLogger(GroupCommitter.class).debug("Entry {} has no witness.", slot, e);
      } finally {
        tried.complete(null);
        if (interrupted) {
          Thread.currentThread().interrupt();
        }
      }
    }
  }

  /** A batch or a refusal that waits for its entry. */
  sealed interface Proposal permits BatchProposal, Refusal {
    String id();
  }

  /** Says where in the log a batch may go. */
  interface Place {
    /** Returns whether it may come after the first {@code logged} batches and then these. */
    boolean mayFollow(long logged, List<Batch> sameEntry);
  }

  /**
   * A batch that waits for its place in the log.
   *
   * @param upload its own folder
   * @param adopted other uploads whose files it names, which no batch may have named before
   * @param place where in the log it may go
   */
  record BatchProposal(
      Batch batch, String upload, Set<String> adopted, Place place, BatchAttempt attempt)
      implements Proposal {
    @Override
    public String id() {
      return batch.id();
    }

    /** Says that clean-up may take files of a batch, which was therefore not accepted. */
    static DeltaForgeException refusal(Batch batch) {
      return new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          """
        Cannot accept batch '%s': some of its files were given up as abandoned, are not whole, \
        or belong to another batch. None of it was accepted. Upload it again."""
              .formatted(batch.id()));
    }

    /** Returns whether clean-up must still spare all its files, given what the log says. */
    boolean isIntact(BatchEntry before, Set<String> unclaimed) {
      long uploadFence = before.uploadFence();
      return Folders.numberIn(upload) >= Math.max(uploadFence, before.offerFence())
          && adopted.stream().allMatch(other -> Folders.numberIn(other) >= uploadFence)
          && packsOf(List.of(batch)).keySet().stream()
              .allMatch(pack -> PackName.of(pack).orElseThrow().number() >= uploadFence)
          && unclaimed.containsAll(adopted);
    }
  }
}
