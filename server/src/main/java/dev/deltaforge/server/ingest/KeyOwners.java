package dev.deltaforge.server.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.formats.ingest.KeptKeys;
import dev.deltaforge.formats.ingest.KeptKeys.Sets;
import dev.deltaforge.store.log.CoalescedCall;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Has the ingest processes look up the keys of revisits for a server. Each owns a range of the
 * partitions, and so can keep that range's files open and their indexes in memory. Thread-safe.
 *
 * <p>Uploads share rounds, in which each owner gets one call. Any process can answer any question,
 * so the next one in the roster stands in for an owner that has failed.
 */
final class KeyOwners implements KeptKeys.Owners {
  static final String TOPIC = "kept-keys";
  static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A call costs about this much. With many owners, rounds thus grow and do not fill the cores. */
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(1);

  /** An owner's heap is much smaller than a server's. */
  private static final int MOST_KEYS_OF_A_CALL = 10_000;

  private final int partitions;
  private final Supplier<List<String>> owners;
  private final BiFunction<String, byte[], CompletableFuture<byte[]>> call;
  private final Duration patience;
  private final CoalescedCall<Request, Void> rounds = new CoalescedCall<>(this::serve);

  /** The owners that have lately failed to answer in time, and are not asked. */
  private final Cache<String, Boolean> failed =
      Caffeine.newBuilder()
          .expireAfterWrite(Duration.ofSeconds(10))
          .executor(Runnable::run)
          .build();

  private static final class Request {
    final KeptKeys question;
    final byte[][] answers;

    Request(KeptKeys question) {
      this.question = question;
      answers = new byte[question.keys().size()][];
    }
  }

  private record Wanted(Request request, int place) {
    byte[] key() {
      return request.question.keys().get(place);
    }
  }

  private record Call(String url, List<Wanted> keys, CompletableFuture<byte[]> reply) {}

  /** {@code owners} returns their URLs in order. */
  KeyOwners(
      int partitions,
      Supplier<List<String>> owners,
      BiFunction<String, byte[], CompletableFuture<byte[]>> call,
      Duration patience) {
    this.partitions = partitions;
    this.owners = owners;
    this.call = call;
    this.patience = patience;
  }

  /** Returns an owner's side of the calls. */
  static Function<KeptKeys, byte[][]> answeringFrom(FileIO files) {
    BlockCache cache = new BlockCache(Runtime.getRuntime().maxMemory() / 16);
    return question -> {
      cache.beginRun(question.sets());
      try (SegmentReader reader = new SegmentReader(files, cache)) {
        return question.read(reader);
      }
    };
  }

  @Override
  public byte[][] ask(KeptKeys question) {
    Request request = new Request(question);
    rounds.join(request);
    return request.answers;
  }

  private Void serve(List<Request> requests) {
    List<String> urls = owners.get();
    List<Request> left = new ArrayList<>(requests);
    // Equal lists of segments are mostly the same object, and too long to hash.
    while (!left.isEmpty() && !urls.isEmpty()) {
      Sets sets = left.get(0).question.sets();
      List<Request> alike = left.stream().filter(it -> it.question.sets().equals(sets)).toList();
      left.removeAll(alike);
      serve(alike, sets, urls);
    }
    return null;
  }

  private void serve(List<Request> requests, Sets sets, List<String> urls) {
    Map<Integer, List<Wanted>> keys = new HashMap<>();
    for (Request request : requests) {
      for (int place = 0; place < request.answers.length; place++) {
        Wanted wanted = new Wanted(request, place);
        listOf(ownerOf(Partitions.of(wanted.key()), urls), keys).add(wanted);
      }
    }
    keys.values()
        .forEach(it -> it.sort(Comparator.comparing(Wanted::key, Arrays::compareUnsigned)));
    var records = byOwner(sets.records(), urls);
    var quarantined = byOwner(sets.quarantined(), urls);
    var stamps = byOwner(sets.stamps(), urls);

    int most = keys.values().stream().mapToInt(List::size).max().orElse(0);
    for (int from = 0; from < most; from += MOST_KEYS_OF_A_CALL) {
      List<Call> calls = new ArrayList<>();
      for (int owner : keys.keySet()) {
        List<Wanted> some = keys.get(owner).stream().skip(from).limit(MOST_KEYS_OF_A_CALL).toList();
        var own =
            new Sets(listOf(owner, records), listOf(owner, quarantined), listOf(owner, stamps));
        if (!some.isEmpty()) {
          urlFor(owner, urls).ifPresent(url -> calls.add(send(url, own, some)));
        }
      }
      await(calls);
    }
  }

  private Optional<String> urlFor(int owner, List<String> urls) {
    return IntStream.range(owner, owner + urls.size())
        .mapToObj(place -> urls.get(place % urls.size()))
        .filter(url -> failed.getIfPresent(url) == null)
        .findFirst();
  }

  private Call send(String url, Sets sets, List<Wanted> keys) {
    LockSupport.parkNanos(BETWEEN_CALLS.toNanos());
    var question = new KeptKeys(sets, keys.stream().map(Wanted::key).toList());
    return new Call(url, keys, call.apply(url, WIRE.write(question)));
  }

  private void await(List<Call> calls) {
    OwnerLookup.awaitAll(calls.stream().map(Call::reply), patience);
    for (Call made : calls) {
      if (made.reply.cancel(true) || made.reply.isCompletedExceptionally()) {
        failed.put(made.url, true);
        continue;
      }
      byte[][] answers = WIRE.read(made.reply.join(), byte[][].class);
      for (int i = 0; i < answers.length; i++) {
        made.keys.get(i).request.answers[made.keys.get(i).place] = answers[i];
      }
    }
  }

  private Map<Integer, List<Segment>> byOwner(List<Segment> segments, List<String> urls) {
    Map<Integer, List<Segment>> dealt = new HashMap<>();
    for (Segment it : segments) {
      IntStream.rangeClosed(ownerOf(it.firstPartition(), urls), ownerOf(it.lastPartition(), urls))
          .forEach(owner -> listOf(owner, dealt).add(it));
    }
    return dealt;
  }

  private int ownerOf(int partition, List<String> urls) {
    return (int) ((long) partition * urls.size() / partitions);
  }

  private static <T> List<T> listOf(int owner, Map<Integer, List<T>> byOwner) {
    return byOwner.computeIfAbsent(owner, any -> new ArrayList<>());
  }
}
