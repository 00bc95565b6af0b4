package dev.deltaforge.formats.marker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.store.KeptBases;
import dev.deltaforge.store.Store;
import dev.deltaforge.zset.Segment;
import java.time.Duration;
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
public final class MarkerContext {
  /** A smaller record costs less to write than to look up. */
  private static final int LEAST_BYTES = 256;

  /** A batch that comes in one request is mostly accepted by then, and needs no lease. */
  private static final Duration FIRST_LEASE_AFTER = Duration.ofSeconds(5);

  private final Store store;
  private final Function<String, Shape> keyOf;
  private final AtomicLong newestVersion = new AtomicLong();
  private final SeenLines seen = new SeenLines(Runtime.getRuntime().maxMemory() / 48);
  private final Map<String, Shape> keys = new ConcurrentHashMap<>();

  /** By batch id, the leases that this process has taken. */
  private final Cache<String, KeptBases.Holder> leases =
      Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();

  private volatile long learnedNanos;
  private volatile FingerprintLookup lookup;
  private volatile int leastBytes = LEAST_BYTES;

  /** {@code keyOf} returns the layout of an input's keys. */
  public MarkerContext(Store store, Function<String, Shape> keyOf) {
    this.store = store;
    this.keyOf = input -> keys.computeIfAbsent(input, keyOf);
    lookup =
        new FingerprintCache(
            store,
            range -> range.segmentsIn(store),
            this.keyOf,
            Runtime.getRuntime().maxMemory() / 8);
  }

  /** Returns a cache of this size, whose lists of segments come from {@code segments}. */
  public FingerprintCache newCache(long bytes, Function<FingerprintRange, List<Segment>> segments) {
    return new FingerprintCache(store, segments, keyOf, bytes);
  }

  /** Has uploads ask another lookup. */
  public void lookUpThrough(FingerprintLookup other) {
    lookup = other;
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
   * @param function the one under which noise may be ignored, if it exists
   * @param head returns the number of the newest version as the upload began
   * @param isWholeBatch whether its batch is offered to the log as soon as the upload has been read
   */
  public Marking begin(
      String batchId,
      Input<?> input,
      InputFunction function,
      LongSupplier head,
      boolean isWholeBatch) {
    keys.put(input.name(), input.keyShape());
    long leaseFromNanos = System.nanoTime() + (isWholeBatch ? FIRST_LEASE_AFTER.toNanos() : 0);
    AtomicLong oldestBasis = new AtomicLong(Long.MAX_VALUE);
    Runnable renewal =
        () -> {
          if (oldestBasis.get() != Long.MAX_VALUE && System.nanoTime() - leaseFromNanos >= 0) {
            leases.get(batchId, store.bases()::holderFor).keep(oldestBasis.get());
          } else {
            Optional.ofNullable(leases.getIfPresent(batchId)).ifPresent(KeptBases.Holder::renew);
          }
        };
    LongConsumer lease =
        basis -> {
          oldestBasis.accumulateAndGet(basis, Math::min);
          renewal.run();
        };
    AtomicBoolean isFirst = new AtomicBoolean(true);
    LongSupplier newest = () -> isFirst.getAndSet(false) ? learn(head.getAsLong()) : recentHead();
    LongSupplier basis = () -> store.damagedBodies().areSuspected() ? 0 : newest.getAsLong();
    return new Marking(
        lookup,
        seen,
        input.name(),
        store.partitions(),
        leastBytes,
        basis,
        lease,
        renewal,
        input.reading().isPresent() ? FingerprintCache.keyHashOf(store) : null,
        function);
  }

  /** Each upload brings a version with it, so a busy process need not look at the log. */
  private long recentHead() {
    boolean isRecent = System.nanoTime() - learnedNanos < Marking.BASIS_NANOS;
    return isRecent ? newestVersion.get() : learn(store.peekHead());
  }

  private long learn(long version) {
    learnedNanos = System.nanoTime();
    return newestVersion.accumulateAndGet(version, Math::max);
  }

  /** Notes that other processes parse files of a batch for this one, and may take leases. */
  public void share(String batchId) {
    leases.get(batchId, store.bases()::holderFor).share();
  }

  /** Ends a batch's leases, if this process has taken any or has shared the batch. */
  public void end(String batchId) {
    Optional.ofNullable(leases.asMap().remove(batchId)).ifPresent(KeptBases.Holder::release);
  }
}
