package dev.deltaforge.server;

import static dev.deltaforge.server.Crawler.fetch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.client.Accepted;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.RecordSelection;
import dev.deltaforge.server.Crawler.Line;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives one random history to two stores. One has a single writer that sends everything. The other
 * has two servers, faults, and several writers that omit what their caches remember. Every answer
 * and every version must be the same in both.
 */
class RandomOnlyNewIT extends ServerCase {
  /** So few keys and texts that records come back, and stale tags become true again. */
  private static final int KEYS = 8;

  private static final int TEXTS = 2;
  private static final int WRITERS = 3;

  private record Sent(NewBatch batch, List<Line> lines) {}

  private final List<Sent> history = new ArrayList<>();
  private final Map<String, String> lastTexts = new HashMap<>();
  private final Map<Path, byte[]> oldCaches = new HashMap<>();
  private Random random;
  private Client plain;
  private List<Client> servers;
  private int writer;
  private long omitted;

  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed == null ? LongStream.range(0, Long.getLong("seeds", 3)) : LongStream.of(seed);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void omittingRecordsChangesNoAnswerAndNoVersion(long seed) throws IOException {
    random = new Random(seed);
    try (Rig reference = new Rig(folder.resolve("reference"))) {
      plain = Rig.client(reference.start());
      restartServers();
      for (int round = 0; round < 30; round++) {
        for (int steps = 1 + random.nextInt(6); steps > 0; steps--) {
          takeAnyStep();
        }
        publishAndCompare();
      }
      assertThat(omitted).isPositive();
      assertThat(anyServer().verify(plain.status().version()).get("ok").asBoolean()).isTrue();
    }
  }

  private void takeAnyStep() throws IOException {
    writer = random.nextInt(WRITERS);
    String id = "batch " + random.nextLong();
    var record = new RecordSelection("documents", id, List.of(anyKey()), null);
    long version = plain.status().version() - random.nextInt(2);
    switch (random.nextInt(24)) {
      case 0, 1 -> submit(snapshot(id, NewBatch.Kind.SNAPSHOT));
      case 2 -> submit(snapshot(id, NewBatch.Kind.CONFIRMED_SNAPSHOT));
      case 3, 4 -> onBoth(client -> client.quarantine(record, "a test").inputVersion());
      case 5 -> onBoth(client -> client.releaseAll("documents", id).inputVersion());
      case 6 -> onBoth(client -> client.rollBack(id, version, true).inputVersion());
      case 7, 8 -> spoilACache();
      case 9 -> restartServers();
      case 10, 11 -> submit(repeat(id));
      case 12 -> submit(new Sent(repeat(id).batch(), changes(id).lines()));
      case 13, 14 -> submitThroughAFault(changes(id));
      default -> submit(changes(id));
    }
  }

  private void submit(Sent sent) {
    history.add(sent);
    assertThat(outcome(anyServer(), client -> place(submitAsWriter(client, sent))))
        .isEqualTo(
            outcome(plain, client -> place(client.submit(sent.batch(), fetch(sent.lines())))));
  }

  /** The storage fails for a few calls, before or after the commit, and the client tries again. */
  private void submitThroughAFault(Sent sent) {
    AtomicInteger callsLeft = new AtomicInteger(random.nextInt(30));
    rig.onStorage =
        method -> {
          int left = callsLeft.decrementAndGet();
          if (left < 0 && left > -3) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The disk is away.");
          }
        };
    Accepted accepted = submitAsWriter(anyServer(), sent);
    rig.onStorage = method -> {};
    history.add(sent);
    assertThat(accepted.inputVersion())
        .isEqualTo(plain.submit(sent.batch(), fetch(sent.lines())).inputVersion());
  }

  private Accepted submitAsWriter(Client client, Sent sent) {
    Accepted accepted =
        random.nextInt(6) == 0
            ? client.submit(sent.batch(), fetch(sent.lines()))
            : client.submitOnlyNew(sent.batch(), fetch(sent.lines()), cache());
    omitted += accepted.omitted();
    return accepted;
  }

  private void publishAndCompare() {
    onBoth(client -> client.run("auto").get("input_version"));
    onBoth(ServerCase::words);
    onBoth(RandomOnlyNewIT::setAside);
    onBoth(
        client ->
            client.batches(Long.MAX_VALUE, 6).batches().stream().map(it -> it.kind()).toList());
    if (random.nextBoolean()) {
      onBoth(client -> client.clean(2).isObject());
    }
  }

  private static Map<String, String> setAside(Client client) {
    Map<String, String> batchByKey = new HashMap<>();
    client
        .quarantined(null, KEYS)
        .get("records")
        .forEach(record -> batchByKey.put("" + record.get("key"), "" + record.get("batch")));
    return batchByKey;
  }

  private void onBoth(Function<Client, Object> call) {
    assertThat(outcome(anyServer(), call)).isEqualTo(outcome(plain, call));
  }

  private static Object outcome(Client client, Function<Client, Object> call) {
    try {
      return call.apply(client);
    } catch (DeltaForgeException e) {
      return e.code();
    }
  }

  private static List<Object> place(Accepted accepted) {
    return List.of(accepted.inputVersion(), accepted.duplicate());
  }

  private void restartServers() {
    rig.close();
    servers = List.of(Rig.client(rig.start()), Rig.client(rig.start()));
  }

  /** Loses a cache, cuts it, flips bits in it, or puts back what it held at the last call. */
  private void spoilACache() throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(cache()))) {
      for (Path file : files.toList()) {
        byte[] bytes = Files.readAllBytes(file);
        byte[] older = oldCaches.put(file, bytes.clone());
        for (int i = bytes.length / 2; i < bytes.length; i += 1 + random.nextInt(100)) {
          bytes[i] ^= 1;
        }
        switch (random.nextInt(5)) {
          case 0 -> Files.delete(file);
          case 1 -> Files.write(file, Arrays.copyOf(bytes, bytes.length * 2 / 3));
          case 2 -> Files.write(file, bytes);
          default -> Files.write(file, older == null ? bytes : older);
        }
      }
    }
  }

  private Sent repeat(String id) {
    return history.isEmpty() ? changes(id) : history.get(random.nextInt(history.size()));
  }

  /** A key may come several times in one batch. */
  private Sent changes(String id) {
    return new Sent(
        Rig.BATCH.withId(id),
        Stream.generate(() -> anyLine(anyKey())).limit(random.nextInt(7)).toList());
  }

  private Sent snapshot(String id, NewBatch.Kind kind) {
    int percentLeftOut = random.nextInt(4) == 0 ? 70 : 15;
    List<Line> lines = new ArrayList<>();
    for (int key = 0; key < KEYS; key++) {
      if (random.nextInt(100) >= percentLeftOut) {
        lines.add(anyLine("key" + key));
      }
    }
    return new Sent(Rig.BATCH.withId(id).withKind(kind), lines);
  }

  /**
   * A writer mostly sends what it sent before, whatever others have written since. Each text names
   * its key, so the table of words shows the whole input.
   */
  private Line anyLine(String key) {
    if (random.nextInt(10) == 0) {
      return new Line(key, null);
    }
    String page = writer + key;
    if (random.nextInt(8) == 0) {
      lastTexts.remove(page);
    }
    return new Line(key, lastTexts.computeIfAbsent(page, it -> key + "-" + random.nextInt(TEXTS)));
  }

  private String anyKey() {
    return "key" + random.nextInt(KEYS);
  }

  private Path cache() {
    return folder.resolve("cache" + writer);
  }

  private Client anyServer() {
    return servers.get(random.nextInt(servers.size()));
  }
}
