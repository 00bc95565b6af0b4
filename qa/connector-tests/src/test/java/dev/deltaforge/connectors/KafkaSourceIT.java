package dev.deltaforge.connectors;

import static dev.deltaforge.protocol.SyncRequest.Consent.MISSING;
import static dev.deltaforge.protocol.SyncRequest.Consent.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.faults.product.Shell;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.DeploymentRunner;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.protocol.SyncRequest.Consent;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A source on a real broker. */
@Tag("ordered")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaSourceIT {
  private static final String INSERT = withSchema("{\"op\": \"c\", \"after\": %s}");
  private static final String KEYS_STAY = "Keys that the topic no longer has stay";
  private static KafkaBroker kafka;

  private String topic = "books-" + UUID.randomUUID();
  private Path libraryFolder;
  private Library library;
  private String url;

  /** Syncs the source of the library in a folder. */
  public static void main(String[] arguments) {
    try (var library = new Library(Path.of(arguments[0]))) {
      library.syncSource("in", null);
    }
  }

  @BeforeAll
  static void start(@TempDir Path home) throws Exception {
    kafka = new KafkaBroker(home);
  }

  @AfterAll
  static void stop() throws Exception {
    kafka.close();
  }

  @BeforeEach
  void addSource(@TempDir Path folder) throws Exception {
    libraryFolder = folder;
    library = new Library(folder);
    url = kafka.create(topic, 2);
    add(Map.of());
  }

  @AfterEach
  void close() {
    library.close();
  }

  @Test
  void aMessageIsNamedWhateverItIsRefusedFor() throws Exception {
    library.deploy(
        Input.of("books", Library.Book.class, "id")
            .orderedBy("seen")
            .checkingRecords(
                book -> Optional.of("1 problem:\n- no text").filter(it -> book.text().isEmpty())));
    String line = "{\"id\": \"a\", \"text\": \"%s\", \"seen\": %s}";
    send(1, "a", line.formatted("1", 1));
    send(1, "a", line.formatted("", 2));
    send(1, "a", line.formatted("3", "\"2020-09-13T12:26:40Z\""));
    send(1, "a", line.formatted("4", 4));

    stops("offset 1 of partition 1", "- no text", "skip=1:1");
    add(Map.of("skip", "1:1"));
    stops("offset 2 of partition 1", "has a time");
    add(Map.of("skip", "1:1-2"));
    assertThat(synced(Resume.NONE)).isEqualTo("a=4");
  }

  @Test
  void aReloadCanTakeAnOrderedInputFromNumbersToTimes() throws Exception {
    library.deploy(Input.of("books", Library.Book.class, "id").orderedBy("seen"));
    followCompacted(3_600_000);
    String line = "{\"id\": \"a\", \"text\": \"%s\", \"seen\": %s}";
    send(0, "a", line.formatted("number", 2));
    assertThat(synced(Resume.NONE)).isEqualTo("a=number");
    overwriteUntilCompacted(0, "a", line.formatted("time", "\"2027-01-01T00:00:00Z\""));

    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContaining("reset-order");
    assertThat(synced(Resume.RELOAD, Consent.RESET_ORDER)).isEqualTo("a=time");
  }

  @Test
  void onlyItsOwnConsentLetsAReloadResetAnOrderedInput() throws Exception {
    library.deploy(Input.of("books", Library.Book.class, "id").orderedBy("seen"));
    followCompacted(3_600_000);
    String line = "{\"id\": \"a\", \"text\": \"%s\", \"seen\": %s}";
    send(0, "a", line.formatted("newer", 2));
    assertThat(synced(Resume.NONE)).isEqualTo("a=newer");
    overwriteUntilCompacted(0, "a", line.formatted("older", 1));

    assertThatThrownBy(() -> synced(Resume.RELOAD, OVERWRITE))
        .hasMessageContaining("--confirm reset-order");
    assertThat(published()).isEqualTo("a=newer");
    assertThat(synced(Resume.RELOAD, Consent.RESET_ORDER)).isEqualTo("a=older");
  }

  @Test
  void valuesAreUpsertsAndTombstonesAreDeletes() throws Exception {
    for (String id : List.of("a", "b", "c", "d", "e")) {
      put(0, id, "1");
    }
    send(1, null, " {\n\"id\": \"f\",\r\n\"text\": \"ø\"\n}\n");
    assertThat(synced(Resume.NONE)).isEqualTo("a=1 b=1 c=1 d=1 e=1 f=ø");
    send(0, "a", null);
    send(0, "b", null);
    send(0, "\"e\"", null);
    send(0, "{\"id\": \"c\"}", null);
    send(0, "d", "{\"id\": \"d\", \"deleted\": true}");
    assertThat(synced(Resume.NONE)).isEqualTo("e=1 f=ø");
    synced(Resume.NONE);
    assertThat(library.store.peekAccepted()).isEqualTo(2);

    library.store.rollBack("undo", 1, true);
    stops("rollback");
    assertThat(synced(Resume.REPLAY)).isEqualTo("e=1 f=ø");
  }

  @Test
  void aTombstoneStopsTheSourceOnceAMessageHasHadAnotherKeyThanItsRecord() throws Exception {
    put(0, "a", "1");
    send(0, "a", null);
    send(0, "shelf", book("b", "1"));
    put(0, "c", "1");
    assertThat(synced(Resume.NONE)).isEqualTo("b=1 c=1");
    send(0, "shelf", null);
    stops("offset 4 of partition 0", "offset 2 of partition 0", "tombstones=skip");
    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContaining("offset 4 of partition 0");
    add(Map.of("tombstones", "skip"));
    assertThat(synced(Resume.NONE)).contains("b=1 c=1");
    send(0, "b", null);
    add(Map.of("tombstones", "delete"));
    assertThat(synced(Resume.RELOAD)).isEqualTo("c=1");
  }

  @Test
  void flattenedEventsLoseNoDeleteAndStoreNoPlaceholder() throws Exception {
    put(0, "a", "1");
    put(0, "a", "__debezium_unavailable_value");
    stops("offset 1 of partition 0", "unchanged column 'text'");
    add(Map.of("partial_updates", "skip"));
    assertThat(synced(Resume.NONE)).isEqualTo("a=1");
    send(0, "a", "{\"id\": \"a\", \"text\": \"\", \"__deleted\": \"true\"}");
    stops("offset 2 of partition 0", "marked as a delete");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTablesTopicWithoutItsStartIsReadOnlyOnTheOperatorsWord(boolean skips) throws Exception {
    for (String id : List.of("a", "b", "c")) {
      send(1, id, INSERT.formatted(book(id, "1")));
    }
    expire(1, 2);
    add(Map.of("format", "debezium"));
    stops("offsets 1:0-1", "snapshot of the table", "--confirm missing");
    add(Map.of("format", "debezium", "skip", "0:0-9,1:0"));
    stops("offsets 1:1,");
    add(Map.of("format", "debezium"));
    assertThatThrownBy(() -> synced(Resume.RELOAD))
        .hasMessageContainingAll("offsets 1:0-1", "--confirm missing");
    if (skips) {
      add(Map.of("format", "debezium", "skip", "1:1,1:0"));
    }
    assertThat(skips ? synced(Resume.NONE) : synced(Resume.RELOAD, MISSING)).isEqualTo("c=1");
    assertThat(synced(Resume.NONE)).isEqualTo("c=1");
  }

  @Test
  void aTopicOfRecordsIsReadFromWhereverItStarts() throws Exception {
    RecordMetadata first = send(null, "a", book("a", "1"));
    send(null, "b", book("b", "1"));
    expire(first.partition(), 1);
    assertThat(synced(Resume.NONE)).isEqualTo("b=1");
  }

  @Test
  void aWaitingDeploymentLeavesTheLiveJobItsColumns() throws Exception {
    String withText = "String id, java.util.Optional<String> text";
    library.deployBooksOf(withText);
    add(Map.of("format", "debezium"));
    send(0, "a", INSERT.formatted(book("a", "1")));
    assertThat(synced(Resume.NONE)).isEqualTo("a=1");

    library.deployBooksOf("String id");
    send(0, "b", INSERT.formatted(book("b", "2")));
    library.service.syncConnector(ConnectorSpec.Kind.SOURCE, "in", Resume.NONE);
    library.deployBooksOf(withText);
    assertThat(published()).isEqualTo("a=1 b=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndoneTombstoneThatHasGoneSinceNeedsTheOperatorsWordOnce(boolean replaysWithConsent)
      throws Exception {
    library.publish("loaded", "1");
    followCompacted(604800000);
    declareRetention(604800000);
    put(0, "gone", "1");
    synced(Resume.NONE);
    long version = library.store.head().number();
    send(0, "gone", null);
    assertThat(synced(Resume.NONE)).isEqualTo("loaded=1");
    kafka.configure(topic, "delete.retention.ms", "100");
    do {
      put(0, "a", "1");
    } while (kafka.firstOffset(topic) < 2);
    kafka.configure(topic, "delete.retention.ms", "604800000");
    assertThat(synced(Resume.NONE)).isEqualTo("a=1 loaded=1");

    library.store.rollBack("undo", version, true);

    assertThatThrownBy(() -> synced(Resume.REPLAY)).hasMessageContaining("tombstones of 1 keys");
    if (replaysWithConsent) {
      long accepted = library.store.accepted();
      var position = library.store.sources().of("in");
      for (Consent[] given : new Consent[][] {{MISSING}, {MISSING, OVERWRITE}}) {
        assertThatThrownBy(() -> synced(Resume.REPLAY, given))
            .hasMessageContainingAll("tombstones of 1 keys", "--reload");
      }
      assertThat(library.store.accepted()).isEqualTo(accepted);
      assertThat(library.store.sources().of("in")).isEqualTo(position);
      assertThat(published()).isEqualTo("gone=1 loaded=1");
    }
    reloadAsksAboutKeys();
    assertThat(synced(Resume.RELOAD, MISSING, OVERWRITE)).isEqualTo("a=1 gone=1 loaded=1");
    overwriteUntilCompacted(0, "a", book("a", "2"));
    assertThat(synced(Resume.NONE)).isEqualTo("a=2 gone=1 loaded=1");
  }

  @Test
  void aRollbackCanSkipWhatItUndid() throws Exception {
    put(0, "a", "1");
    synced(Resume.NONE);
    put(1, "b", "1");
    synced(Resume.NONE);
    put(1, "c", "1");
    library.store.rollBack("undo", 1, true);
    assertThat(synced(Resume.SKIP)).isEqualTo("a=1 c=1");
  }

  @Test
  void aReloadAsksBeforeItUndoesASkipOfFormat6() throws Exception {
    put(0, "a", "1");
    synced(Resume.NONE);
    put(0, "a", "wrong");
    synced(Resume.NONE);
    library.store.rollBack("undo", 1, true);
    var at = library.store.sources().of("in").orElseThrow();
    try (var upload = library.store.upload()) {
      String id = SourceMove.idPrefixOf("in") + Folders.uniqueName(at.point().step() + 1);
      upload.accept(new SourceMove("in", at, at.pausedAt(null), List.of(), null, null).alone(id));
    }

    assertThatThrownBy(() -> synced(Resume.RELOAD))
        .hasMessageContainingAll("skipped", "--confirm overwrite");
    assertThat(published()).isEqualTo("a=1");
    assertThat(synced(Resume.RELOAD, OVERWRITE)).isEqualTo("a=wrong");
  }

  @Test
  void onlyCommittedTransactionsCount() throws Exception {
    try (var producer = kafka.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, 0, "a", book("a", "aborted"))).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, 0, "b", book("b", "committed"))).get();
      put(0, "c", "later");
      kafka.awaitEnd(topic, 0, 2);
      assertThat(synced(Resume.NONE)).isEmpty();
      producer.commitTransaction();
    }
    kafka.awaitEnd(topic, 0, 5);
    assertThat(synced(Resume.NONE)).isEqualTo("b=committed c=later");
    expire(0, 5);
    put(0, "d", "1");
    assertThat(synced(Resume.NONE)).isEqualTo("b=committed c=later d=1");
  }

  @Test
  void aKeyThatMovesBetweenPartitionsKeepsItsLatestValue() throws Exception {
    synced(Resume.NONE);
    kafka.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(11))).all().get();
    kafka.awaitEnd(topic, 10, 0);
    Map<String, Integer> latest = new TreeMap<>();
    var random = new Random(1);
    long now = System.currentTimeMillis();
    try (var producer = kafka.producer(Map.of("compression.type", "lz4"))) {
      for (int i = 0; i < 20_000; i++) {
        String id = "" + random.nextInt(1000, 4000);
        String padded = book(id, "" + i) + " ".repeat(2000);
        var unused =
            producer.send(
                new ProducerRecord<>(topic, Math.min(10, random.nextInt(20)), now + i, id, padded));
        latest.put(id, i);
      }
    }
    assertThat(synced(Resume.NONE)).isEqualTo(latest.toString().replaceAll("[{,}]", ""));
  }

  @Test
  void aLongReloadThatMeetsABadMessageChangesNothing() throws Exception {
    try (var producer = kafka.producer(Map.of())) {
      // More than the largest batch.
      for (int i = 1; i <= 160; i++) {
        producer
            .send(new ProducerRecord<>(topic, 0, "a", book("a", "" + i) + " ".repeat(900_000)))
            .get();
      }
    }
    assertThat(synced(Resume.NONE)).isEqualTo("a=160");
    send(0, "a", "{\"id\": \"a\", \"text\": []}");

    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContaining("offset 160");
    assertThat(published()).isEqualTo("a=160");
    add(Map.of("skip", "0:160"));
    assertThat(synced(Resume.RELOAD)).isEqualTo("a=160");
  }

  @Test
  void aBadMessageStopsTheSourceUntilItIsSkippedByItsOffset() throws Exception {
    put(1, "a", "1");
    send(1, "b", "{\"id\": \"b\"}");
    send(1, "b", "");
    send(1, "b", book("b", "1") + "\n" + book("c", "1"));
    send(1, null, null);
    put(1, "d", "1");
    stops("offset 1 of partition 1", "text", "skip=1:1");
    add(Map.of("skip", "1:1"));
    stops("offset 2 of partition 1", "not a JSON object", "skip=1:1,1:2");
    add(Map.of("skip", "1:1,1:2"));
    stops("offset 3 of partition 1", "not JSON");
    add(Map.of("skip", "1:1-3"));
    stops("offset 4 of partition 1", "no key");
    add(Map.of("skip", "1:1-4"));
    assertThat(synced(Resume.NONE)).isEqualTo("a=1 d=1");
  }

  @Test
  void messagesThatExpireUnreadStopTheSource() throws Exception {
    synced(Resume.NONE);
    put(0, "a", "1");
    put(0, "b", "1");
    expire(0, 1);
    stops("lost its position", "deleted", "--reload");
    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContaining("offsets 0:0");
    assertThat(synced(Resume.RELOAD, MISSING)).isEqualTo("b=1");

    kafka.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
    put(2, "c", "1");
    expire(2, 1);
    stops("lost its position", topic + "-2");
  }

  @Test
  void aTombstoneThatIsCompactedAwayUnreadStopsTheSource() throws Exception {
    followCompacted(100);
    put(0, "gone", "1");
    assertThat(synced(Resume.NONE)).isEqualTo("gone=1");
    deleteAndCompact("gone");
    stops("lost its position", "delete.retention.ms");
    assertThat(synced(Resume.RELOAD)).isEqualTo("a=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"own", "shared", "from elsewhere"})
  void aRetentionThatWasLoweredUnseenHidesNoTombstone(String key) throws Exception {
    hideATombstone(key);
    stops("was lowered meanwhile", "delete.retention.ms=604800000", "--reload");
    if (key.equals("own")) {
      assertThat(synced(Resume.RELOAD)).isEqualTo("a=1");
    } else {
      reloadAsksAboutKeys();
      assertThat(synced(Resume.RELOAD, MISSING, OVERWRITE)).contains("a=1 gone=1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"own", "shared"})
  void aRetentionThatWasBelowTheDeclaredOneHidesNoTombstone(String key) throws Exception {
    hideATombstone(key);
    declareRetention(604800000);
    stops("tombstones of 1 keys", "--reload");
    if (key.equals("own")) {
      assertThat(synced(Resume.RELOAD)).isEqualTo("a=1");
      overwriteUntilCompacted(0, "a", book("a", "2"));
      assertThat(synced(Resume.NONE)).isEqualTo("a=2");
    }
  }

  @Test
  void keysThatWereDeletedOrHaveExpiredAreNoMissedTombstones() throws Exception {
    followCompacted(604800000);
    declareRetention(604800000);
    for (String id : List.of("expired", "gone", "going")) {
      put(0, id, "1");
    }
    synced(Resume.NONE);
    send(0, "gone", null);
    synced(Resume.NONE);
    kafka.configure(topic, "cleanup.policy", "compact,delete");
    expire(0, 4);
    send(0, "going", null);
    overwriteUntilCompacted(0, "a", book("a", "1"));
    assertThat(synced(Resume.NONE)).isEqualTo("a=1 expired=1");
  }

  @Test
  void aSalvagedSourceUndoesNoLaterBatch(@TempDir Path other) throws Exception {
    library.deployBooksOf("String id, String text");
    put(0, "a", "1");
    synced(Resume.NONE);
    Path store = libraryFolder.resolve("store");
    Path backup = other.resolve("backup");
    Shell.run("../../deltaforge", "backup", store, backup);
    put(0, "b", "1");
    synced(Resume.NONE);
    library.publish("b", "corrected");
    put(0, "c", "1");
    library.syncSource("in", null);
    library.close();
    try (var uploads = Files.walk(store.resolve("uploads"))) {
      uploads.filter(Files::isRegularFile).forEach(it -> it.toFile().delete());
    }

    Path out = other.resolve("out");
    Shell.run(
        "../../deltaforge",
        "restore",
        backup,
        other.resolve("store"),
        "--catch-up-from",
        store,
        "--take-over",
        "--salvage",
        out);
    for (var step : Json.WIRE.mapper().readTree(out.resolve("resend.json").toFile()).get("steps")) {
      List<String> words = new ArrayList<>(List.of("../../deltaforge"));
      step.get("command").forEach(it -> words.add(it.asText()));
      Shell.run(words.toArray());
    }

    library = new Library(other);
    library.deployBooksOf("String id, String text");
    assertThat(synced(Resume.NONE)).isEqualTo("a=1 b=corrected c=1");
  }

  @Test
  @ExpectedToFail(
      value = "the topic equals one in which that key never had a message",
      withExceptions = AssertionError.class)
  void aRetentionThatWasBelowTheDeclaredOneHidesNoTombstoneOfAKeyFromElsewhere() throws Exception {
    hideATombstone("from elsewhere");
    declareRetention(604800000);
    stops("tombstones");
  }

  @ParameterizedTest
  @ValueSource(strings = {"expiry", "other keys", "earlier topic", "no tombstones"})
  void aReloadRemovesNoKeyThatCanHaveLeftTheTopicWithoutItsTombstone(String cause)
      throws Exception {
    if (cause.equals("earlier topic")) {
      put(0, "kept", "1");
      synced(Resume.NONE);
    }
    followCompacted(604800000);
    switch (cause) {
      case "expiry" -> kafka.configure(topic, "cleanup.policy", "compact,delete");
      case "no tombstones" -> add(Map.of("tombstones", "skip"));
      default -> {}
    }
    if (cause.equals("earlier topic")) {
      reloadAsksAboutKeys();
      synced(Resume.RELOAD, MISSING);
    } else {
      send(0, cause.equals("other keys") ? "shelf" : "kept", book("kept", "1"));
      synced(Resume.NONE);
    }
    reloadAsksAboutKeys();
    assertThat(synced(Resume.RELOAD, MISSING)).isEqualTo("kept=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReloadThatMustWaitChangesNothing(boolean isLost) throws Exception {
    topic += "-wide";
    url = kafka.create(topic, 3);
    add(Map.of());
    long now = System.currentTimeMillis();
    try (var producer = kafka.producer(Map.of())) {
      put(1, "a", "old");
      producer.send(new ProducerRecord<>(topic, 1, now + 900_000, "a", book("a", "new"))).get();
      assertThat(synced(Resume.NONE)).isEqualTo("a=new");
      producer.send(new ProducerRecord<>(topic, 2, now + 600_000, "t", book("t", "2"))).get();
    }
    if (isLost) {
      expire(2, 1);
      stops("lost its position");
    }
    Consent[] consents = isLost ? new Consent[] {MISSING} : new Consent[0];
    try (var producer = openTransaction(0)) {
      producer.send(new ProducerRecord<>(topic, 0, "a", book("a", "aborted"))).get();
      assertThatThrownBy(() -> synced(Resume.RELOAD, consents))
          .hasMessageContaining("open transaction");
      assertThat(published()).isEqualTo("a=new");
      producer.abortTransaction();
    }
    kafka.awaitEnd(topic, 0, 3);
    if (isLost) {
      stops("lost its position");
    }
    String expected = isLost ? "a=new" : "a=new t=2";
    assertThat(synced(Resume.RELOAD, consents)).isEqualTo(expected);
    assertThat(synced(Resume.NONE)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"compacted", "debezium", "plain"})
  void aDoubtfulPositionOfFormat6StopsUntilItIsReloaded(String kind) throws Exception {
    followCompacted(604800000);
    if (!kind.equals("compacted")) {
      kafka.configure(topic, "cleanup.policy", "delete");
    }
    String value = kind.equals("debezium") ? INSERT : "%s";
    add(Map.of("format", kind.equals("debezium") ? kind : "records"));
    send(0, "a", value.formatted(book("a", "1")));
    leavePositionAfterOneMessage(Map.of());
    send(0, "b", value.formatted(book("b", "1")));
    if (kind.equals("plain")) {
      assertThat(synced(Resume.NONE)).isEqualTo("b=1");
    } else {
      stops("the release that saved it", "--reload");
      assertThat(synced(Resume.RELOAD)).isEqualTo("a=1 b=1");
      assertThat(synced(Resume.NONE)).isEqualTo("a=1 b=1");
    }
  }

  @Test
  void aSlowFirstReadThatEndedBeforeItsProofStopsUntilItIsReloaded() throws Exception {
    followCompacted(604800000);
    put(0, "a", "1");
    leavePositionAfterOneMessage(
        Map.of("caught_up", "" + System.currentTimeMillis(), "owes_proof", "true"));
    stops("before its last check", "--reload");
    assertThat(synced(Resume.RELOAD)).isEqualTo("a=1");
  }

  @Test
  void aLagIsHarmlessWhereNoOffsetIsMissing() throws Exception {
    followCompacted(1);
    put(0, "a", "1");
    library.syncSource("in", null);
    put(0, "b", "1");
    assertThat(synced(Resume.NONE)).isEqualTo("a=1 b=1");
  }

  @Test
  void transactionsAreNotTakenForCompactionHoweverLateTheyAreRead() throws Exception {
    followCompacted(1);
    kafka.configure(topic, "segment.ms", "604800000");
    put(0, "a", "1");
    library.syncSource("in", null);
    try (var producer = openTransaction(0)) {
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, 0, "b", book("b", "1"))).get();
      producer.commitTransaction();
    }
    kafka.awaitEnd(topic, 0, 5);
    assertThat(synced(Resume.NONE)).isEqualTo("a=1 b=1");
  }

  @Test
  void compactionThatWasOnOnlyBetweenTwoReadsHidesNoTombstone() throws Exception {
    followCompacted(100);
    kafka.configure(topic, "cleanup.policy", "delete");
    put(0, "gone", "1");
    library.syncSource("in", null);
    kafka.configure(topic, "cleanup.policy", "compact");
    deleteAndCompact("gone");
    kafka.configure(topic, "cleanup.policy", "delete");
    stops("removed tombstones");
    reloadAsksAboutKeys();
  }

  @Test
  void aReloadKeepsTheRecordsOfMessagesThatHadNoKey() throws Exception {
    followCompacted(604800000);
    kafka.configure(topic, "cleanup.policy", "delete");
    send(0, null, book("old", "1"));
    library.syncSource("in", null);
    kafka.configure(topic, "cleanup.policy", "compact");
    overwriteUntilCompacted(0, "a", book("a", "1"));
    reloadAsksAboutKeys();
    assertThat(synced(Resume.RELOAD, MISSING)).isEqualTo("a=1 old=1");
  }

  @Test
  void aFirstReadAsksIfAMovedKeysLaterMessagesMayHaveExpired() throws Exception {
    int home = send(null, "gone", null).partition();
    put(1 - home, "gone", "1");
    expire(home, 1);
    stops("changed partitions", "--reload --confirm missing");
    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContaining("another partition");
    assertThat(library.store.accepted()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"reload", "snapshot", "new column", "way back"})
  void aFieldThatATablesEarlierEventsDidNotFillStopsTheSource(String way) throws Exception {
    library.deployBooksOf("String id");
    add(Map.of("format", "debezium"));
    send(0, "a", INSERT.formatted(way.equals("new column") ? "{\"id\": \"a\"}" : book("a", "1")));
    synced(Resume.NONE);

    library.deployBooksOf("String id, java.util.Optional<String> text");
    stops("[text]", "--reload", "absent=");
    add(Map.of("format", "debezium", "absent", "text"));
    switch (way) {
      case "reload" -> {
        stops("[text]");
        synced(Resume.RELOAD);
      }
      case "snapshot" -> {
        add(Map.of("format", "debezium", "skip", "0:0"));
        stops("[text]");
        assertThatThrownBy(() -> synced(Resume.RELOAD))
            .hasMessageContainingAll("[text]", "new snapshot", "--confirm missing");
        synced(Resume.RELOAD, MISSING);
      }
      case "way back" -> library.deployBooksOf("String id");
      default -> synced(Resume.NONE);
    }
    if (!way.equals("way back")) {
      assertThat(library.service.buildDeployment(status -> {})).isPresent();
      assertThat(published().equals("a=1")).isEqualTo(way.equals("reload"));
    }
    for (String id : List.of("b", "c")) {
      send(0, id, INSERT.formatted(book(id, "2")));
      assertThat(synced(Resume.NONE)).endsWith(id + (way.equals("way back") ? "=" : "=2"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"stopped", "never read again", "removed", "approved", "pending"})
  void noCutoverPublishesAFieldThatATablesEarlierEventsDidNotFill(String source) throws Exception {
    library.deployBooksOf("String id");
    if (source.equals("pending")) {
      library.publish("a", null);
    }
    add(Map.of("format", "debezium"));
    send(0, "a", INSERT.formatted(book("a", "1")));
    library.syncSource("in", null);
    if (!source.equals("pending")) {
      published();
    }

    library.deployBooksOf("String id, java.util.Optional<String> text");
    switch (source) {
      case "stopped" -> stops("[text]");
      case "removed" -> library.service.removeConnector(ConnectorSpec.Kind.SOURCE, "in");
      case "approved" -> approve(heldCutover());
      default -> {}
    }
    heldCutover();

    add(Map.of("format", "debezium"));
    library.service.syncConnector(
        ConnectorSpec.Kind.SOURCE,
        "in",
        SyncRequest.of(Resume.RELOAD).confirming(Consent.OVERWRITE));
    approve(heldCutover());
    heldCutover();
    published();
    assertThat(cutOver().mode()).isNotEqualTo(Mode.NONE);
    assertThat(library.export().get("books"))
        .singleElement()
        .satisfies(row -> assertThat(row.path("text").asText()).isEqualTo("1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"retyped", "skipped", "replayed past the skip"})
  void aReloadThatNoLongerCountsFillsNoField(String way) throws Exception {
    library.deployBooksOf("String id");
    add(Map.of("format", "debezium"));
    send(0, "a", INSERT.formatted("{\"id\": \"a\", \"text\": 1}"));
    synced(Resume.NONE);
    String fields = "String id, java.util.Optional<%s> text";
    library.deployBooksOf(fields.formatted(way.equals("retyped") ? "Double" : "Long"));
    synced(Resume.RELOAD);

    if (way.equals("retyped")) {
      new Deployments(library.store).cancel(2);
      library.deployBooksOf(fields.formatted("Long"));
    } else {
      library.store.rollBack("undo", 1, true);
      published();
      long undone = library.store.head().number();
      assertThatThrownBy(() -> synced(Resume.SKIP)).hasMessageContaining("[text]");
      published();
      if (!way.equals("skipped")) {
        library.store.rollBack("undo again", undone, true);
        published();
        var unused = catchThrowable(() -> synced(Resume.REPLAY));
      }
    }
    stops("[text]");
    published();
    heldCutover();

    synced(Resume.RELOAD, MISSING);
    cutOver();
    assertThat(published()).isEqualTo("a=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFieldThatCameBeforeAnUpgradedSourcesFirstReadWaitsForTheReload(boolean isRemoved)
      throws Exception {
    leaveATableOfAnEarlierRelease();
    library.deployBooksOf(
        "String id, java.util.Optional<Long> size, java.util.Optional<String> text");
    if (isRemoved) {
      library.service.removeConnector(ConnectorSpec.Kind.SOURCE, "in");
    }
    heldCutover();
    add(Map.of("format", "debezium"));
    stops("[text]");
    heldCutover();

    synced(Resume.RELOAD, OVERWRITE);
    cutOver();
    assertThat(published()).isEqualTo("a=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFieldWhoseDeploymentWaitsAtTheUpgradeWaitsForTheReload(boolean readsFirst)
      throws Exception {
    leaveATableOfAnEarlierRelease();
    library.deployBooksOf(
        "String id, java.util.Optional<Long> size, java.util.Optional<String> text");
    leaveSchemasOfAnEarlierRelease();
    if (readsFirst) {
      stops("[text]");
    }
    heldCutover();
    stops("[text]");

    synced(Resume.RELOAD, OVERWRITE);
    cutOver();
    assertThat(published()).isEqualTo("a=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWaitingFieldWaitsForTheReloadIfTheLiveJobNoLongerLinks(boolean readsFirst)
      throws Exception {
    leaveATableOfAnEarlierRelease();
    library.deployBooksOf(
        "String id, java.util.Optional<Long> size, java.util.Optional<String> text");
    leaveSchemasOfAnEarlierRelease();
    library.unlinkEarlierJob();
    if (readsFirst) {
      stops("[text]");
    }
    assertThatThrownBy(this::published).hasMessageContaining("source 'in'");

    assertThat(synced(Resume.RELOAD, OVERWRITE)).isEqualTo("a=1");
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void onlyANewFieldWaitsForTheReloadIfNoSchemaIsJustTheLiveJobs(boolean isNew, boolean readsFirst)
      throws Exception {
    String old = ", java.util.Optional<Long> old";
    String size = ", java.util.Optional<Long> size";
    leaveATableOfAnEarlierRelease(old, ", \"old\": 1");
    library.deployBooksOf("String id" + size);
    cutOver();
    // No batch has come since the drop, so it can be undone.
    library.deployBooksOf(
        "String id" + old + size + (isNew ? ", java.util.Optional<String> text" : ""));
    leaveSchemasOfAnEarlierRelease();
    forgetTheLiveJobsSchema();
    if (!isNew) {
      if (readsFirst) {
        library.syncSource("in", null);
      }
      assertThat(cutOver().mode()).isNotEqualTo(Mode.NONE);
      assertThat(synced(Resume.NONE)).isEqualTo("a=");
      return;
    } else if (readsFirst) {
      stops("[text]");
    }
    heldCutover();
    stops("[text]");

    synced(Resume.RELOAD, OVERWRITE);
    cutOver();
    assertThat(published()).isEqualTo("a=1");
  }

  @Test
  void aFieldThatCameBeforeTheUpgradeHoldsAndStopsNothing() throws Exception {
    leaveATableOfAnEarlierRelease();
    library.deployBooksOf("String id,\n java.util.Optional<Long> size");
    assertThat(cutOver().mode()).isNotEqualTo(Mode.NONE);
    send(0, "b", INSERT.formatted("{\"id\": \"b\", \"size\": 2}"));
    assertThat(synced(Resume.NONE)).isEqualTo("a= b=");
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void noRestoreOrSalvagePublishesAnUnfilledField(
      boolean salvages, boolean hasReloaded, @TempDir Path other) throws Exception {
    library.deployBooksOf("String id");
    add(Map.of("format", "debezium"));
    send(0, "a", INSERT.formatted(book("a", "1")));
    synced(Resume.NONE);
    library.deployBooksOf("String id, java.util.Optional<String> text");
    heldCutover();
    String before = library.store.head().job();
    Path store = libraryFolder.resolve("store");
    Path backup = other.resolve("backup");
    Shell.run("../../deltaforge", "backup", store, backup);
    if (hasReloaded) {
      synced(Resume.RELOAD);
    } else {
      library.publish("gone", null);
    }
    Path pending =
        Files.writeString(other.resolve("pending.jsonl"), "{\"id\": \"x\", \"deleted\": true}\n");
    library.service.submit(
        new Submission("pending", Optional.empty(), Submission.Kind.CHANGES),
        List.of("" + pending));
    library.close();

    List<Object> restore = new ArrayList<>(List.of("../../deltaforge", "restore", backup));
    restore.addAll(List.of(other.resolve("store"), "--catch-up-from", store, "--take-over"));
    Path out = other.resolve("out");
    if (salvages) {
      try (var uploads = Files.walk(store.resolve("uploads"))) {
        uploads.filter(Files::isRegularFile).forEach(it -> it.toFile().delete());
      }
      restore.addAll(List.of("--salvage", out));
    }
    Shell.run(restore.toArray());
    if (salvages) {
      for (var step :
          Json.WIRE.mapper().readTree(out.resolve("resend.json").toFile()).get("steps")) {
        List<String> words = new ArrayList<>(List.of("../../deltaforge"));
        step.path("command").forEach(it -> words.add(it.asText()));
        if (words.contains("submit") || (words.contains("run") && hasReloaded)) {
          Shell.run(words.toArray());
        } else if (words.contains("run")) {
          assertThatThrownBy(() -> Shell.run(words.toArray())).hasMessageContaining("source 'in'");
        }
      }
    }

    library = new Library(other);
    Throwable unused = catchThrowable(this::cutOver);
    if (hasReloaded) {
      assertThat(library.export().get("books").get(0).path("text").asText()).isEqualTo("1");
    } else {
      assertThat(library.store.head().job()).isEqualTo(before);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"command", "server", "waiting server"})
  void aHeldJobTakesTheReloadThatTheOldOneCannotPublish(String builder) throws Exception {
    library.deployBooksOf("String id", ".filter(book -> 9 / (book.id().length() - 3) < 9)");
    add(Map.of("format", "debezium"));
    send(0, "a", INSERT.formatted(book("a", "1")));
    synced(Resume.NONE);
    send(0, "bad", INSERT.formatted(book("bad", "2")));
    assertThatThrownBy(() -> synced(Resume.NONE)).hasMessageContaining("by zero");
    library.deployBooksOf("String id, java.util.Optional<String> text");
    var waiting =
        builder.equals("waiting server")
            ? CompletableFuture.runAsync(() -> library.service.buildDeployment(status -> {}))
            : CompletableFuture.completedFuture(heldCutover());
    while (new Deployments(library.store).holds(library.store.head()).isEmpty()) {
      Thread.sleep(50);
    }

    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContaining("by zero");
    Throwable unused = catchThrowable(waiting::join);
    if (builder.equals("command")) {
      Runner runner = library.service.runner();
      Engine engine = Lifecycle.engine(library.store, runner);
      new DeploymentRunner(library.store, engine, runner, runner, () -> false)
          .runOnce(Mode.AUTO, status -> {});
    } else {
      assertThat(library.service.buildDeployment(status -> {})).isPresent();
    }
    assertThat(library.store.head().inputVersion()).isEqualTo(library.store.accepted());
    assertThat(published()).isEqualTo("a=1 bad=2");
  }

  @Test
  @Timeout(120)
  void itTakesACorrectionTooIfItsOwnCheckHoldsIt() throws Exception {
    library.deployBooksOf("String id", ".filter(book -> 9 / (book.id().length() - 3) < 9)");
    add(Map.of("format", "debezium"));
    send(0, "a", INSERT.formatted(book("a", "1")));
    synced(Resume.NONE);
    send(0, "bad", INSERT.formatted(book("bad", "2")));
    library.deployBooksOf(
        "String id, java.util.Optional<String> text",
        ".filter(book -> book.text().orElse(\"\").equals(\"2\"))",
        "it.expect(\"books\").isEmpty();");
    heldCutover();
    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContaining("by zero");
    var waiting = CompletableFuture.runAsync(() -> library.service.buildDeployment(status -> {}));
    while (new Deployments(library.store)
        .holds(library.store.head()).stream()
            .flatMap(it -> it.checks().stream())
            .noneMatch(it -> it.table().equals("books"))) {
      Thread.sleep(50);
    }

    send(0, "bad", INSERT.formatted(book("bad", "3")));
    library.syncSource("in", null);

    assertThatThrownBy(waiting::get).hasMessageContaining("A check holds");
    assertThat(library.service.buildDeployment(status -> {})).isPresent();
    assertThat(library.store.head().inputVersion()).isEqualTo(library.store.accepted());
  }

  @Test
  void aJobThatIsLiveAtOnceWaitsForTheReloadToo() throws Exception {
    library.deployBooksOf("String id");
    add(Map.of("format", "debezium"));
    send(0, "a", INSERT.formatted(book("a", "1")));
    library.syncSource("in", null);

    library.deployBooksOf("String id, java.util.Optional<String> text");
    assertThatThrownBy(this::published).hasMessageContaining("source 'in'");
    assertThat(synced(Resume.RELOAD)).isEqualTo("a=1");
  }

  @Test
  void aRemovedSourcesFieldsStayEmptyAfterOneApproval() throws Exception {
    library.deployBooksOf("String id");
    add(Map.of("format", "debezium"));
    send(0, "a", INSERT.formatted(book("a", "1")));
    synced(Resume.NONE);
    library.service.removeConnector(ConnectorSpec.Kind.SOURCE, "in");

    library.deployBooksOf("String id, java.util.Optional<String> text");
    approve(heldCutover());
    cutOver();
    library.deployBooksOf(
        "String id, java.util.Optional<String> text, java.util.Optional<Long> size");
    assertThat(heldCutover().text()).contains("is removed");
    library.deployBooksOf("String id,\n java.util.Optional<String> text");
    assertThat(cutOver().mode()).isNotEqualTo(Mode.NONE);
  }

  @Test
  void aTablesEventsFillNoOrderedInput() {
    library.deploy(Input.of("books", Library.Book.class, "id").orderedBy("seen"));
    add(Map.of("format", "debezium"));
    stops("orderedBy");
  }

  @Test
  void noReplayOrReloadPassesAnOldRowThatTheEventsDisprove() throws Exception {
    String event =
        withSchema(
            "{\"op\": \"u\", \"before\": %s, \"after\": %s, \"source\": {\"connector\": \"postgresql\", \"lsn\": %d}}");
    add(Map.of("format", "debezium"));
    for (int i = 1; i <= 12; i++) {
      send(0, "a", event.formatted(book("a", "" + (i - 1)), book("a", "" + i), i));
      assertThat(synced(Resume.NONE)).isEqualTo("a=" + i);
    }
    assertThat(synced(Resume.RELOAD)).isEqualTo("a=12");
    library.store.rollBack("undo", 3, true);
    assertThat(synced(Resume.REPLAY)).isEqualTo("a=12");

    send(0, "a", event.formatted(book("a", "3"), book("a", "13"), 13));
    stops("offset 12", "old row");
    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContainingAll("offset 12", "old row");
  }

  @Test
  void aLookThatFoundNothingCountsForTheNextProcess() throws Exception {
    followCompacted(604800000);
    declareRetention(40_000);
    put(0, "a", "1");
    library.syncSource("in", null);
    Thread.sleep(20_000);
    long accepted = library.store.accepted();
    library.syncSource("in", null);
    assertThat(library.store.accepted()).as("no empty batch").isEqualTo(accepted);
    overwriteUntilCompacted(0, "c", book("c", "1"));
    library.syncSource("in", null);
    assertThat(published()).isEqualTo("a=1 c=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTopicsFirstTombstonesAreMissedOnlyByAnInputThatHasRecords(boolean isLoaded)
      throws Exception {
    if (isLoaded) {
      put(0, "gone", "1");
      library.service.removeConnector(ConnectorSpec.Kind.SOURCE, "in");
      library.service.addConnector(KafkaBroker.sourceOfRecords("load", url), null);
      library.syncSource("load", null);
    }
    followCompacted(100);
    library.syncSource("in", null);
    put(0, "gone", "1");
    deleteAndCompact("gone");
    if (isLoaded) {
      stops("lost its position", "delete.retention.ms");
      reloadAsksAboutKeys();
    } else {
      assertThat(synced(Resume.NONE)).isEqualTo("a=1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "100,delete.retention.ms,604800000",
    "100,cleanup.policy,delete",
    "604800000,delete.retention.ms,604800000"
  })
  void aSettingThatIsChangedTooLateHidesNoCompaction(long firstMillis, String name, String value)
      throws Exception {
    followCompacted(firstMillis);
    put(0, "gone", "1");
    library.syncSource("in", null);
    kafka.configure(topic, "delete.retention.ms", "100");
    library.syncSource("in", null);
    deleteAndCompact("gone");
    kafka.configure(topic, name, value);
    stops("lost its position", "delete.retention.ms");
  }

  @Test
  void aKeyThatHasExpiredIsNotTakenForADeletedOne() throws Exception {
    followCompacted(604800000);
    kafka.configure(topic, "cleanup.policy", "compact,delete");
    put(0, "old", "1");
    synced(Resume.NONE);
    expire(0, 1);
    overwriteUntilCompacted(0, "a", book("a", "1"));
    declareRetention(604800000);
    assertThat(synced(Resume.NONE)).isEqualTo("a=1 old=1");
  }

  @Test
  void aProducersFastClockHidesNoTombstone() throws Exception {
    library.publish("gone", "1");
    followCompacted(100);
    library.syncSource("in", null);
    try (var producer = kafka.producer(Map.of())) {
      long ahead = System.currentTimeMillis() + 600_000;
      producer.send(new ProducerRecord<>(topic, 0, ahead, "b", book("b", "1"))).get();
      producer.send(new ProducerRecord<>(topic, 0, ahead, "gone", (String) null)).get();
      do {
        ahead += 200;
        producer.send(new ProducerRecord<>(topic, 0, ahead, "a", book("a", "1"))).get();
      } while (kafka.firstOffset(topic, 1) < 2);
    }
    stops("lost its position", "removed tombstones");
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLAY", "RELOAD"})
  void aRewindFromBeforeTheFirstReadMissesNoTombstone(Resume choice) throws Exception {
    library.publish("gone", "1");
    followCompacted(100);
    put(0, "gone", "2");
    assertThat(synced(Resume.NONE)).isEqualTo("gone=2");
    deleteAndCompact("gone");
    library.store.rollBack("undo", 1, true);
    assertThatThrownBy(() -> synced(choice))
        .hasMessageContaining(choice == Resume.REPLAY ? "removed tombstones" : KEYS_STAY);
    assertThat(synced(Resume.RELOAD, MISSING, OVERWRITE)).isEqualTo("a=1 gone=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void overwrittenValuesThatAreCompactedAwayStopNothing(boolean isShared) throws Exception {
    if (isShared) {
      library.publish("loaded", "1");
    }
    followCompacted(604800000);
    declareRetention(604800000);
    put(0, "a", "1");
    put(0, "b", "1");
    put(0, "c", "1");
    synced(Resume.NONE);
    send(0, "c", null);
    library.syncSource("in", null);
    do {
      put(0, "a", "2");
    } while (kafka.firstOffset(topic, 4) < 5);
    assertThat(synced(Resume.NONE)).isEqualTo(isShared ? "a=2 b=1 loaded=1" : "a=2 b=1");
  }

  @Test
  void aFirstReadOfManyBatchesMayOutlastTheRetention() throws Exception {
    followCompacted(1);
    do {
      put(0, "a", "1");
    } while (kafka.firstOffset(topic) < 1);
    try (var producer = kafka.producer(Map.of())) {
      for (int i = 0; i < 160; i++) {
        String id = "k" + i;
        producer.send(new ProducerRecord<>(topic, id, book(id, "1") + " ".repeat(900_000))).get();
      }
    }
    assertThat(synced(Resume.NONE).split(" ", -1)).hasSize(161);
  }

  @Test
  void aMovedKeysMessageWaitsForItsOlderOneBehindAnOpenTransaction() throws Exception {
    try (var producer =
        kafka.producer(Map.of("transactional.id", topic, "transaction.timeout.ms", 600_000))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, 0, "t", book("t", "1"))).get();
      put(0, "a", "old");
      put(1, "b", "1");
      put(1, "a", "new");
      assertThat(synced(Resume.NONE)).isEqualTo("b=1");
      put(1, "b", "2");
      assertThat(synced(Resume.NONE)).isEqualTo("b=1");
      producer.commitTransaction();
    }
    kafka.awaitEnd(topic, 0, 3);
    assertThat(synced(Resume.NONE)).isEqualTo("a=new b=2 t=1");
  }

  @ParameterizedTest
  @CsvSource({",", "a,", ",a", "first,second", "a,second", "first,a", "a,{\"id\": \"a\"}"})
  void aRecordWaitsForItsOlderOneWhateverTheirMessagesKeysAre(String oldKey, String newKey)
      throws Exception {
    try (var producer = openTransaction(0)) {
      send(0, oldKey, book("a", "old"));
      send(1, newKey, book("b", "1"));
      send(1, newKey, book("a", "new"));
      assertThat(synced(Resume.NONE)).isEqualTo("b=1");
      producer.commitTransaction();
    }
    kafka.awaitEnd(topic, 0, 3);
    assertThat(synced(Resume.NONE)).isEqualTo("a=new b=1 t=1");
  }

  @Test
  void aFirstReadOfAnotherPartitionersTopicMayOutlastTheRetention() throws Exception {
    followCompacted(1, 2);
    overwriteUntilCompacted(0, "a", book("a", "1"));
    try (var producer = kafka.producer(Map.of())) {
      for (int i = 0; i < 160; i++) {
        String padded = book("k" + i, "1") + " ".repeat(900_000);
        producer.send(new ProducerRecord<>(topic, 1, "k" + i, padded)).get();
      }
    }
    stops("changed partitions", "--reload --confirm missing");
    assertThat(synced(Resume.RELOAD, MISSING).split(" ", -1)).hasSize(161);
  }

  @Test
  void aFirstReadTakesNoValueThatHasOutlivedItsTombstone() throws Exception {
    followCompacted(100, 2);
    int other = 1 - send(null, "gone", book("gone", "1")).partition();
    send(other, "gone", null);
    int count = 0;
    do {
      put(other, "k" + count++ % 8, "1");
    } while (count < 8 || kafka.firstOffset(topic, other, 0) < 1);
    kafka.configure(topic, "delete.retention.ms", "604800000");

    stops("A deleted key comes back", "--reload --confirm missing");
    assertThat(library.store.accepted()).isZero();
    send(null, "gone", null);
    assertThat(synced(Resume.RELOAD, MISSING)).contains("k7=1").doesNotContain("gone");
    put(other, "k0", "2");
    assertThat(synced(Resume.NONE)).contains("k0=2");
  }

  @Test
  void largeMessagesBehindAnOpenTransactionFitASmallHeap() throws Exception {
    topic += "-wide";
    url = kafka.create(topic, 4);
    add(Map.of());
    String large = book("a", "x".repeat(800_000));
    try (var open = openTransaction(0, 1, 2, 3)) {
      try (var producer = kafka.producer(Map.of("compression.type", "zstd"))) {
        for (int i = 0; i < 600; i++) {
          producer.send(new ProducerRecord<>(topic, i % 4, "a", large)).get();
        }
      }
      String classes = System.getProperty("java.class.path");
      Shell.run("java", "-Xmx256m", "-cp", classes, getClass().getName(), libraryFolder);
      open.abortTransaction();
    }
    assertThat(library.store.sources().of("in")).isPresent();
  }

  @Test
  void aKeysOldValueInAnotherPartitionHidesNoTombstone() throws Exception {
    followCompacted(100);
    put(0, "gone", "1");
    assertThat(synced(Resume.NONE)).isEqualTo("gone=1");
    kafka.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(7))).all().get();
    kafka.awaitEnd(topic, 6, 0);
    int moved = send(null, "gone", null).partition();
    assertThat(moved).isNotZero();
    do {
      put(moved, "a", "1");
    } while (kafka.firstOffset(topic, moved, 0) < 1);
    stops("lost its position", "removed tombstones");
    kafka.configure(topic, "delete.retention.ms", "604800000");
    assertThatThrownBy(() -> synced(Resume.RELOAD))
        .hasMessageContainingAll("another partition", "--confirm missing");
    send(null, "gone", null);
    assertThat(synced(Resume.RELOAD, MISSING)).isEqualTo("a=1");
  }

  @Test
  void aTombstoneOfAnotherPartitionerIsRememberedAfterItHasExpired() throws Exception {
    followCompacted(604800000, 2);
    int other = 1 - send(null, "gone", book("gone", "1")).partition();
    send(other, "gone", null);
    assertThat(synced(Resume.NONE)).isEmpty();
    kafka.configure(topic, "delete.retention.ms", "100");
    int count = 0;
    do {
      String id = "k" + count++ % 8;
      send(null, id, book(id, "1"));
    } while (count < 8 || kafka.firstOffset(topic, other, 0) < 1);
    kafka.configure(topic, "delete.retention.ms", "604800000");
    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContaining("another partition");
    assertThat(published()).isEmpty();
  }

  @Test
  void aReloadOfHashedKeysAsksNothing() throws Exception {
    followCompacted(604800000, 3);
    int partition = send(null, "a", book("a", "1")).partition();
    send(null, "b", book("b", "1"));
    synced(Resume.NONE);
    overwriteUntilCompacted(partition, "a", book("a", "2"));
    assertThat(synced(Resume.RELOAD)).isEqualTo("a=2 b=1");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(ints = {0, 1})
  void compactionOfManyPartitionsStopsNothingIfTheLagIsShort(Integer chosen) throws Exception {
    followCompacted(604800000, 3);
    declareRetention(604800000);
    int partition = send(chosen, "a", book("a", "1")).partition();
    send(chosen, "b", book("b", "1"));
    send(chosen, "c", book("c", "1"));
    synced(Resume.NONE);
    overwriteUntilCompacted(partition, "a", book("a", "2"));
    assertThat(synced(Resume.NONE)).isEqualTo("a=2 b=1 c=1");
  }

  @ParameterizedTest
  @CsvSource({
    "java.util.UUID,00000000-0000-0000-0000-000000000001",
    "java.time.LocalDate,2020-01-02"
  })
  void quotedKeysThatAreNoStringsStopNoCompactedTopic(String type, String id) throws Exception {
    library.deployBooksOf(type + " id, String text");
    followCompacted(604800000);
    declareRetention(604800000);
    String key = '"' + id + '"';
    send(0, key, book(id, "1"));
    synced(Resume.NONE);
    overwriteUntilCompacted(0, key, book(id, "2"));
    assertThat(synced(Resume.NONE)).isEqualTo(id + "=2");
  }

  @Test
  void aBadKeyAfterACompactionIsNamedAndCanBeSkipped() throws Exception {
    library.deployBooksOf("long id, String text");
    followCompacted(604800000);
    declareRetention(604800000);
    String line = "{\"id\": %s, \"text\": \"%s\"}";
    send(0, "1", line.formatted(1, "old"));
    send(0, "2", line.formatted(2, "old"));
    synced(Resume.NONE);
    send(0, "\"x\"", book("x", "bad"));
    send(0, "\"y\"", book("y", "bad"));
    overwriteUntilCompacted(0, "2", line.formatted(2, "new"));
    stops("offset 2 of partition 0");
    add(Map.of("skip", "0:2-3", "delete.retention.ms", "604800000"));
    assertThat(synced(Resume.NONE)).isEqualTo("1=old 2=new");
  }

  /** MariaDB sent these events for a table whose row a then went with its parent. */
  @Test
  @ExpectedToFail(
      value = "the topic equals that of a table whose row has stayed",
      withExceptions = AssertionError.class)
  void aRowThatAnUnloggedCascadeDeletesLeavesTheInput() throws Exception {
    String insert =
        withSchema(
            "{\"op\": \"c\", \"after\": %s, \"source\": {\"connector\": \"mariadb\", \"ts_ms\": %d}}");
    add(Map.of("format", "debezium"));
    send(0, "a", insert.formatted(book("a", "1"), 1000));
    send(0, "b", insert.formatted(book("b", "2"), 3000));
    assertThat(synced(Resume.NONE)).isEqualTo("b=2");
  }

  @Test
  void aTablesTopicWithoutItsStartStopsAlsoIfItWasFirstReadAsPlain() throws Exception {
    String event = withSchema("{\"before\":null, \"op\": \"c\", \"after\": %s}");
    send(1, "a", event.formatted(book("a", "1")));
    expire(1, 1);
    synced(Resume.NONE);
    send(1, "b", event.formatted(book("b", "1")));
    stops("format=debezium");
    add(Map.of("format", "debezium"));
    stops("offsets 1:0", "--confirm missing");
    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContaining("offsets 1:0");
    assertThat(synced(Resume.RELOAD, MISSING)).isEqualTo("b=1");
    assertThat(synced(Resume.NONE)).isEqualTo("b=1");
  }

  @Test
  void aRaisedRetentionCountsOnceTheSourceHasCaughtUpUnderIt() throws Exception {
    followCompacted(1);
    put(0, "a", "1");
    library.syncSource("in", null);
    kafka.configure(topic, "delete.retention.ms", "604800000");
    declareRetention(604800000);
    library.syncSource("in", null);
    do {
      put(0, "a", "2");
    } while (kafka.firstOffset(topic) < 2);
    assertThat(synced(Resume.NONE)).isEqualTo("a=2");
  }

  @Test
  void aTopicThatIsMadeAnewStopsTheSource() throws Exception {
    put(0, "a", "1");
    synced(Resume.NONE);
    kafka.admin.deleteTopics(List.of(topic)).all().get();
    while (kafka.admin.listTopics().names().get().contains(topic)) {
      Thread.sleep(20);
    }
    stops("has no topic");
    kafka.create(topic, 2);
    put(0, "b", "1");
    put(0, "c", "1");
    stops("lost its position", "made anew");
    assertThat(synced(Resume.RELOAD, MISSING)).isEqualTo("a=1 b=1 c=1");
  }

  @Test
  void aBrokerThatReusesOffsetsAfterLosingMessagesStopsTheSource() throws Exception {
    put(0, "a", "1");
    Path log = kafka.folder.resolve("data/%s-0/%020d.log".formatted(topic, 0));
    byte[] flushed = Files.readAllBytes(log);
    put(0, "b", "1");
    synced(Resume.NONE);
    kafka.kill();
    Files.write(log, flushed);
    kafka.start();
    put(0, "c", "1");
    stops("lost its position", "have lost messages");
    put(0, "d", "1");
    stops("lost its position", "have lost messages");
    assertThat(synced(Resume.RELOAD, MISSING)).isEqualTo("a=1 b=1 c=1 d=1");
  }

  @Test
  void aReplayNamesExpiredMessagesAndLeavesEveryChoiceOpen() throws Exception {
    put(0, "a", "1");
    synced(Resume.NONE);
    put(0, "b", "1");
    put(0, "c", "1");
    synced(Resume.NONE);
    expire(0, 2);
    library.store.rollBack("undo", 1, true);
    for (Resume choice : List.of(Resume.REPLAY, Resume.RELOAD)) {
      assertThatThrownBy(() -> synced(choice))
          .hasMessageContainingAll("offsets 0:1.", "--confirm missing");
    }
    assertThat(synced(Resume.SKIP)).isEqualTo("a=1");

    library.store.rollBack("again", 1, true);
    assertThat(synced(Resume.REPLAY, MISSING)).isEqualTo("a=1 c=1");
  }

  @Test
  void theSkippedOffsetsOfOneTopicDropNothingOfTheNext() throws Exception {
    add(Map.of("skip", "0:0"));
    put(0, "bad", "1");
    synced(Resume.NONE);
    String first = url;
    url = kafka.create(topic + "-next", 1);
    try (var producer = kafka.producer(Map.of())) {
      producer.send(new ProducerRecord<>(topic + "-next", "a", book("a", "1"))).get();
    }
    add(Map.of("skip", "0:0"));
    stops("another topic");
    assertThatThrownBy(() -> synced(Resume.RELOAD)).hasMessageContainingAll("'skip'", "0:0");

    String next = url;
    url = first;
    add(Map.of());
    assertThat(synced(Resume.NONE)).isEmpty();
    url = next;
    add(Map.of());
    assertThat(synced(Resume.RELOAD)).isEqualTo("a=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBrokerFromABackupStopsTheSourceHoweverFarItHasGrown(
      boolean looksInBetween, @TempDir Path backup) throws Exception {
    put(0, "a", "1");
    Path data = kafka.folder.resolve("data");
    kafka.kill();
    assertThat(new ProcessBuilder("cp", "-a", "" + data, "" + backup).start().waitFor()).isZero();
    kafka.start();
    put(0, "b", "1");
    synced(Resume.NONE);
    kafka.kill();
    Files.move(data, backup.resolve("lost"));
    Files.move(backup.resolve("data"), data);
    kafka.start();
    kafka.awaitEnd(topic, 0, 1);
    if (looksInBetween) {
      stops("lost its position", "ends at offset 1");
    }
    put(0, "c", "1");
    put(0, "d", "1");
    // Another definition gets new consumers, as another process would have.
    add(Map.of("tombstones", "check"));
    stops("lost its position", looksInBetween ? "ends at offset 1" : "have lost messages");
    assertThat(synced(Resume.RELOAD, MISSING)).isEqualTo("a=1 b=1 c=1 d=1");
  }

  @Test
  void saslAndTlsTakeThePasswordFromTheEnvironment() throws Exception {
    var scram = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
    kafka
        .admin
        .alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion("ada", scram, KafkaBroker.PASSWORD)))
        .all()
        .get();
    // The broker learns of changes in their order.
    kafka.create("after-the-user", 1);
    put(0, "a", "1");
    url = "kafka://127.0.0.1:%d/%s".formatted(kafka.securePort, topic);
    Map<String, String> options =
        new HashMap<>(Map.of("user", "ada", "sasl.mechanism", "SCRAM-SHA-512"));
    add(options);
    stops("DELTAFORGE_SOURCE_IN_PASSWORD");
    assertThatThrownBy(() -> library.syncSource("in", KafkaBroker.PASSWORD))
        .hasMessageContaining("SSL handshake failed");
    options.putAll(
        Map.of("ssl.truststore.type", "PEM", "ssl.truststore.location", "" + kafka.certificate));
    add(options);
    assertThatThrownBy(() -> library.syncSource("in", "wrong"))
        .hasMessageContaining("Authentication failed");
    library.syncSource("in", KafkaBroker.PASSWORD);
    assertThat(published()).isEqualTo("a=1");
  }

  /** Each key's later message is in another partition, and most exceed a partition's share. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "zstd"})
  void largeMessagesOfManyPartitionsAreAllTakenInOrder(String compression) throws Exception {
    int partitions = 250;
    topic += "-wide";
    url = kafka.create(topic, partitions);
    add(Map.of());
    Map<String, String> expected = new TreeMap<>();
    Map<Integer, Future<RecordMetadata>> lastSent = new HashMap<>();
    Random random = new Random(0);
    long now = System.currentTimeMillis();
    try (var producer =
        kafka.producer(Map.of("compression.type", compression, "transactional.id", topic))) {
      producer.initTransactions();
      for (int transaction = 0; transaction < 4; transaction++) {
        Map<String, String> sent = new HashMap<>();
        producer.beginTransaction();
        for (int i = transaction * 120; i < (transaction + 1) * 120; i++) {
          String id = "k" + (100 + random.nextInt(300));
          var message =
              new ProducerRecord<>(
                  topic, random.nextInt(partitions), now + i, id, book(id, "" + i));
          message.headers().add("trace", new byte[i % 4 == 0 ? 10 : 900_000]);
          lastSent.put(message.partition(), producer.send(message));
          sent.put(id, id + "=" + i);
        }
        producer.flush();
        if (transaction == 1) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
          expected.putAll(sent);
        }
      }
    }
    // A commit returns before the partitions show it.
    for (var last : lastSent.entrySet()) {
      kafka.awaitEnd(topic, last.getKey(), last.getValue().get().offset() + 1);
    }

    assertThat(synced(Resume.NONE)).isEqualTo(String.join(" ", expected.values()));
  }

  @Test
  void whatCannotWorkIsRefused() {
    Map.of("format", "avro", "skip", "7", "sasl.jaas.config", "x", "security.protocol", "SASL_SSL")
        .forEach(
            (name, value) ->
                assertThatThrownBy(() -> add(Map.of(name, value))).hasMessageContaining(name));
    url = "kafka://" + kafka.address();
    assertThatThrownBy(() -> add(Map.of())).hasMessageContaining("HOST:PORT/TOPIC");
  }

  private void add(Map<String, String> given) {
    Map<String, String> options = new HashMap<>(given);
    options.putIfAbsent("format", "records");
    if (options.get("format").equals("debezium")) {
      options.put("settings", KafkaBroker.DEBEZIUM_SETTINGS);
    }
    library.service.removeConnector(ConnectorSpec.Kind.SOURCE, "in");
    library.service.addConnector(
        new ConnectorSpec(ConnectorSpec.Kind.SOURCE, "in", url, List.of(), Map.of(), options),
        null);
  }

  /** Has Kafka remove a tombstone between two reads, under a briefly lowered retention. */
  private void hideATombstone(String key) throws Exception {
    if (!key.equals("own")) {
      library.publish(key.equals("shared") ? "loaded" : "gone", "1");
    }
    followCompacted(604800000);
    put(0, key.equals("from elsewhere") ? "a" : "gone", "1");
    library.syncSource("in", null);
    kafka.configure(topic, "delete.retention.ms", "100");
    deleteAndCompact("gone");
    kafka.configure(topic, "delete.retention.ms", "604800000");
  }

  private void declareRetention(long millis) {
    add(Map.of("delete.retention.ms", "" + millis));
  }

  private void reloadAsksAboutKeys() {
    assertThatThrownBy(() -> synced(Resume.RELOAD, OVERWRITE))
        .hasMessageContainingAll(KEYS_STAY, "--confirm missing");
  }

  /** Its input has gained the field {@code size} under that release. */
  private void leaveATableOfAnEarlierRelease() throws Exception {
    leaveATableOfAnEarlierRelease("", "");
  }

  /** The table has had this field and its column from the start. */
  private void leaveATableOfAnEarlierRelease(String field, String column) throws Exception {
    library.deployBooksOf("String id" + field);
    library.publish("a", "1");
    library.deployBooksOf("String id%s, java.util.Optional<Long> size".formatted(field));
    cutOver();
    add(Map.of("format", "debezium"));
    send(0, "a", INSERT.formatted("{\"id\": \"a\", \"size\": 1, \"text\": \"1\"" + column + "}"));
    leavePositionAfterOneMessage(
        Map.of("caught_up", "" + System.currentTimeMillis(), "retention_ms", "86400000"));
    published();
    leaveSchemasOfAnEarlierRelease();
  }

  private void leaveSchemasOfAnEarlierRelease() {
    library.store.updateSchemas(
        saved ->
            saved.map(
                it -> Json.WIRE.write(Json.WIRE.read(it, ObjectNode.class).retain("changed"))));
  }

  /** An earlier release gave no version to a live job whose drop was being undone. */
  private void forgetTheLiveJobsSchema() {
    ObjectNode all = Json.WIRE.read(library.store.schemas().orElseThrow(), ObjectNode.class);
    ArrayNode retired = (ArrayNode) all.at("/changed/books/usage/retired");
    int noted = retired.remove(retired.size() - 1).asInt();
    assertThat(((ArrayNode) all.at("/changed/books/versions")).remove(noted).toString())
        .doesNotContain("\"old\"");
    library.store.updateSchemas(saved -> Optional.of(Json.WIRE.write(all)));
  }

  /** Format 6 had no notes. */
  private void leavePositionAfterOneMessage(Map<String, String> notes) throws Exception {
    var id = kafka.admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).topicId();
    var position = new HashMap<>(Map.of("topic_id", "" + id, "offsets", "1", "epochs", "0"));
    position.putAll(notes);
    var point = new SourcePoint(1, position, false, null, List.of());
    String batch = SourceMove.idPrefixOf("in") + Folders.uniqueName(1);
    var to =
        new SourcePosition(batch, Instant.now(), "kafka:", "books", point, List.of(), null, null);
    try (Upload upload = library.store.upload()) {
      upload.accept(new SourceMove("in", null, to, List.of(), null).alone(batch));
    }
  }

  private KafkaProducer<String, String> openTransaction(int... partitions) throws Exception {
    var producer =
        kafka.producer(Map.of("transactional.id", topic, "transaction.timeout.ms", 600_000));
    producer.initTransactions();
    producer.beginTransaction();
    for (int partition : partitions) {
      producer.send(new ProducerRecord<>(topic, partition, "t", book("t", "1"))).get();
    }
    return producer;
  }

  private void followCompacted(long retentionMillis) throws Exception {
    followCompacted(retentionMillis, 1);
  }

  private void followCompacted(long retentionMillis, int partitions) throws Exception {
    topic += "-compacted";
    Map<String, String> settings =
        Map.of(
            "cleanup.policy",
            "compact",
            "delete.retention.ms",
            "" + retentionMillis,
            "segment.ms",
            "100",
            "min.cleanable.dirty.ratio",
            "0");
    url = kafka.create(topic, partitions, settings);
    add(Map.of());
  }

  /** Returns once the topic's only message and its tombstone are gone. */
  private void deleteAndCompact(String id) throws Exception {
    send(0, id, null);
    do {
      put(0, "a", "1");
    } while (kafka.firstOffset(topic) < 2);
  }

  private void overwriteUntilCompacted(int partition, String key, String value) throws Exception {
    long offset = send(partition, key, value).offset();
    do {
      send(partition, key, value);
    } while (kafka.firstOffset(topic, partition, offset) <= offset);
  }

  private static String withSchema(String event) {
    return "{\"schema\": {\"type\": \"struct\", \"fields\": []}, \"payload\": " + event + "}";
  }

  private static String book(String id, String text) {
    return "{\"id\": \"%s\", \"text\": \"%s\"}".formatted(id, text);
  }

  private void put(int partition, String id, String text) throws Exception {
    send(partition, id, book(id, text));
  }

  /** Without a partition, the producer chooses one by the key. */
  private RecordMetadata send(Integer partition, String key, String value) throws Exception {
    try (var producer = kafka.producer(Map.of())) {
      return producer.send(new ProducerRecord<>(topic, partition, key, value)).get();
    }
  }

  private void expire(int partition, long before) throws Exception {
    kafka
        .admin
        .deleteRecords(
            Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(before)))
        .all()
        .get();
  }

  /** Builds the newest job as a server does, but gives up if that is held. */
  private RunReport cutOver() {
    Store store = library.store;
    Runner runner = library.service.runner();
    var builds =
        new DeploymentRunner(store, Lifecycle.engine(store, runner), runner, runner, () -> false);
    builds.stop();
    return builds.buildInBackground(status -> {}).orElse(Engine.idleAt(store.head()));
  }

  private Hold heldCutover() {
    long before = library.store.head().number();
    Throwable unused = catchThrowable(this::cutOver);
    assertThat(library.store.head().number()).as("the newest version").isEqualTo(before);
    List<Hold> holds = new Deployments(library.store).holds(library.store.head());
    assertThat(holds)
        .singleElement()
        .satisfies(it -> assertThat(it.text()).contains("A check holds", "source 'in'"));
    return holds.get(0);
  }

  private void approve(Hold hold) {
    new Deployments(library.store).approve(hold.id());
  }

  private void stops(String... words) {
    assertThatThrownBy(() -> synced(Resume.NONE)).hasMessageContainingAll(words);
  }

  private String synced(Resume choice, Consent... confirmed) throws IOException {
    library.service.syncConnector(
        ConnectorSpec.Kind.SOURCE, "in", new SyncRequest(choice, List.of(confirmed), List.of()));
    return published();
  }

  private String published() throws IOException {
    library.service.run(Mode.AUTO, status -> {});
    return library.export().get("books").stream()
        .map(row -> row.get("id").asText() + "=" + row.path("text").asText())
        .sorted()
        .collect(Collectors.joining(" "));
  }
}
