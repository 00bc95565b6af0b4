package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.raw;
import static dev.deltaforge.server.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Follower;
import dev.deltaforge.client.Page;
import dev.deltaforge.client.Query;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Segment;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadsTest extends ServerCase {
  private static final String LAST_CHUNK = "\r\n0\r\n\r\n";

  private Server server;
  private Client client;

  @BeforeEach
  void publishFirstVersion() {
    server = rig.start();
    client = Rig.client(server);
    publish("1", "a b b c");
  }

  @Test
  void keysSurviveTheQueryString() {
    String key = "é+%2F&=?#/" + "x".repeat(1 << 20);
    publish("2", key);

    assertThat(client.rows(Query.of("words", key)).rows()).hasSize(1);
  }

  @Test
  void longRequestThatIsAnsweredLeavesRoomForTheNext() {
    for (int clients = 0; clients < 10; clients++) {
      assertThat(Rig.client(server).rows(Query.of("words", "x".repeat(1 << 20))).rows()).isEmpty();
    }
  }

  @Test
  void laterPagesStayInTheFirstPagesVersion() {
    Query query = Query.of("words").withLimit(2);
    Page first = client.rows(query);
    publish("1", "");

    Page second = client.rows(query.following(first));

    assertThat(List.of(first.rows().size(), second.rows().size())).containsExactly(2, 1);
    assertThat(second.version()).isEqualTo(1);
    assertThat(second.next()).isNull();
  }

  @Test
  void followerHearsEachStepWhole() {
    List<String> heard = new ArrayList<>();
    client.follow(
        "words",
        0,
        new Follower() {
          @Override
          public void removed(JsonNode row) {
            heard.add("-" + row.get("word").asText());
          }

          @Override
          public void added(JsonNode row) {
            heard.add("+" + row.get("word").asText());
          }

          @Override
          public boolean reached(long version) {
            heard.add("=" + version);
            if (version == 1) {
              CompletableFuture.runAsync(() -> publish("1", "a b b"));
            }
            return version < 2;
          }
        });

    assertThat(heard.subList(0, 3)).containsExactlyInAnyOrder("+a", "+b", "+c");
    assertThat(heard.subList(3, heard.size())).containsExactly("=1", "-c", "=2");
  }

  @Test
  void splitsHoldEachRowOnce() throws IOException {
    List<String> lines = new ArrayList<>();
    Path file = folder.resolve("split");
    for (int split = 0; split < 3; split++) {
      client.downloadSplit("words", 1, "jsonl", split, 3, file);
      lines.addAll(Files.readAllLines(file));
    }
    client.downloadSplit("words", 1, "parquet", 0, 1, file);

    assertThat(lines).hasSize(3).doesNotHaveDuplicates();
    assertThat(Files.readAllBytes(file)).endsWith('P', 'A', 'R', '1');
  }

  @Test
  void streamThatFailsHalfWayLacksItsLastChunk() throws IOException {
    publish(
        "2", IntStream.range(0, 50_000).mapToObj(i -> "w" + i).collect(Collectors.joining(" ")));
    String split = "GET /v1/tables/words/splits/0?version=2";
    assertThat(raw(server, split).body()).endsWith("\r\n0\r\n\r\n");
    var opened = new AtomicInteger();
    rig.onStorage = method -> opened.addAndGet(method.equals("open") ? 1 : 0);
    raw(server, split);
    rig.onStorage =
        method -> {
          if (method.equals("open") && opened.decrementAndGet() == 0) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The disk failed.");
          }
        };

    Rig.Raw broken = raw(server, split);

    assertThat(broken.status()).isEqualTo(200);
    assertThat(broken.head()).contains("Transfer-Encoding: chunked");
    assertThat(broken.body()).contains("\"word\"").doesNotEndWith("\r\n0\r\n\r\n");
  }

  @Test
  void streamThatMeetsAnErrorOfTheJvmLacksItsLastChunk() throws IOException {
    assertStreamIsCutBy(new NoClassDefFoundError("The library cannot be unpacked."));
  }

  private void assertStreamIsCutBy(Error error) throws IOException {
    publishManyWords();
    String split = "GET /v1/tables/words/splits/0?version=2";
    raw(server, split);
    var opened = new AtomicInteger();
    rig.onStorage = method -> opened.addAndGet(opensToAnswer(method) ? 1 : 0);
    raw(server, split);
    rig.onStorage =
        method -> {
          if (opensToAnswer(method) && opened.decrementAndGet() == 0) {
            throw error;
          }
        };

    Rig.Raw broken = raw(server, split);

    assertThat(opened).as("the fault struck").hasValue(0);
    assertThat(broken.status()).isEqualTo(200);
    assertThat(broken.body().endsWith(LAST_CHUNK)).as("it looks whole").isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"changes?from=1&from_id=ID&to=2", "splits/0?version=2"})
  void damageInAStreamIsNamedWhenItIsAskedForAgainAndOnlyWhileItLasts(String stream)
      throws IOException {
    String request = "GET /v1/tables/words/" + stream.replace("ID", client.status().versionId());
    publishManyWords();
    String file = flipALateBit();

    Rig.Raw broken = raw(server, request);
    assertThat(broken.status()).isEqualTo(200);
    assertThat(broken.body().endsWith(LAST_CHUNK)).as("it looks whole").isFalse();
    for (int again = 0; again < 2; again++) {
      Rig.Raw refused = raw(server, request);
      assertThat(refused.status()).isEqualTo(500);
      assertThat(refused.body()).contains("DAMAGED_FILE", file);
    }

    flipALateBit();
    assertThat(raw(server, request).body()).contains("w49999").endsWith(LAST_CHUNK);
  }

  @Test
  void streamThatBreaksOffUnderTlsDoesNotLookWhole() throws Exception {
    publishManyWords();
    flipALateBit();
    HttpClient http = HttpClient.newBuilder().sslContext(useTls()).build();
    URI split = URI.create(rig.start().url() + "/v1/tables/words/splits/0?version=2");
    HttpRequest request = HttpRequest.newBuilder(split).build();

    assertThatThrownBy(() -> http.send(request, BodyHandlers.discarding()))
        .isInstanceOf(IOException.class);
    assertThat(http.send(request, BodyHandlers.ofString()).body()).contains("DAMAGED_FILE");
  }

  @Test
  void streamLacksItsLastChunkEvenIfItsFailureCannotBeLogged() throws IOException {
    Error unspeakable =
        new OutOfMemoryError() {
          @Override
          public String getMessage() {
            throw new OutOfMemoryError();
          }
        };

    assertStreamIsCutBy(unspeakable);
  }

  @Test
  void clientLearnsOfDamageInAStreamAndKeepsNoPartOfIt() throws IOException {
    Path file = folder.resolve("split");
    publishManyWords();
    flipALateBit();

    assertThat(
            errorsLoggedBy(
                () ->
                    assertRefused(
                        ErrorCode.DAMAGED_FILE,
                        () ->
                            client.changes("words", 1, client.version(1).path("id").asText(), 2))))
        .isEmpty();
    assertRefused(
        ErrorCode.DAMAGED_FILE, () -> client.downloadSplit("words", 2, "jsonl", 0, 1, file));

    assertThat(file).doesNotExist();
  }

  private void publishManyWords() {
    publish(
        "2", IntStream.range(0, 50_000).mapToObj(i -> "w" + i).collect(Collectors.joining(" ")));
  }

  /** Damages, or restores, what is read last of version 2. The server's own repair fails. */
  private String flipALateBit() throws IOException {
    rig.onMap =
        text -> {
          throw new IllegalStateException("No repair.");
        };
    try (Store store = Store.open(new LocalStorage(folder.resolve("store")))) {
      List<Segment> segments = store.state(2).segments(Table.setOf("words"));
      Segment last = segments.get(segments.size() - 1);
      Path file = folder.resolve("store").resolve(last.file());
      byte[] bytes = Files.readAllBytes(file);
      bytes[(int) last.rootOffset() - 2000] ^= 1;
      Files.write(file, bytes, StandardOpenOption.WRITE);
      return last.file();
    }
  }

  private static boolean opensToAnswer(String method) {
    return method.equals("open") && Thread.currentThread().getName().startsWith("http");
  }

  @Test
  void whoeverWaitsForAVersionIsToldThatTheServerStops() throws Exception {
    var answer = new FutureTask<>(() -> raw(server, "GET /v1/status?after=1"));
    new Thread(answer).start();
    await(ReadsTest::someoneWaitsForAVersion);

    assertThat(errorsLoggedBy(server::close)).isEmpty();

    assertThat(answer.get().status()).isEqualTo(503);
    assertThat(answer.get().body()).contains("stopping");
  }

  private static boolean someoneWaitsForAVersion() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(
            frame ->
                frame.getMethodName().equals("awaitAfter")
                    && frame.getClassName().endsWith(".HeadReader"));
  }

  @Test
  void latestIsRefusedWhileTheStorageHangs() throws Exception {
    var recovery = new CompletableFuture<Void>();
    rig.onStorage =
        method -> {
          if (method.equals("confirm")) {
            recovery.join();
          }
        };

    Rig.Raw refused = raw(server, "GET /v1/tables/words/rows?key=a");
    int health = raw(server, "GET /healthz").status();
    recovery.complete(null);

    assertThat(refused.status()).isEqualTo(503);
    assertThat(refused.head()).contains("Retry-After: 1");
    assertThat(health).isEqualTo(200);
    assertThat(words(client)).hasSize(3);
  }

  @Test
  void pinnedVersionOutlastsCleanUpAndOthersAreGone() throws IOException {
    publish("2", "d");
    publish("3", "e");
    client.pin(2, Duration.ofHours(1));

    assertThat(client.clean(1, Optional.empty()).oldestKept()).isEqualTo(2);
    assertThat(client.rows(Query.of("words", "d").at(2)).rows()).hasSize(1);
    assertThat(raw(server, "GET /v1/tables/words/rows?version=1").status()).isEqualTo(410);
    assertThat(client.history(10).get("versions")).hasSize(2);
  }

  @Test
  void aSealedStoreHasNoLatestVersion() throws IOException {
    try (Store store = Store.open(new LocalStorage(folder.resolve("store")))) {
      store.succession().sealFor("successor");
    }

    assertThat(raw(server, "GET /v1/tables/words/rows").status()).isEqualTo(410);
    assertThat(raw(server, "GET /v1/status").status()).isEqualTo(410);
    assertThat(raw(server, "GET /v1/tables/words/schema").status()).isEqualTo(410);
    assertThat(raw(server, "GET /v1/tables/words/rows?version=1").status()).isEqualTo(200);
  }

  @Test
  void latestIsNeverGoneThoughItExpiresDuringTheRead() {
    Client reader = Rig.client(rig.start());
    reader.status();
    overtakeAtTheNextOpen("org.eclipse.jetty.", 1);

    assertThat(reader.rows(Query.of("words", "b")).version()).isEqualTo(2);
  }

  @Test
  void statusIsNeverGoneThoughItsBatchesAreCleanedUpMeanwhile() {
    Client reader = Rig.client(rig.start());
    reader.status();
    submit(client, "2", "d");
    overtakeAtTheNextOpen("HeadReader.readPosition", 32);
    // A slow overtaking outlasts the read's deadline. The client's next try must sleep through it
    // too.
    Consumer<String> overtake = rig.onStorage;
    rig.onStorage =
        method -> {
          if (method.equals("open") && isWithin("HeadReader.readPosition")) {
            synchronized (overtake) {
              overtake.accept(method);
            }
          }
        };

    assertThat(reader.status().version()).isEqualTo(2);
  }

  @Test
  void everyRefusalIsAProblemDocument() throws IOException {
    for (String request :
        List.of(
            "404 GET /nowhere",
            "405 DELETE /v1/status",
            "404 GET /v1/versions/9",
            "400 GET /v1/versions/x",
            "400 GET /v1/%zz",
            "400 GET /v1/tables/words/rows?limit=0",
            "400 GET /v1/tables/words/rows?after=junk",
            "400 GET /v1/tables/words/rows?key=%zz",
            "400 GET /v1/tables/words/changes?from=0",
            "400 POST /v1/runs?mode=none",
            "404 PUT /v1/inputs/document/batches/1",
            "400 POST /v1/inputs/documents/batches/1",
            "404 GET /console/..%2Fopenapi.json",
            "403 POST /v1/versions/1/exports?out=/tmp/x")) {
      Rig.Raw answer = raw(server, request.substring(4), "Content-Length: 0");

      assertThat(answer.head()).as(request).contains("application/problem+json");
      assertThat(answer.json().get("status").asInt()).as(request).isEqualTo(answer.status());
      assertThat(request).startsWith(answer.status() + " ");
    }
    assertRefused(ErrorCode.NOT_FOUND, () -> client.rows(Query.of("wrods")))
        .hasMessageContaining("Did you mean 'words'?");
  }

  @Test
  void aMisspeltParameterIsRefusedAndNotIgnored() throws IOException {
    long accepted = client.status().accepted();

    Rig.Raw read = raw(server, "GET /v1/tables/words/rows?verison=0");
    assertThat(read.status()).isEqualTo(400);
    assertThat(read.body()).contains("Did you mean 'version'?");
    String batch = "PUT /v1/inputs/documents/batches/x";
    assertThat(raw(server, batch + "?snapshots=true", "Content-Length: 0").status()).isEqualTo(400);
    assertThat(raw(server, batch + "?confirm=true", "Content-Length: 0").status()).isEqualTo(400);
    assertThat(client.status().accepted()).isEqualTo(accepted);
    assertThat(raw(server, "GET /healthz?probe=7").status()).isEqualTo(200);
  }

  @Test
  void headAnswersAsGetWouldAndAWrongMethodIsToldTheRightOne() throws IOException {
    assertThat(raw(server, "HEAD /v1/status").status()).isEqualTo(200);
    assertThat(raw(server, "HEAD /v1/versions/99").status()).isEqualTo(404);
    assertThat(raw(server, "GET /v1/runs").head()).contains(" 405 ", "Allow: POST");
  }

  /** Has whoever next opens a file sleep through so many batches, a run and a clean-up. */
  private void overtakeAtTheNextOpen(String reader, int batches) {
    var overtaken = new AtomicBoolean();
    rig.onStorage =
        method -> {
          if (method.equals("open") && isWithin(reader) && !overtaken.getAndSet(true)) {
            IntStream.range(0, batches).forEach(i -> submit(client, "3", "e" + i));
            client.run("full");
            client.clean(1, Optional.empty());
          }
        };
  }

  /** Clean-up and connectors open files too, and would let the read end before it is overtaken. */
  private static boolean isWithin(String caller) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(it -> it.toString().contains(caller)));
  }

  private void publish(String id, String text) {
    submit(client, id, text);
    client.run("auto");
  }
}
