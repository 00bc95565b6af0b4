package dev.deltaforge.formats.marker;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.Store;
import dev.deltaforge.zset.Segment;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers from the store's fingerprints, of which it keeps whole segments in memory. A new version
 * shares most segments with the last, so only its new ones are read. Thread-safe.
 *
 * <p>A segment is read only once the records that were asked about have paid for it. So one small
 * batch does not load a large store, and the reads never cost more than markers could have saved.
 */
public final class FingerprintCache implements FingerprintLookup {
  private static final Logger LOG = LoggerFactory.getLogger(FingerprintCache.class);

  // Credit and costs are in bytes of records that it would cost as much to write.
  private static final int COST_OF_A_BYTE = 4;
  private static final int COST_OF_A_LOCAL_FILE = 16 << 10;
  private static final int COST_OF_A_REMOTE_FILE = 512 << 10;
  private static final long FIRST_CREDIT = 16 << 20;
  private static final long MOST_CREDIT = 1 << 30;

  /** Time earns a little credit too, so that a small store's small batches get markers. */
  private static final long NANOS_PER_CREDIT = 1000;

  private static final int MOST_VIEWS = 4;

  private final Store store;
  private final Function<String, Shape> keyOf;
  private final long budgetBytes;
  private final int costOfAFile;

  /** For each input, the newest few versions that were asked about, newest first. */
  private final Map<String, List<View>> views = new ConcurrentHashMap<>();

  private final AtomicLong credit = new AtomicLong(FIRST_CREDIT);

  // These are guarded by this.
  private long creditedNanos = System.nanoTime();
  private long usedBytes;

  /** A segment, whose table is null until it has been read. */
  private static final class Slot {
    final Segment segment;
    volatile FingerprintTable table;

    /** Guarded by the cache. */
    boolean isCounted;

    Slot(Segment segment) {
      this.segment = segment;
    }
  }

  /** The fingerprints of one input in one version. */
  private static final class View {
    final long version;
    final List<Slot> slots;
    final long tableBytes;
    final AtomicReferenceArray<Slot[]> byPartition;

    View(long version, List<Slot> slots, int partitions) {
      this.version = version;
      this.slots = slots;
      tableBytes = slots.stream().mapToLong(it -> FingerprintTable.bytesFor(it.segment)).sum();
      byPartition = new AtomicReferenceArray<>(partitions);
    }

    Slot[] slotsOf(int partition) {
      Slot[] own = byPartition.get(partition);
      if (own == null) {
        own =
            slots.stream()
                .filter(it -> it.segment.overlaps(partition, partition))
                .toArray(Slot[]::new);
        byPartition.set(partition, own);
      }
      return own;
    }
  }

  /** {@code keyOf} returns the layout of an input's keys. */
  public FingerprintCache(Store store, Function<String, Shape> keyOf, long budgetBytes) {
    this.store = store;
    this.keyOf = keyOf;
    this.budgetBytes = budgetBytes;
    boolean isRemote = BatchFiles.isUrl(store.storage().location());
    costOfAFile = isRemote ? COST_OF_A_REMOTE_FILE : COST_OF_A_LOCAL_FILE;
  }

  @Override
  public BitSet find(long version, String input, List<Probe> probes) {
    BitSet found = new BitSet();
    View view = viewOf(version, input);
    for (int i = 0; view != null && i < probes.size(); i++) {
      if (credit.get() < MOST_CREDIT) {
        credit.addAndGet(probes.get(i).bytes());
      }
      found.set(i, has(view, input, probes.get(i)));
    }
    return found;
  }

  /** Returns whether all of a version's fingerprints would fit. */
  public boolean hasRoomFor(long version, String input) {
    View view = viewOf(version, input);
    return view == null || view.tableBytes <= budgetBytes;
  }

  private boolean has(View view, String input, Probe probe) {
    int weight = 0;
    for (Slot slot : view.slotsOf(probe.partition())) {
      if (slot.table == null && !tryToLoad(slot, input)) {
        return false;
      }
      weight += slot.table.weightOf(probe.firstHalf(), probe.secondHalf());
    }
    return weight > 0;
  }

  /** Returns null for a version that is too old. */
  private View viewOf(long version, String input) {
    View view = knownView(version, input);
    return view != null ? view : addView(version, input);
  }

  private View knownView(long version, String input) {
    for (View view : views.getOrDefault(input, List.of())) {
      if (view.version == version) {
        return view;
      }
    }
    return null;
  }

  private synchronized View addView(long version, String input) {
    List<View> known = views.getOrDefault(input, List.of());
    if (knownView(version, input) != null
        || (known.size() == MOST_VIEWS && version < known.get(MOST_VIEWS - 1).version)) {
      return knownView(version, input);
    }
    Map<Segment, Slot> old = new HashMap<>();
    known.forEach(view -> view.slots.forEach(slot -> old.put(slot.segment, slot)));
    List<Slot> slots =
        segmentsOf(version, input).stream().map(it -> old.computeIfAbsent(it, Slot::new)).toList();
    View added = new View(version, slots, store.partitions());
    views.put(
        input,
        Stream.concat(Stream.of(added), known.stream())
            .sorted(Comparator.comparingLong(view -> -view.version))
            .toList());
    keepNewestViews(MOST_VIEWS);
    long now = System.nanoTime();
    long earned = (now - creditedNanos) / NANOS_PER_CREDIT;
    credit.updateAndGet(before -> Math.min(MOST_CREDIT, before + earned));
    creditedNanos = now;
    return added;
  }

  private void keepNewestViews(int count) {
    views.replaceAll((input, known) -> known.stream().limit(count).toList());
    usedBytes =
        views.values().stream()
            .flatMap(List::stream)
            .flatMap(view -> view.slots.stream())
            .filter(slot -> slot.isCounted)
            .distinct()
            .mapToLong(slot -> FingerprintTable.bytesFor(slot.segment))
            .sum();
  }

  private List<Segment> segmentsOf(long version, String input) {
    try {
      return store.state(version).segments(SetNames.fingerprints(input));
    } catch (DeltaForgeException e) {
      LOG.debug("Version {} gives no markers.", version, e);
      return List.of();
    }
  }

  /** A file that is damaged or cleaned up is paid for again at each try. */
  private boolean tryToLoad(Slot slot, String input) {
    long cost = costOfAFile + COST_OF_A_BYTE * slot.segment.bytes();
    if (credit.get() < cost) {
      return false;
    }
    synchronized (slot) {
      if (slot.table == null && tryToReserve(slot)) {
        credit.addAndGet(-cost);
        try {
          slot.table = new FingerprintTable(slot.segment, keyOf.apply(input), store.storage());
        } catch (DeltaForgeException e) {
          LOG.debug("{} gives no markers.", slot.segment.file(), e);
        }
      }
      return slot.table != null;
    }
  }

  private synchronized boolean tryToReserve(Slot slot) {
    long bytes = FingerprintTable.bytesFor(slot.segment);
    if (usedBytes + bytes > budgetBytes && views.values().stream().anyMatch(it -> it.size() > 1)) {
      keepNewestViews(1);
    }
    if (!slot.isCounted && usedBytes + bytes <= budgetBytes) {
      usedBytes += bytes;
      slot.isCounted = true;
    }
    return slot.isCounted;
  }
}
