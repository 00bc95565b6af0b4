package dev.deltaforge.formats.marker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.store.KeptBases;
import dev.deltaforge.store.Store;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** What all the uploads of one process share to make markers. Thread-safe. */
public final class Markings {
  /** A smaller record costs less to write than to look up. */
  private static final int LEAST_BYTES = 256;

  private final Store store;
  private final Function<String, Shape> keyOf;
  private final AtomicLong newestVersion = new AtomicLong();
  private final SeenLines seen = new SeenLines(Runtime.getRuntime().maxMemory() / 48);
  private final Map<String, Shape> keys = new ConcurrentHashMap<>();

  /** By batch id, the leases that this process has taken. */
  private final Cache<String, KeptBases.Holder> leases =
      Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();

  private volatile FingerprintLookup lookup;
  private volatile int leastBytes = LEAST_BYTES;

  /** {@code keyOf} returns the layout of an input's keys. */
  public Markings(Store store, Function<String, Shape> keyOf) {
    this.store = store;
    this.keyOf = input -> keys.computeIfAbsent(input, keyOf);
    lookup = new FingerprintCache(store, this.keyOf, Runtime.getRuntime().maxMemory() / 8);
  }

  /** Has uploads ask another lookup, which is given a cache of this size. */
  public void lookUpThrough(long cacheBytes, Function<FingerprintCache, FingerprintLookup> around) {
    lookup = around.apply(new FingerprintCache(store, keyOf, cacheBytes));
  }

  /**
   * Sets the size from which records are looked up, so that tests reach markers with small ones.
   */
  public void markFrom(int recordBytes) {
    leastBytes = recordBytes;
  }

  /**
   * Starts on an upload.
   *
   * @param head returns the number of the newest version as the upload began
   * @param isBrief whether the batch will be accepted within moments, and so needs no lease
   */
  public Marking begin(String batchId, Input<?> input, LongSupplier head, boolean isBrief) {
    keys.put(input.name(), input.keyShape());
    LongConsumer lease = isBrief ? basis -> {} : basis -> lease(batchId, basis);
    Runnable renewal =
        () -> Optional.ofNullable(leases.getIfPresent(batchId)).ifPresent(KeptBases.Holder::renew);
    AtomicBoolean isFirst = new AtomicBoolean(true);
    LongSupplier newest =
        () ->
            newestVersion.accumulateAndGet(
                isFirst.getAndSet(false) ? head.getAsLong() : store.peekHead(), Math::max);
    return new Marking(
        lookup, seen, input.name(), store.partitions(), leastBytes, newest, lease, renewal);
  }

  /** Notes that other processes parse files of a batch for this one, and may take leases. */
  public void share(String batchId) {
    leases.asMap().computeIfAbsent(batchId, store.bases()::holderFor);
  }

  /** Ends a batch's leases, if this process has taken any or has shared the batch. */
  public void end(String batchId) {
    if (leases.asMap().remove(batchId) != null) {
      store.bases().release(List.of(batchId));
    }
  }

  private void lease(String batchId, long basis) {
    leases.get(batchId, store.bases()::holderFor).keep(basis);
  }
}
