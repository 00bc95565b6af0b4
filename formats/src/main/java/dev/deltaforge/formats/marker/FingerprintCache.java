package dev.deltaforge.formats.marker;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.marker.FingerprintTable.Source;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.Store;
import dev.deltaforge.zset.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers from the store's fingerprints, of which it keeps a table for each segment in memory. A
 * new version shares most segments with the last, so only its new ones are read. Thread-safe.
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
  private final Function<FingerprintRange, List<Segment>> segments;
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
    final Source source;
    volatile FingerprintTable table;

    /** Guarded by the cache. */
    boolean isCounted;

    Slot(Source source) {
      this.source = source;
    }
  }

  /** The segments of a range. */
  private static final class View {
    final FingerprintRange range;
    final List<Slot> slots;

    /** Starts with the range's first partition. */
    private final Slot[][] byPartition;

    View(FingerprintRange range, List<Slot> slots) {
      this.range = range;
      this.slots = slots;
      byPartition = new Slot[range.last() - range.first() + 1][];

      // Partitions share their list up to the next start or end of a segment.
      NavigableMap<Integer, List<Slot>> from = new TreeMap<>();
      from.put(range.first(), new ArrayList<>());
      for (Slot slot : slots) {
        from.putIfAbsent(slot.source.first(), new ArrayList<>());
        from.putIfAbsent(slot.source.last() + 1, new ArrayList<>());
      }
      for (Slot slot : slots) {
        from.subMap(slot.source.first(), slot.source.last() + 1)
            .values()
            .forEach(it -> it.add(slot));
      }
      int end = byPartition.length;
      for (Map.Entry<Integer, List<Slot>> own : from.descendingMap().entrySet()) {
        int start = own.getKey() - range.first();
        Arrays.fill(byPartition, start, end, own.getValue().toArray(Slot[]::new));
        end = start;
      }
    }

    Slot[] slotsOf(int partition) {
      int at = partition - range.first();
      return at >= 0 && at < byPartition.length ? byPartition[at] : new Slot[0];
    }
  }

  /**
   * Makes an empty cache.
   *
   * @param segments lists a range's segments. If it throws, so does the lookup
   * @param keyOf returns the layout of an input's keys
   */
  public FingerprintCache(
      Store store,
      Function<FingerprintRange, List<Segment>> segments,
      Function<String, Shape> keyOf,
      long budgetBytes) {
    this.store = store;
    this.segments = segments;
    this.keyOf = keyOf;
    this.budgetBytes = budgetBytes;
    boolean isRemote = BatchFiles.isUrl(store.storage().location());
    costOfAFile = isRemote ? COST_OF_A_REMOTE_FILE : COST_OF_A_LOCAL_FILE;
  }

  @Override
  public BitSet find(long version, String input, List<Probe> probes) {
    return find(new FingerprintRange(version, input, 0, store.partitions() - 1, false), probes);
  }

  @Override
  public Kept[] findByKey(long version, String input, List<Probe> probes) {
    return findByKey(new FingerprintRange(version, input, 0, store.partitions() - 1, true), probes);
  }

  /** As the other {@code findByKey}, but it reads and finds nothing outside the range. */
  public Kept[] findByKey(FingerprintRange range, List<Probe> probes) {
    Kept[] found = new Kept[probes.size()];
    View view = viewOf(range);
    for (int i = 0; view != null && i < found.length; i++) {
      Probe probe = probes.get(i);
      Slot[] slots = view.slotsOf(probe.partition());
      if (areLoaded(slots, range.input(), probe)) {
        Map<Kept, Integer> weights = new HashMap<>();
        for (Slot slot : slots) {
          slot.table.addWeights(probe.firstHalf(), weights);
        }
        weights.values().removeIf(weight -> weight <= 0);
        found[i] = weights.isEmpty() ? null : weights.keySet().iterator().next();
      }
    }
    return found;
  }

  /** Returns what makes the probes of {@link #findByKey}. */
  static Hasher64 keyHashOf(Store store) {
    return Hashing.polymurHash2_0(2, ByteBuffer.wrap(store.secret()).getLong());
  }

  /** As the other {@code find}, but it reads and finds nothing outside the range. */
  public BitSet find(FingerprintRange range, List<Probe> probes) {
    BitSet found = new BitSet();
    View view = viewOf(range);
    for (int i = 0; view != null && i < probes.size(); i++) {
      found.set(i, has(view, range.input(), probes.get(i)));
    }
    return found;
  }

  private boolean has(View view, String input, Probe probe) {
    Slot[] slots = view.slotsOf(probe.partition());
    if (!areLoaded(slots, input, probe)) {
      return false;
    }
    int weight = 0;
    for (Slot slot : slots) {
      weight += slot.table.weightOf(probe.firstHalf(), probe.secondHalf());
    }
    return weight > 0;
  }

  private boolean areLoaded(Slot[] slots, String input, Probe payer) {
    if (credit.get() < MOST_CREDIT) {
      credit.addAndGet(payer.bytes());
    }
    for (Slot slot : slots) {
      if (slot.table == null && !tryToLoad(slot, input)) {
        return false;
      }
    }
    return true;
  }

  /** Returns null for a version that is too old. */
  private View viewOf(FingerprintRange range) {
    View view = knownView(range);
    return view != null ? view : addView(range);
  }

  private View knownView(FingerprintRange range) {
    for (View view : views.getOrDefault(range.input(), List.of())) {
      if (view.range.equals(range)) {
        return view;
      }
    }
    return null;
  }

  private synchronized View addView(FingerprintRange range) {
    List<View> known = views.getOrDefault(range.input(), List.of());
    if (knownView(range) != null
        || (known.size() == MOST_VIEWS
            && range.version() < known.get(MOST_VIEWS - 1).range.version())) {
      return knownView(range);
    }

    Map<Source, Slot> old = new HashMap<>();
    known.forEach(view -> view.slots.forEach(slot -> old.put(slot.source, slot)));
    List<Slot> slots =
        segments.apply(range).stream()
            .map(it -> old.computeIfAbsent(range.within(it), Slot::new))
            .toList();
    View added = new View(range, slots);
    views.put(
        range.input(),
        Stream.concat(Stream.of(added), known.stream())
            .sorted(Comparator.comparingLong(view -> -view.range.version()))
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
            .mapToLong(slot -> slot.source.tableBytes())
            .sum();
  }

  /** A file that is damaged or cleaned up is paid for again at each try. */
  private boolean tryToLoad(Slot slot, String input) {
    long cost = costOfAFile + COST_OF_A_BYTE * slot.source.fileBytes();
    if (credit.get() < cost) {
      return false;
    }
    synchronized (slot) {
      if (slot.table == null && tryToReserve(slot)) {
        credit.addAndGet(-cost);
        try {
          slot.table =
              new FingerprintTable(
                  slot.source, keyOf.apply(input), keyHashOf(store), store.storage());
        } catch (DeltaForgeException e) {
          LOG.debug("{} gives no markers.", slot.source.segment().file(), e);
        }
      }
      return slot.table != null;
    }
  }

  private synchronized boolean tryToReserve(Slot slot) {
    long bytes = slot.source.tableBytes();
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
