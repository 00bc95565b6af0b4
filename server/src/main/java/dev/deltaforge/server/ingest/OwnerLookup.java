package dev.deltaforge.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.marker.FingerprintCache;
import dev.deltaforge.formats.marker.FingerprintLookup;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.server.peer.Roster;
import dev.deltaforge.store.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Spreads the fingerprints of a store that is too large for one cache over the ingest processes.
 * Each owns a range of the partitions, by its place in the roster. Any process gives the same
 * answer about a version, so rosters need not agree. Without an answer, a line keeps its body.
 * Thread-safe.
 */
final class OwnerLookup implements FingerprintLookup {
  private static final String TOPIC = "fingerprints";
  private static final String CACHE_PROPERTY = "deltaforge.fingerprint-cache-bytes";

  /** A call costs about as much as writing so many bytes of records. */
  private static final int LEAST_BYTES_OF_A_CALL = 48 << 10;

  /** While few records are found, as in a crawl of noisy pages, one lookup in so many is made. */
  private static final int SAMPLING = 16;

  private static final double LEAST_FOUND_SHARE = 0.1;
  private static final int PROBE_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  private final FingerprintCache cache;
  private final int partitions;
  private final Supplier<List<String>> owners;
  private final BiFunction<String, byte[], CompletableFuture<byte[]>> call;
  private final Duration patience;

  /** The owners that have lately failed to answer in time, and are not asked. */
  private final Cache<String, Boolean> late =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofSeconds(5)).executor(Runnable::run).build();

  // These are guarded by this.
  private double foundShare = 1;
  private long lookups;

  OwnerLookup(
      FingerprintCache cache,
      int partitions,
      Supplier<List<String>> owners,
      BiFunction<String, byte[], CompletableFuture<byte[]>> call,
      Duration patience) {
    this.cache = cache;
    this.partitions = partitions;
    this.owners = owners;
    this.call = call;
    this.patience = patience;
  }

  /** Has a process's uploads ask the owners, and has it answer as one. */
  static void install(
      Store store, Ingest ingest, Peers peers, Roster roster, long usualCacheBytes) {
    long cacheBytes = Long.getLong(CACHE_PROPERTY, usualCacheBytes);
    ingest
        .markings()
        .lookUpThrough(
            cacheBytes,
            cache -> {
              var lookup =
                  new OwnerLookup(
                      cache,
                      store.partitions(),
                      roster::urls,
                      (url, question) -> peers.call(url, TOPIC, question),
                      Duration.ofMillis(500));
              peers.serve(TOPIC, lookup::answer);
              return lookup;
            });
  }

  @Override
  public boolean isRemote(long version, String input) {
    return !cache.hasRoomFor(version, input) && !owners.get().isEmpty();
  }

  @Override
  public BitSet find(long version, String input, List<Probe> probes) {
    List<String> urls = cache.hasRoomFor(version, input) ? List.of() : owners.get();
    if (urls.isEmpty()) {
      return cache.find(version, input, probes);
    }
    BitSet found = new BitSet();
    if (!isWorthAsking()) {
      return found;
    }
    Map<String, List<Integer>> byOwner =
        IntStream.range(0, probes.size())
            .boxed()
            .collect(Collectors.groupingBy(i -> ownerOf(probes.get(i), urls)));
    Map<String, CompletableFuture<BitSet>> replies = new HashMap<>();
    byOwner.forEach(
        (url, places) -> {
          List<Probe> own = places.stream().map(probes::get).toList();
          if (own.stream().mapToLong(Probe::bytes).sum() >= LEAST_BYTES_OF_A_CALL
              && late.getIfPresent(url) == null) {
            replies.put(url, ask(url, encode(version, input, own)));
          }
        });
    replies.forEach(
        (url, reply) -> reply.join().stream().map(byOwner.get(url)::get).forEach(found::set));
    note(
        found.stream().mapToLong(i -> probes.get(i).bytes()).sum(),
        probes.stream().mapToLong(Probe::bytes).sum());
    return found;
  }

  byte[] answer(byte[] question) {
    ByteBuffer in = ByteBuffer.wrap(question);
    long version = in.getLong();
    List<Probe> probes = new ArrayList<>();
    for (int left = in.getInt(); left > 0; left--) {
      // A cold owner finds nothing, and so gets only samples. Those must pay for its reads.
      probes.add(
          new Probe(
              in.getInt(), in.getLong(), in.getLong(), Math.min(in.getInt(), 1 << 24) * SAMPLING));
    }
    return cache.find(version, UTF_8.decode(in).toString(), probes).toByteArray();
  }

  private static byte[] encode(long version, String input, List<Probe> probes) {
    byte[] name = input.getBytes(UTF_8);
    ByteBuffer out =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES + PROBE_BYTES * probes.size() + name.length);
    out.putLong(version).putInt(probes.size());
    probes.forEach(
        it ->
            out.putInt(it.partition())
                .putLong(it.firstHalf())
                .putLong(it.secondHalf())
                .putInt(it.bytes()));
    return out.put(name).array();
  }

  private CompletableFuture<BitSet> ask(String url, byte[] question) {
    // The thread may be running a job's checks, and no thread of the client must inherit that job.
    try (var unused = ContextLoader.set(OwnerLookup.class.getClassLoader())) {
      CompletableFuture<byte[]> sent = call.apply(url, question);
      return sent.thenApply(BitSet::valueOf)
          .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(
              failure -> {
                sent.cancel(true);
                late.put(url, true);
                return new BitSet();
              });
    }
  }

  private String ownerOf(Probe probe, List<String> urls) {
    return urls.get((int) ((long) probe.partition() * urls.size() / partitions));
  }

  private synchronized boolean isWorthAsking() {
    return foundShare >= LEAST_FOUND_SHARE || lookups++ % SAMPLING == 0;
  }

  private synchronized void note(long foundBytes, long askedBytes) {
    foundShare += ((double) foundBytes / Math.max(1, askedBytes) - foundShare) / 4;
  }
}
