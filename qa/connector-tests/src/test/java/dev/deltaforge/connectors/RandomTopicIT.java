package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.protocol.SyncRequest.Consent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A plain model of a topic meets random transactions, expiries, rollbacks, skips, reloads,
 * deployments and rival leaders. The model says where the source must stop, and every other sync
 * must succeed. Replay one case with {@code -Dseed=N}.
 */
@Tag("ordered")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RandomTopicIT {
  private static final int STEPS = 15;
  private static KafkaBroker kafka;

  /** A tombstone has no text. */
  private record Message(long offset, String id, String text) {}

  /** The rows of a version, and the offset from which a replay would go on. */
  private record State(Map<String, String> rows, long offset) {}

  private final String topic = "books-" + UUID.randomUUID();
  private final List<Message> committed = new ArrayList<>();
  private final TreeMap<Long, State> versions = new TreeMap<>();
  private Map<String, String> rows = new HashMap<>();
  private Library library;
  private Random random;
  private long first;
  private long end;
  private boolean hasSkipped;
  private boolean isCompacted;

  @BeforeAll
  static void start(@TempDir Path home) throws Exception {
    kafka = new KafkaBroker(home);
  }

  @AfterAll
  static void stop() throws Exception {
    kafka.close();
  }

  static LongStream seeds() {
    Long only = Long.getLong("seed");
    return only != null
        ? LongStream.of(only)
        : LongStream.range(
            0, Integer.getInteger("seeds", Boolean.getBoolean("allSeeds") ? 200 : 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theInputEqualsTheModel(long seed, @TempDir Path folder) throws Exception {
    isCompacted = true;
    follow(seed, folder);
  }

  /** Until a message expires or is skipped, this topic is reloaded without a question. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soItDoesWithoutCompaction(long seed, @TempDir Path folder) throws Exception {
    follow(seed, folder);
  }

  private void follow(long seed, Path folder) throws Exception {
    random = new Random(seed * 7919);
    String url =
        kafka.create(topic, 1, Map.of("cleanup.policy", isCompacted ? "compact,delete" : "delete"));
    try (var opened = new Library(folder);
        var producer = kafka.producer(Map.of("transactional.id", topic))) {
      library = opened;
      library.deployBooksOf("String id, String text");
      var options = Map.of("format", "records", "delete.retention.ms", "86400000");
      library.service.addConnector(
          new ConnectorSpec(ConnectorSpec.Kind.SOURCE, "in", url, List.of(), Map.of(), options),
          null);
      producer.initTransactions();
      for (int step = 0; step < STEPS; step++) {
        switch (step == 0 ? -1 : random.nextInt(12)) {
          case 0, 1, 2 -> rollBack();
          case 3 -> reload();
          case 4 -> expire();
          case 5 ->
              library.deployBooksOf("String id, String text, java.util.Optional<Long> n" + step);
          default -> send(producer, step == 0 || random.nextInt(4) > 0);
        }
        check("seed %d, step %d".formatted(seed, step));
      }
    }
  }

  private void check(String where) throws Exception {
    var rival =
        random.nextBoolean()
            ? CompletableFuture.runAsync(
                () -> library.syncSource("in", null), it -> new Thread(it).start())
            : CompletableFuture.completedFuture(null);
    sync(Resume.NONE);
    rival.join();
    library.service.run(Mode.AUTO, status -> {});
    Map<String, String> published =
        library.export().get("books").stream()
            .collect(Collectors.toMap(it -> it.get("id").asText(), it -> it.get("text").asText()));
    assertThat(published).as(where).isEqualTo(rows);
    versions.put(library.store.head().number(), new State(Map.copyOf(rows), end));
  }

  private void send(KafkaProducer<String, String> producer, boolean commits) throws Exception {
    long from = end;
    producer.beginTransaction();
    for (int more = random.nextInt(1, 4); more > 0; more--) {
      String id = "k" + random.nextInt(6);
      String text = end > 0 && random.nextInt(4) == 0 ? null : "t" + end;
      String value = text == null ? null : "{\"id\": \"%s\", \"text\": \"%s\"}".formatted(id, text);
      end = producer.send(new ProducerRecord<>(topic, id, value)).get().offset() + 1;
      if (commits) {
        committed.add(new Message(end - 1, id, text));
      }
    }
    if (commits) {
      producer.commitTransaction();
    } else {
      producer.abortTransaction();
    }
    // The transaction's marker has an offset too.
    kafka.awaitEnd(topic, 0, ++end);
    applyFrom(from);
  }

  private void expire() throws Exception {
    first = random.nextLong(first, end + 1);
    kafka
        .admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(first)))
        .all()
        .get();
  }

  private void rollBack() {
    List<Long> recent = List.copyOf(versions.tailMap(versions.lastKey() - 3).keySet());
    long version = recent.get(random.nextInt(recent.size()));
    State then = versions.get(version);
    versions.tailMap(version, false).clear();
    library.store.rollBack(UUID.randomUUID().toString(), version, true);
    rows = new HashMap<>(then.rows());
    stops(Resume.NONE, "paused");
    if (then.offset() < end && random.nextInt(3) == 0) {
      sync(Resume.SKIP);
      hasSkipped = true;
      // A rollback to before this one would undo the skip too.
      versions.clear();
      return;
    } else if (then.offset() < first) {
      stops(Resume.REPLAY, "Kafka has deleted");
    }
    sync(Resume.REPLAY, then.offset() < first);
    applyFrom(then.offset());
  }

  private void reload() {
    boolean mayKeepKeys = !rows.isEmpty() && (isCompacted || first > 0);
    if (hasSkipped) {
      stops(Resume.RELOAD, "were skipped");
      versions.clear();
    } else if (mayKeepKeys) {
      stops(Resume.RELOAD, "Keys that the topic no longer has stay");
    }
    sync(Resume.RELOAD, /* confirmsMissing= */ hasSkipped || mayKeepKeys);
    hasSkipped = false;
    applyFrom(first);
  }

  private void applyFrom(long offset) {
    committed.stream()
        .filter(it -> it.offset() >= Math.max(offset, first))
        .forEach(it -> rows.compute(it.id(), (id, old) -> it.text()));
  }

  private void stops(Resume choice, String reason) {
    assertThatThrownBy(() -> sync(choice)).hasMessageContaining(reason);
  }

  private void sync(Resume choice) {
    sync(choice, /* confirmsMissing= */ false);
  }

  private void sync(Resume choice, boolean confirmsMissing) {
    SyncRequest request = SyncRequest.of(choice);
    library.service.syncConnector(
        ConnectorSpec.Kind.SOURCE,
        "in",
        confirmsMissing ? request.confirming(Consent.MISSING) : request);
  }
}
