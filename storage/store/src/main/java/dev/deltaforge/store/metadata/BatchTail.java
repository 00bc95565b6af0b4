package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.Register;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * This process's copy of the batch log: the entries that are not archived yet, in memory, and a
 * cursor over the ids of all before them. Thread-safe.
 *
 * <p>Invariant: the entries run without a gap from the slot where the archived ids end, so between
 * them they know every id up to the last entry.
 */
final class BatchTail implements AutoCloseable {
  private static final long MOST_BYTES_OF_BODIES = Runtime.getRuntime().maxMemory() / 128;

  private final Storage storage;
  private final CommitLog log;
  private final Register<RetentionState> retentionState;
  private final NavigableMap<Long, BatchEntry> entries = new TreeMap<>();
  private final Map<String, Receipt> receipts = new HashMap<>();
  private final Map<String, List<Refusal>> refusals = new HashMap<>();
  private final BlockCache cache = new BlockCache(Runtime.getRuntime().maxMemory() / 32);

  /** By the last batch of each entry that has any, the running totals before it. */
  private final NavigableMap<Long, Totals> totalsBefore = new TreeMap<>();

  /** By slot, the bodies of the last entries that this process has written. */
  private final NavigableMap<Long, byte[]> ownBodies = new TreeMap<>();

  private long bytesOfBodies;
  private Totals totals = new Totals(0, 0);
  private long refusalCount;
  private ArchivedIds archived = ArchivedIds.NONE;
  private volatile ArchiveReader archive;

  /** Null unless lost entries are read past. It gives a count of batches that the log has had. */
  private volatile LongSupplier published;

  private final NavigableSet<Long> lostSlots = new TreeSet<>();

  /** Sums over entries. */
  record Totals(long furtherParts, long bytes) {}

  BatchTail(Storage storage, CommitLog log, Register<RetentionState> retentionState) {
    this.storage = storage;
    this.log = log;
    this.retentionState = retentionState;
    archive = new ArchiveReader(archived, storage, cache);
  }

  /** See {@link BatchLog#readPastLostEntries}. */
  void readPastLostEntries(LongSupplier publishedBatches) {
    published = publishedBatches;
  }

  boolean readsPastLostEntries() {
    return published != null;
  }

  synchronized NavigableSet<Long> lostUpTo(long head) {
    advanceTo(head);
    return new TreeSet<>(lostSlots.tailSet(archived.slot()));
  }

  /** Reads on to a confirmed slot, or beyond, and returns the last entry by its slot. */
  synchronized Map.Entry<Long, BatchEntry> advanceTo(long head) {
    while (entries.isEmpty() || entries.lastKey() < head) {
      if (entries.isEmpty() || nextSlot() == log.firstSpared(nextSlot())) {
        followArchive();
      }
      for (Optional<BatchEntry> entry : readRestOfEpoch(nextSlot(), head)) {
        if (entry.isPresent()) {
          add(nextSlot(), entry.get());
        } else if (followArchive()) {
          break;
        } else if (readsPastLostEntries()) {
          lostSlots.add(nextSlot());
          add(nextSlot(), inPlaceOfLost(nextSlot(), head));
        } else {
          throw new DamagedFileException(
              Folders.LOGS, "entry " + nextSlot() + " of the batch log is gone");
        }
      }
    }
    return entries.lastEntry();
  }

  /** A process that starts has dozens to read, so it reads them side by side. */
  private List<Optional<BatchEntry>> readRestOfEpoch(long first, long head) {
    List<Long> slots =
        LongStream.rangeClosed(first, Math.max(first, head))
            .takeWhile(slot -> log.firstSpared(slot) <= first)
            .boxed()
            .toList();
    return storage.each(slots, this::read);
  }

  private Optional<BatchEntry> read(long slot) {
    Supplier<Optional<BatchEntry>> read =
        () -> log.read(slot, file -> SavedJson.read(file.summary(), BatchEntry.class));
    return readsPastLostEntries() ? Damage.unlessDamaged(read).flatMap(it -> it) : read.get();
  }

  /**
   * The next readable entry says how many batches are lost. If there is none, one counts as
   * pending.
   */
  private BatchEntry inPlaceOfLost(long slot, long head) {
    BatchEntry last = entries.isEmpty() ? BatchEntry.FIRST : entries.lastEntry().getValue();
    long before =
        entries.isEmpty()
            ? archived.segments().stream().mapToLong(Segment::entries).sum()
            : last.accepted();
    long upTo =
        LongStream.rangeClosed(slot + 1, head)
            .mapToObj(this::read)
            .flatMap(Optional::stream)
            .findFirst()
            .map(BatchEntry::acceptedBefore)
            .orElseGet(() -> Math.max(before, published.getAsLong()) + (slot < head ? 0 : 1));
    return last.nextWithLostBatches(before, upTo);
  }

  /** Returns the slot before which this process knows the entries to be archived. */
  synchronized long archivedBefore() {
    return archived.slot();
  }

  synchronized Totals totalsAfter(long inputVersion) {
    Map.Entry<Long, Totals> first = totalsBefore.higherEntry(inputVersion);
    Totals before = first == null ? totals : first.getValue();
    return new Totals(totals.furtherParts - before.furtherParts, totals.bytes - before.bytes);
  }

  /** Returns the bytes of all entries that this process has read, so it never falls. */
  synchronized long bytesSoFar() {
    return totals.bytes;
  }

