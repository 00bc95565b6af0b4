package dev.deltaforge.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.formats.marker.FingerprintCache;
import dev.deltaforge.formats.marker.FingerprintLookup;
import dev.deltaforge.formats.marker.FingerprintRange;
import dev.deltaforge.server.peer.Datagrams;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the owners of fingerprints. Each ingest process owns a range of the partitions, by its place
 * in the roster, and reads only that range. Without ingest processes, a server asks its own cache.
 * Thread-safe.
 *
 * <p>An owner is asked if the records in question would cost more to write than a datagram does.
 * Without a "yes" a line keeps its body, so rosters need not agree, and datagrams may be lost. A
 * wrong "yes" would lose a body. A copy of the store has the same key and numbers its versions
 * alike, so an owner answers only its own generation of the roster.
 */
final class OwnerLookup implements FingerprintLookup {
  /** The topic on which a server lists the segments of a {@link FingerprintRange}. */
  static final String SEGMENTS = "fingerprint-segments";

  static final Duration PATIENCE = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(OwnerLookup.class);

  /** A question and its answer cost about as much as writing so many bytes of records. */
  private static final int LEAST_BYTES_OF_A_CALL = 16 << 10;

  /** With more owners, the small records of a chunk of 2 MiB no longer add up to that. */
  private static final int MOST_OWNERS_OF_SMALL_RECORDS = (2 << 20) / LEAST_BYTES_OF_A_CALL;

  /** While few records are found, as in a crawl of noisy pages, one lookup in so many is made. */
  private static final int SAMPLING = 16;

  private static final double LEAST_FOUND_SHARE = 0.1;
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES + Character.BYTES + 1;
  private static final int PROBE_BYTES = Character.BYTES + 2 * Long.BYTES;

  private record Question(long version, String input, boolean byKey) {}

  private record Call(String url, List<Integer> places, CompletableFuture<byte[]> answer) {}

  private final FingerprintLookup withoutOwners;
  private final int partitions;
  private final Supplier<List<String>> owners;
  private final Supplier<String> generation;
  private final BiFunction<String, byte[], CompletableFuture<byte[]>> call;
  private final Duration patience;

