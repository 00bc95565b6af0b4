package dev.deltaforge.server;

import static dev.deltaforge.server.Crawler.fetch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.client.Accepted;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.RecordSelection;
import dev.deltaforge.server.Crawler.Line;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OnlyNewTest extends ServerCase {
  private static final List<Line> PAGES =
      List.of(new Line("a", "ant"), new Line("b", "bee"), new Line("c", "cat"));

  private Client client;
  private Client rival;
  private Path cache;

  @BeforeEach
  void startServers() {
    client = Rig.client(rig.start());
    rival = Rig.client(rig.start());
    cache = folder.resolve("cache");
  }

  @Test
  void omitsRecordsThatArePendingOrPublished() {
    assertThat(submit(PAGES).omitted()).isZero();
    assertThat(submit(PAGES).omitted()).isEqualTo(3);
    client.run("auto");

    assertThat(submit(List.of(new Line("a", "ape"), PAGES.get(1))).omitted()).isEqualTo(1);

    assertThat(published()).containsOnlyKeys("ape", "bee", "cat");
  }

  @Test
  void resendsAPublishedRecordThatAPendingBatchReplaces() {
    submit(PAGES);
    client.run("auto");
    Rig.submit(rival, "b", "bat");

    assertThat(submit(PAGES).omitted()).isEqualTo(2);
    assertThat(published()).containsOnlyKeys("ant", "bee", "cat");
  }

  /** The repeated checks put the old fingerprints' blocks into this server's cache. */
  @Test
  void resendsARecordThatWasReplacedAfterItsFingerprintWasCached() {
    submit(PAGES);
    client.run("auto");
    for (int round = 0; round < 4; round++) {
      for (int check = 0; check < 3; check++) {
        assertThat(submit(PAGES).omitted()).isEqualTo(3);
      }
      Rig.submit(rival, "b", "bat");
      rival.run(round % 2 == 0 ? "incremental" : "full");

      assertThat(submit(PAGES).omitted()).isEqualTo(2);
      assertThat(published()).containsOnlyKeys("ant", "bee", "cat");
    }
  }

  @Test
  void judgesARepeatedKeyWhereEachOfItsLinesStands() {
    submit(PAGES);
    client.run("auto");

    submit(
        List.of(
            new Line("a", "ape"),
            PAGES.get(0),
            new Line("b", null),
            PAGES.get(1),
            PAGES.get(2),
            new Line("c", "cow")));

    assertThat(published()).containsOnlyKeys("ant", "bee", "cow");
  }

  @Test
  void refusesAnIdAgainIfOnlyTheOmittedRecordsDiffer() {
    submit(PAGES);
    client.submitOnlyNew(Rig.BATCH, fetch(PAGES.subList(0, 2)), cache);

    assertThatThrownBy(() -> client.submitOnlyNew(Rig.BATCH, fetch(PAGES.subList(1, 3)), cache))
        .hasMessageContaining(Rig.BATCH.id());
    assertThat(client.status().accepted()).isEqualTo(2);
  }

  /** A client that looks its tags up by key alone would send this. */
  @Test
  void refusesADeleteThatCarriesItsRecordsTag() throws Exception {
    String input = rig.start().url() + "/v1/inputs";
    String format =
        Json.WIRE.mapper().readTree(send("GET", input, "")).findValue("format").asText();
    String url = input + "/documents/batches/%s/only-new?format=%s";
    String query = URLEncoder.encode(format, UTF_8);
    String whole = "ab".repeat(24) + " {\"id\": \"a\", \"text\": \"ant\"}";
    String label = send("PUT", url.formatted("first", query), whole).lines().toList().get(1);

    String answer =
        send("PUT", url.formatted("second", query), label + " {\"id\": \"a\", \"deleted\": true}");

    assertThat(answer).contains("is a delete");
    assertThat(client.status().accepted()).isEqualTo(1);
  }

  @Test
  void aQuarantinedRecordIsOmittedAndStaysAsideUntilASnapshotLeavesItOut() {
    submit(PAGES);
    client.quarantine(RecordSelection.of("documents", "c"), "a test");
    client.run("auto");

    assertThat(submit(PAGES).omitted()).isEqualTo(3);
    assertThat(published()).containsOnlyKeys("ant", "bee");

    NewBatch snapshot = Rig.BATCH.withKind(NewBatch.Kind.CONFIRMED_SNAPSHOT);
    client.submitOnlyNew(snapshot, fetch(PAGES.subList(0, 2)), cache);
    client.run("auto");
    assertThat(client.quarantined(null, 1).get("count").asInt()).isZero();
  }

  @Test
  void theGuardOfSnapshotsCountsQuarantinedRecordsThatWereOmitted() {
    submit(PAGES);
    client.quarantine(RecordSelection.of("documents", "b"), "a test");
    client.quarantine(RecordSelection.of("documents", "c"), "a test");
    client.run("auto");
    submit(PAGES);

    NewBatch snapshot = Rig.BATCH.withKind(NewBatch.Kind.SNAPSHOT);
    assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(snapshot, fetch(PAGES.subList(0, 1))));
  }

  @Test
  void aSnapshotWhoseOwnLinesDeleteMostRecordsMustBeConfirmed() {
    submit(PAGES);
    byte[] lines = fetch(List.of(PAGES.get(0), new Line("b", null), new Line("c", null)));

    NewBatch snapshot = Rig.BATCH.withKind(NewBatch.Kind.SNAPSHOT);
    assertRefused(ErrorCode.BAD_USAGE, () -> client.submitOnlyNew(snapshot, lines, cache));
  }

  @Test
  void sendsOnlyTheRecordThatARivalChangedBetweenTheCheckAndTheCommit() {
    submit(PAGES);
    var raced = beforeTheNextCommit(() -> Rig.submit(rival, "b", "bat"));

    Accepted accepted = submit(PAGES);

    assertThat(raced).isTrue();
    assertThat(accepted).isEqualTo(new Accepted(3, false, 0, 2));
    assertThat(published()).containsOnlyKeys("ant", "bee", "cat");
  }

  @Test
  void aRivalThatWritesOtherKeysCostsNoResending() {
    submit(PAGES);
    var raced = beforeTheNextCommit(() -> Rig.submit(rival, "d", "dog"));

    assertThat(submit(PAGES)).isEqualTo(new Accepted(3, false, 0, 3));
    assertThat(raced).isTrue();
  }

  @Test
  void noticesARollbackBetweenTheCheckAndTheCommit() {
    submit(PAGES.subList(0, 1));
    client.run("auto");
    submit(PAGES);
    var raced = beforeTheNextCommit(() -> rival.rollBack("back", 1, true));

    assertThat(submit(PAGES)).isEqualTo(new Accepted(4, false, 0, 1));
    assertThat(raced).isTrue();
    assertThat(published()).containsOnlyKeys("ant", "bee", "cat");
  }

  @Test
  void noticesASnapshotBetweenTheCheckAndTheCommit() {
    submit(PAGES);
    NewBatch snapshot = NewBatch.of("documents").withKind(NewBatch.Kind.CONFIRMED_SNAPSHOT);
    var raced = beforeTheNextCommit(() -> rival.submit(snapshot, Rig.document("d", "dog")));

    assertThat(submit(PAGES)).isEqualTo(new Accepted(3, false, 0, 0));
    assertThat(raced).isTrue();
    assertThat(published()).containsOnlyKeys("ant", "bee", "cat", "dog");
  }

  @Test
  void aSnapshotDeletesARecordThatArrivedBetweenItsCheckAndItsCommit() {
    submit(PAGES);
    var raced = beforeTheNextCommit(() -> Rig.submit(rival, "d", "dog"));

    Accepted accepted =
        client.submitOnlyNew(Rig.BATCH.withKind(NewBatch.Kind.SNAPSHOT), fetch(PAGES), cache);

    assertThat(raced).isTrue();
    assertThat(accepted).isEqualTo(new Accepted(3, false, 0, 3));
    assertThat(published()).containsOnlyKeys("ant", "bee", "cat");
  }

  /** The batch takes many chunks, spills its sort, and grows the cache and the Bloom filter. */
  @Test
  void aLargeBatchIsTheSameBatchWhateverItOmits() {
    List<Line> first = IntStream.range(0, 90_000).mapToObj(i -> new Line("k" + i, "old")).toList();
    List<Line> second = new ArrayList<>(first.subList(0, 80_000));
    IntStream.range(0, 800).forEach(i -> second.set(100 * i, new Line("k" + 100 * i, "new")));
    NewBatch snapshot = Rig.BATCH.withKind(NewBatch.Kind.SNAPSHOT);
    submit(first);
    client.run("auto");

    assertThat(client.submitOnlyNew(snapshot, fetch(second), cache).omitted()).isEqualTo(79_200);

    assertThat(rival.submit(snapshot, fetch(second)).duplicate()).isTrue();
    assertThat(published()).isEqualTo(Map.of("old", 79_200L, "new", 800L));
  }

  @Test
  void aCacheOfAnotherStoreOnlyCostsAnUpload() {
    try (Rig other = new Rig(folder.resolve("other"))) {
      Rig.client(other.start()).submitOnlyNew(Rig.BATCH, fetch(PAGES), cache);
    }

    assertThat(submit(PAGES).omitted()).isZero();
    assertThat(submit(PAGES).omitted()).isEqualTo(3);
  }

  @Test
  void aCacheThatCannotBeOpenedOnlyCostsAnUpload() throws IOException {
    Files.writeString(cache, "This is no folder.");

    submit(PAGES);

    assertThat(published()).containsOnlyKeys("ant", "bee", "cat");
  }

  @Test
  void noticesAChangeInAFieldWhoseNameIsEscaped() {
    for (String text : List.of("ant", "ape")) {
      submit("{\"id\": \"a\", \"t\\u0065xt\": \"" + text + "\"}");
    }

    assertThat(published()).containsOnlyKeys("ape");
  }

  @Test
  void refusesABadLineAlthoughItsRecordIsUnchanged() {
    submit("{\"id\": \"a\", \"text\": \"ant\", \"size\": 1}");

    for (String end : List.of(", \"size\": 1x}", ", \"size\": \"\\q\"}", "} x", ",}", "")) {
      assertRefused(ErrorCode.BAD_INPUT, () -> submit("{\"id\": \"a\", \"text\": \"ant\"" + end))
          .hasMessageContaining("line 1");
    }
    assertThat(client.status().accepted()).isEqualTo(1);
  }

  @Test
  void refusesAnArchiveThatIsCutShort() throws IOException {
    var packed = new ByteArrayOutputStream();
    for (Line line : PAGES) {
      try (OutputStream member = new GZIPOutputStream(packed)) {
        member.write(fetch(List.of(line)));
      }
    }
    byte[] whole = packed.toByteArray();
    Path file = Files.write(folder.resolve("pages.jsonl.gz"), whole);
    client.submitOnlyNew(NewBatch.of("documents"), List.of(file), cache);
    assertThat(submit(PAGES).omitted()).isEqualTo(3);

    for (int cut = 1; cut < 60; cut += 7) {
      Files.write(file, Arrays.copyOf(whole, whole.length - cut));
      assertRefused(
          ErrorCode.BAD_INPUT, () -> client.submitOnlyNew(Rig.BATCH, List.of(file), cache));
    }
  }

  /** Runs the action when a server is about to append to the log, so that the action gets first. */
  private AtomicBoolean beforeTheNextCommit(Runnable action) {
    AtomicBoolean fired = new AtomicBoolean();
    rig.onStorage =
        method -> {
          if (method.equals("putIfAbsent") && !fired.getAndSet(true)) {
            action.run();
          }
        };
    return fired;
  }

  private static String send(String method, String url, String body) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(url)).method(method, BodyPublishers.ofString(body));
    return HttpClient.newHttpClient().send(request.build(), BodyHandlers.ofString()).body();
  }

  private Accepted submit(List<Line> lines) {
    return client.submitOnlyNew(NewBatch.of("documents"), fetch(lines), cache);
  }

  private void submit(String line) {
    client.submitOnlyNew(NewBatch.of("documents"), line.getBytes(UTF_8), cache);
  }

  private Map<String, Long> published() {
    client.run("auto");
    return words(client);
  }
}