  /** Those of the newest entries do not count, since no clean-up could archive them. */
  synchronized boolean holdsRefusals(long count) {
    if (refusalCount < count) {
      return false;
    }
    followArchive();
    return !entries.isEmpty()
        && refusalCount
                - entries.tailMap(log.firstSpared(entries.lastKey())).values().stream()
                    .mapToLong(it -> it.refused().size())
                    .sum()
            >= count;
  }

  /** Takes in an entry that this process has just committed. */
  synchronized void appended(long slot, BatchEntry entry, byte[] body) {
    if (slot == nextSlot() && slot != log.firstSpared(slot)) {
      add(slot, entry);
    }
    ownBodies.put(slot, body);
    bytesOfBodies += body.length;
    while (bytesOfBodies > MOST_BYTES_OF_BODIES) {
      bytesOfBodies -= ownBodies.pollFirstEntry().getValue().length;
    }
  }

  /** Returns an entry's body once, if this process has lately written it. */
  synchronized Optional<byte[]> takeOwnBody(long slot) {
    Optional<byte[]> body = Optional.ofNullable(ownBodies.remove(slot));
    bytesOfBodies -= body.map(it -> it.length).orElse(0);
    return body;
  }

  /** Returns the entries that are not archived, up to a confirmed slot or beyond. */
  synchronized NavigableMap<Long, BatchEntry> upTo(long head) {
    advanceTo(head);
    return new TreeMap<>(entries);
  }

  synchronized Optional<List<Receipt>> receiptsAfter(long inputVersion, long head) {
    advanceTo(head);
    List<Receipt> later = new ArrayList<>();
    for (BatchEntry entry : entries.descendingMap().values()) {
      entry.receipts().stream().filter(it -> it.number() > inputVersion).forEach(later::add);
      if (entry.acceptedBefore() <= inputVersion) {
        return Optional.of(later);
      }
    }
    return Optional.empty();
  }

  /** Reads the archive for these ids without the lock, so that nobody waits for their lookups. */
  void prefetch(List<String> ids) {
    ArchiveReader reader = archive;
    List<String> unknown = ids.stream().filter(id -> reader.known(id).isEmpty()).toList();
    try {
      var unused =
          unknown.size() > 1
              ? storage.each(unknown, reader::find)
              : unknown.stream().map(reader::find).toList();
    } catch (DamagedFileException replaced) {
      // The lookup itself follows the archive, or reports this.
    }
  }

  /** Returns the receipt of an id, if it is in the entries read so far, or before them. */
  synchronized Optional<Receipt> find(String id) {
    return lookUp(() -> Optional.ofNullable(receipts.get(id)).or(() -> archive.find(id).receipt()))
        .or(() -> findSalvaged(id));
  }

  /** It takes the place of the batch by which its records are in, which a producer may wait for. */
  private Optional<Receipt> findSalvaged(String id) {
    for (Refusal note : findRefusals(id)) {
      Receipt old = note.salvaged();
      Optional<Receipt> end = old == null ? Optional.empty() : find(note.keys().iterator().next());
      if (end.isPresent()) {
        return Optional.of(
            new Receipt(id, end.get().number(), old.input(), old.content(), old.upload()));
      }
    }
    return Optional.empty();
  }

  /** Returns the refusals of an id in the entries read so far, and before them. */
  synchronized List<Refusal> findRefusals(String id) {
    List<Refusal> found = new ArrayList<>(lookUp(() -> archive.find(id).refusals()));
    found.addAll(refusals.getOrDefault(id, List.of()));
    return found;
  }

  @Override
  public synchronized void close() {
    archive.close();
    cache.clear();
  }

  /** Repeats a lookup whose files clean-up has replaced. */
  private <T> T lookUp(Supplier<T> lookup) {
    while (true) {
      try {
        return lookup.get();
      } catch (RuntimeException e) {
        // A file that is open may have lost its blocks.
        reopenArchive();
        if (!(e instanceof DamagedFileException) || !followArchive()) {
          throw e;
        }
      }
    }
  }

  private void reopenArchive() {
    archive.close();
    archive = new ArchiveReader(archived, storage, cache);
  }

  private long nextSlot() {
    return entries.isEmpty() ? archived.slot() : entries.lastKey() + 1;
  }

  private void add(long slot, BatchEntry entry) {
    entries.put(slot, entry);
    if (!entry.receipts().isEmpty()) {
      totalsBefore.put(entry.accepted(), totals);
      totals = new Totals(totals.furtherParts + entry.furtherParts(), totals.bytes + entry.bytes());
    }
    entry.receipts().forEach(receipt -> receipts.put(receipt.id(), receipt));
    indexRefusals(entry);
  }

  private void indexRefusals(BatchEntry entry) {
    refusalCount += entry.refused().size();
    for (Refusal refusal : entry.refused()) {
      refusals.computeIfAbsent(refusal.id(), id -> new ArrayList<>()).add(refusal);
    }
  }

  /** Forgets the entries that clean-up has archived, and returns whether it has archived more. */
  private boolean followArchive() {
    ArchivedIds current = retentionState.get().ids();
    if (current.slot() <= archived.slot()) {
      return false;
    }
    archived = current;
    reopenArchive();
    cache.beginRun(current.slot());
    Map<Long, BatchEntry> old = entries.headMap(archived.slot());
    old.values().forEach(entry -> entry.receipts().forEach(gone -> receipts.remove(gone.id())));
    old.values().forEach(entry -> totalsBefore.remove(entry.accepted()));
    old.clear();
    refusals.clear();
    refusalCount = 0;
    entries.values().forEach(this::indexRefusals);
    return true;
  }
}