  /** The owners that have lately failed to answer in time, and are not asked. */
  private final Cache<String, Boolean> late =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofSeconds(2)).executor(Runnable::run).build();

  // These are guarded by this.
  private double foundShare = 1;
  private long lookups;
  private long nextWarningNanos = System.nanoTime();

  /** {@code owners} returns their URLs in order. */
  OwnerLookup(
      FingerprintLookup withoutOwners,
      int partitions,
      Supplier<List<String>> owners,
      Supplier<String> generation,
      BiFunction<String, byte[], CompletableFuture<byte[]>> call,
      Duration patience) {
    this.withoutOwners = withoutOwners;
    this.partitions = partitions;
    this.owners = owners;
    this.generation = generation;
    this.call = call;
    this.patience = patience;
  }

  /** Returns the size of the cache, which is by default one such part of the heap. */
  static long cacheBytes(int partsOfTheHeap) {
    // Setting deltaforge.fingerprint-cache-bytes: the memory for finding unchanged records at
    // upload, at 23 bytes each. By default an eighth of a server's heap, or a quarter of an ingest
    // process's.
    return Long.getLong(
        "deltaforge.fingerprint-cache-bytes", Runtime.getRuntime().maxMemory() / partsOfTheHeap);
  }

  @Override
  public boolean isRemote() {
    return !owners.get().isEmpty();
  }

  @Override
  public int leastBytes() {
    return owners.get().size() > MOST_OWNERS_OF_SMALL_RECORDS ? LEAST_BYTES_OF_A_CALL : 0;
  }

  @Override
  public BitSet find(long version, String input, List<Probe> probes) {
    List<String> urls = owners.get();
    if (urls.isEmpty()) {
      return withoutOwners.find(version, input, probes);
    }
    BitSet found = new BitSet();
    lookUp(urls, new Question(version, input, false), probes, (place, answer) -> found.set(place));
    return found;
  }

  @Override
  public Kept[] findByKey(long version, String input, List<Probe> probes) {
    List<String> urls = owners.get();
    if (urls.isEmpty()) {
      return withoutOwners.findByKey(version, input, probes);
    }
    Kept[] found = new Kept[probes.size()];
    lookUp(
        urls,
        new Question(version, input, true),
        probes,
        (place, answer) -> found[place] = Kept.readFrom(answer));
    return found;
  }

  /** Gives {@code found} the place of each probe that an owner has, and the rest of its answer. */
  private void lookUp(
      List<String> urls,
      Question question,
      List<Probe> probes,
      BiConsumer<Integer, ByteBuffer> found) {
    // The thread may be running a job's checks, and no thread that it starts must inherit that job.
    try (var unused = ContextLoader.set(OwnerLookup.class.getClassLoader())) {
      if (isWorthAsking()) {
        takeAnswers(ask(urls, question, probes), probes, found);
      }
    }
  }

  private List<Call> ask(List<String> urls, Question question, List<Probe> probes) {
    Map<String, List<Integer>> byOwner = new HashMap<>();
    for (int i = 0; i < probes.size(); i++) {
      byOwner.computeIfAbsent(ownerOf(probes.get(i), urls), any -> new ArrayList<>()).add(i);
    }
    byte[] name = question.input.getBytes(UTF_8);
    // An answer by key is longer than its question.
    int each = question.byKey ? Kept.BYTES + 1 : PROBE_BYTES;
    int most = Math.max(1, (Datagrams.MOST_BYTES - HEADER_BYTES - name.length) / each);
    List<Call> calls = new ArrayList<>();
    byOwner.forEach(
        (url, all) -> {
          if (bytesOf(all, probes) >= LEAST_BYTES_OF_A_CALL && late.getIfPresent(url) == null) {
            for (int from = 0; from < all.size(); from += most) {
              List<Integer> places = all.subList(from, Math.min(all.size(), from + most));
              calls.add(
                  new Call(url, places, call.apply(url, encode(question, name, places, probes))));
            }
          }
        });
    return calls;
  }

  /** Returns once all have ended in any way, or the time is up. */
  static void awaitAll(Stream<CompletableFuture<byte[]>> answers, Duration patience) {
    CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .exceptionally(failure -> null)
        .completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private void takeAnswers(
      List<Call> calls, List<Probe> probes, BiConsumer<Integer, ByteBuffer> found) {
    awaitAll(calls.stream().map(Call::answer), patience);

    long foundBytes = 0;
    long askedBytes = 0;
    for (Call asked : calls) {
      askedBytes += bytesOf(asked.places, probes);
      if (asked.answer.cancel(false) || asked.answer.isCompletedExceptionally()) {
        noteLate(asked.url);
      } else if (asked.answer.join().length > 0) {
        ByteBuffer answer = ByteBuffer.wrap(asked.answer.join());
        byte[] bits = new byte[bitmapBytes(asked.places.size())];
        answer.get(bits);
        for (int i : BitSet.valueOf(bits).stream().toArray()) {
          found.accept(asked.places.get(i), answer);
          foundBytes += probes.get(asked.places.get(i)).bytes();
        }
      }
    }
    if (askedBytes > 0) {
      note(foundBytes, askedBytes);
    }
  }

  private static int bitmapBytes(int probes) {
    return (probes + Byte.SIZE - 1) / Byte.SIZE;
  }

  /**
   * Answers as the process with this URL, about its own range alone. An answer is empty, or a
   * bitmap of the found probes and then, by key, their records.
   */
  byte[] answer(String ownUrl, FingerprintCache cache, byte[] question) {
    ByteBuffer in = ByteBuffer.wrap(question);
    if (in.getLong() != generationBits()) {
      return new byte[0];
    }
    long version = in.getLong();
    boolean byKey = in.get() != 0;
    // A cold owner finds nothing, and so gets only samples. Those must pay for its reads.
    int worth = Math.min(in.getInt(), 1 << 24) * SAMPLING;
    List<Probe> probes = new ArrayList<>();
    for (int left = in.getChar(); left > 0; left--) {
      probes.add(new Probe(in.getChar(), in.getLong(), in.getLong(), worth));
    }

    List<String> urls = owners.get();
    int place = Collections.binarySearch(urls, ownUrl);
    int first = firstPartitionOf(place, urls);
    int last = firstPartitionOf(place + 1, urls) - 1;
    var range = new FingerprintRange(version, UTF_8.decode(in).toString(), first, last, byKey);
    if (place < 0 || last < first) {
      return new byte[0];
    }
    Kept[] records = byKey ? cache.findByKey(range, probes) : new Kept[0];
    BitSet found = byKey ? new BitSet() : cache.find(range, probes);
    ByteBuffer out = ByteBuffer.allocate(bitmapBytes(probes.size()) + records.length * Kept.BYTES);
    out.position(bitmapBytes(probes.size()));
    for (int i = 0; i < records.length; i++) {
      if (records[i] != null) {
        found.set(i);
        records[i].writeTo(out);
      }
    }
    return found.isEmpty()
        ? new byte[0]
        : Arrays.copyOf(out.put(0, found.toByteArray()).array(), out.position());
  }

  /**
   * A question has the generation, the version, whether it is by key, the records' mean size, their
   * count, the probes and the input.
   */
  private byte[] encode(Question question, byte[] input, List<Integer> places, List<Probe> probes) {
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + PROBE_BYTES * places.size() + input.length);
    out.putLong(generationBits())
        .putLong(question.version)
        .put((byte) (question.byKey ? 1 : 0))
        .putInt((int) (bytesOf(places, probes) / places.size()));
    out.putChar((char) places.size());
    for (int place : places) {
      Probe probe = probes.get(place);
      out.putChar((char) probe.partition()).putLong(probe.firstHalf()).putLong(probe.secondHalf());
    }
    return out.put(input).array();
  }

  private long generationBits() {
    return UUID.fromString(generation.get()).getLeastSignificantBits();
  }

  private static long bytesOf(List<Integer> places, List<Probe> probes) {
    long bytes = 0;
    for (int place : places) {
      bytes += probes.get(place).bytes();
    }
    return bytes;
  }

  private String ownerOf(Probe probe, List<String> urls) {
    return urls.get((int) ((long) probe.partition() * urls.size() / partitions));
  }

  private int firstPartitionOf(int place, List<String> urls) {
    return (int) Math.ceil((double) place * partitions / urls.size());
  }

  private synchronized void noteLate(String url) {
    late.put(url, true);
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + Duration.ofMinutes(10).toNanos();
      LOG.info(
          "{} has not answered in time, so some unchanged records are written. If this goes on, check that UDP reaches that port.",
          url);
    }
  }

  private synchronized boolean isWorthAsking() {
    return foundShare >= LEAST_FOUND_SHARE || lookups++ % SAMPLING == 0;
  }

  private synchronized void note(long foundBytes, long askedBytes) {
    foundShare += ((double) foundBytes / askedBytes - foundShare) / 4;
  }
}
