package dev.deltaforge.server;

import static dev.deltaforge.protocol.ConnectorSpec.Kind.SINK;
import static dev.deltaforge.protocol.ConnectorSpec.Kind.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.client.Client;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.Deployer;
import dev.deltaforge.lifecycle.deploy.JobSpec;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.server.service.LocalService;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A proxy records what the client sends, and sends it again once the store has moved on. */
class LateCopiesTest extends ServerCase {
  private static final Map<String, String> WHY_HARMLESS =
      Map.of(
          "POST /v1/runs", "publishes only what is accepted",
          "POST /v1/cancellations", "names the last that had begun; see CancellationsTest",
          "POST /v1/inputs/{input}/files", "accepts nothing",
          "POST /v1/versions/{version}/pins", "only keeps a version longer",
          "POST /v1/versions/{version}/verifications", "only reads",
          "POST /v1/versions/{version}/exports", "names its version; see LateExportTest",
          "PUT /v1/approvals/{hold}", "names its hold",
          "POST /peer/{topic}", "numbers its calls; see RequestForwarderTest");

  private interface Steps {
    void take(LateCopiesTest test) throws Exception;
  }

  enum Story {
    BATCHES(
        LateCopiesTest::batches,
        "PUT /v1/inputs/{input}/batches/{id}",
        "PUT /v1/inputs/{input}/batches/{id}/files",
        "POST /v1/inputs/{input}/batches/{id}",
        "POST /v1/batches/{id}",
        "PUT /v1/inputs/{input}/quarantines/{id}",
        "PUT /v1/inputs/{input}/releases/{id}",
        "PUT /v1/rollbacks/{id}"),
    INBOX(
        LateCopiesTest::inbox,
        "POST /v1/inputs/{input}/batches/{id}/takeover",
        "POST /v1/batches/{id}/takeover"),
    SOURCES(test -> test.connectors(SOURCE), "PUT /v1/sources/{name}", "DELETE /v1/sources/{name}"),
    SINKS(test -> test.connectors(SINK), "PUT /v1/sinks/{name}", "DELETE /v1/sinks/{name}"),
    SOURCE_RELOAD(LateCopiesTest::sourceReload, "POST /v1/sources/{name}/syncs"),
    SOURCE_SKIP(LateCopiesTest::sourceSkip, "POST /v1/sources/{name}/syncs"),
    SINK_RELOAD(LateCopiesTest::sinkReload, "POST /v1/sinks/{name}/syncs"),
    SINK_TAKEOVER(LateCopiesTest::sinkTakeover, "POST /v1/sinks/{name}/syncs"),
    CONSUMERS(LateCopiesTest::consumers, "PUT /v1/consumers/{name}", "DELETE /v1/consumers/{name}"),
    CLEAN_UP(LateCopiesTest::cleanUp, "POST /v1/cleanups"),
    DEPLOYMENTS(LateCopiesTest::deployments, "POST /v1/deployments/cancellations");

    @SuppressWarnings("ImmutableEnumChecker") // A method reference has no state.
    private final Steps steps;

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    private final Set<String> routes;

    Story(Steps steps, String... routes) {
      this.steps = steps;
      this.routes = Set.of(routes);
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<HttpRequest> copies = new CopyOnWriteArrayList<>();
  private Server server;
  private HttpServer proxy;
  private Client client;

  @BeforeEach
  void start() throws IOException {
    server = rig.start();
    proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            var request =
                HttpRequest.newBuilder(URI.create(server.url() + exchange.getRequestURI()))
                    .method(
                        exchange.getRequestMethod(),
                        BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
            Optional.ofNullable(exchange.getRequestHeaders().getFirst(Headers.UP_TO))
                .ifPresent(it -> request.header(Headers.UP_TO, it));
            HttpResponse<byte[]> answer = sendAndKeep(request.build());
            exchange
                .getResponseHeaders()
                .put("Content-Type", answer.headers().allValues("Content-Type"));
            exchange.sendResponseHeaders(answer.statusCode(), answer.body().length);
            exchange.getResponseBody().write(answer.body());
          }
        });
    proxy.start();
    URI url = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
    client = new Client(List.of(url), null, Duration.ofSeconds(30));
  }

  @AfterEach
  void stop() {
    proxy.stop(0);
  }

  @Test
  void everyRouteThatWritesHasAStoryOrIsHarmless() {
    Stream<String> told = Stream.of(Story.values()).flatMap(it -> it.routes.stream());

    assertThat(server.routes().stream().map(it -> it.method() + " " + it.path()))
        .filteredOn(it -> !it.startsWith("GET "))
        .hasSameElementsAs(Stream.concat(told, WHY_HARMLESS.keySet().stream()).toList());
  }

  @ParameterizedTest
  @EnumSource
  void noLateCopyActs(Story story) throws Exception {
    story.steps.take(this);

    for (String route : story.routes) {
      assertThat(copies)
          .map(it -> it.method() + " " + it.uri().getPath())
          .anyMatch(it -> it.matches(route.replaceAll("\\{\\w+}", "[^/]+")));
    }
  }

  @Test
  void aRequestThatNamesNoStateIsToldWhichToName() throws Exception {
    client.addConnector(ConnectorSpec.sink("search", new MemorySink.Target().url), null);
    for (String request :
        List.of(
            "POST /v1/sinks/search/syncs?reload=true",
            "DELETE /v1/sinks/search",
            "POST /v1/cleanups?keep=1",
            "POST /v1/deployments/cancellations")) {
      Rig.Raw refused = Rig.raw(server, request);
      String header = headerIn(refused);

      assertThat(refused.status()).as(request).isEqualTo(409);
      assertThat(Rig.raw(server, request, header).status()).as(request).isEqualTo(200);
    }
  }

  @Test
  void aStepThatMayPredateAStepBackNeedsTheRevision() throws Exception {
    publish("one");
    String step = "PUT /v1/consumers/copy?version=%d&version_id=%s";
    String again = step.formatted(1, client.version(1).get("id").asText());
    assertThat(Rig.raw(server, again).status()).isEqualTo(200);
    client.saveConsumer("copy", 0, null, null);

    Rig.Raw refused = Rig.raw(server, again);
    assertThat(refused.status()).isEqualTo(409);
    assertThat(Rig.raw(server, again, headerIn(refused)).status()).isEqualTo(200);
    publish("two");
    assertThat(Rig.raw(server, step.formatted(2, client.version(2).get("id").asText())).status())
        .isEqualTo(200);
  }

  @Test
  void anInitOrADeployThatHasSleptUndoesNoLaterDeployment() throws IOException {
    Deployable.deploy(Deployable.Lengths.class, folder);
    String job = Deployable.Held.class.getName();
    JobSpec spec = JobSpec.of(List.of(folder.resolve("jobs.jar")), Map.of());
    try (Store store = Store.open(Storage.at(folder.resolve("store").toString()))) {
      Deployer init = new Deployer(job, spec).asFirst();
      Deployer deploy = Deployer.following(store, job, spec);
      new Deployer(Deployable.Rounds.class.getName(), spec).deployTo(store);

      assertRefused(ErrorCode.OUTDATED, () -> init.deployTo(store));
      assertRefused(ErrorCode.OUTDATED, () -> deploy.deployTo(store));
      assertThat(store.deployFirst(new byte[] {'{', '}'})).isFalse();
    }
  }

  private void batches() throws IOException {
    Path file = Files.write(folder.resolve("a.jsonl"), Rig.document("1", "old"));
    publish("old");
    client.submit(Rig.BATCH.withId("together"), List.of(file, file));
    client.accept(Rig.BATCH, List.of(client.stage("documents", file)));
    client.accept(JointBatch.withId("joint"), List.of(client.stage("documents", file)));
    client.quarantine(ofDocument("out"));
    client.run("auto");
    client.release(ofDocument("back"));
    client.rollBack("undo", 1, true);
    publish("new");

    assertWordsAfterCopies("new");
  }

  private void inbox() throws IOException {
    Path dump = Files.createDirectories(folder.resolve("store/inbox/dump"));
    Files.write(dump.resolve("0.jsonl"), Rig.document("1", "dump"));
    Path bad = Files.writeString(dump.resolve("1.jsonl"), "{\"id\": []}\n");
    assertRefused(ErrorCode.BAD_INPUT, () -> client.takeOver(Rig.BATCH, List.of(dump.toString())));
    assertThat(post("/v1/batches/bad/takeover?call=1&from=documents=" + dump)).isEqualTo(400);
    Path later = dump.resolveSibling("later.jsonl");
    assertThat(post("/v1/batches/early/takeover?from=documents=" + later)).isEqualTo(400);
    assertThat(post("/v1/batches/early/takeover?call=1&from=documents=" + later)).isEqualTo(404);
    publish("new");
    Files.delete(bad);
    Files.write(later, Rig.document("1", "unasked"));

    assertWordsAfterCopies("new");
    assertThat(client.takeOver(Rig.BATCH, List.of(dump.toString())).duplicate()).isFalse();
  }

  private void connectors(ConnectorSpec.Kind kind) throws IOException {
    ConnectorSpec kept = connector(kind, "kept");
    client.addConnector(kept, null);
    client.addConnector(connector(kind, "mistake"), null);
    ConnectorSpec refused = connector(kind, "mistake");
    assertRefused(ErrorCode.BAD_USAGE, () -> client.addConnector(refused, null));
    client.removeConnector(kind, "kept");
    Client direct = Rig.client(server);
    direct.addConnector(kept, null);
    direct.removeConnector(kind, "mistake");
    sendCopies();

    assertThat(client.connectors(kind)).map(it -> it.spec().name()).containsExactly("kept");
  }

  private void sourceReload() throws IOException {
    addSourceOf("old");
    client.syncConnector(SOURCE, "files", overwriting(Resume.RELOAD));
    publish("new");

    assertWordsAfterCopies("new");
    client.syncConnector(SOURCE, "files", overwriting(Resume.RELOAD));
    assertWordsAfterCopies("old");
  }

  private void sourceSkip() throws IOException {
    publish("first");
    addSourceOf("good");
    client.syncConnector(SOURCE, "files", Resume.SKIP);
    client.run("auto");
    client.rollBack("undo", 1, true);
    sendCopies();
    client.syncConnector(SOURCE, "files", overwriting(Resume.REPLAY));

    assertWordsAfterCopies("good");
  }

  private static SyncRequest overwriting(Resume choice) {
    return SyncRequest.of(choice).confirming(SyncRequest.Consent.OVERWRITE);
  }

  private void sinkReload() {
    var target = new MemorySink.Target();
    publish("red");
    client.addConnector(ConnectorSpec.sink("search", target.url), null);
    client.syncConnector(SINK, "search", Resume.NONE);
    client.syncConnector(SINK, "search", Resume.RELOAD);
    sendCopies();

    assertThat(target.loads).hasValue(2);
  }

  private void sinkTakeover() {
    var target = new MemorySink.Target();
    publish("red");
    client.addConnector(ConnectorSpec.sink("search", target.url), null);
    String location = folder.resolve("copy").toString();
    try (Store store = Store.open(Storage.at(folder.resolve("store").toString()))) {
      store.copyTo(Storage.at(location));
    }
    publish("grey");
    try (Store copy = Store.open(Storage.at(location));
        LocalService service = LocalService.withoutRunner(copy, () -> null)) {
      // The second sync takes the target back, which its copies must not do again.
      for (int round = 0; round < 2; round++) {
        client.syncConnector(SINK, "search", Resume.NONE);
        assertThat(target.tables.get("words")).containsOnlyKeys("grey");
        service.syncConnector(SINK, "search", Resume.NONE);
        sendCopies();
        assertThat(target.tables.get("words")).containsOnlyKeys("red");
      }
    }
  }

  private void consumers() {
    publish("one");
    save("ahead", 1);
    save("gone", 1);
    publish("two");
    save("back", 2);
    client.removeConsumer("again");
    client = Rig.client(server);
    save("ahead", 2);
    save("back", 1);
    save("again", 2);
    client.removeConsumer("gone");
    sendCopies();

    assertThat(client.consumers())
        .map(it -> it.name() + " " + it.version())
        .containsExactly("again 2", "ahead 2", "back 1");
  }

  private void cleanUp() {
    publish("one");
    client.clean(1, Optional.of(Duration.ZERO));
    post("/v1/cleanups?keep=1&keep_seconds=0");
    publish("two");
    sendCopies();

    assertThat(client.history(10).get("versions")).hasSize(2);
  }

  private void deployments() throws IOException {
    Path gate = folder.resolve("gate");
    Deployable.deploy(Deployable.Lengths.class, folder);
    publish(gate.toString());
    client.cancelDeployment();
    post("/v1/deployments/cancellations");
    Files.createFile(gate);
    try {
      Deployable.deploy(Deployable.Held.class, folder);
      sendCopies();

      assertThat(client.cancelDeployment()).isTrue();
    } finally {
      Files.delete(gate);
    }
  }

  private ConnectorSpec connector(ConnectorSpec.Kind kind, String name) throws IOException {
    return kind == SINK
        ? ConnectorSpec.sink(name, new MemorySink.Target().url)
        : ConnectorSpec.source(name, Files.createTempDirectory(folder, name).toString());
  }

  private void addSourceOf(String text) throws IOException {
    ConnectorSpec source = connector(SOURCE, "files");
    Files.write(Path.of(source.url(), "a.jsonl"), Rig.document("1", text));
    client.addConnector(source, null);
    client.syncConnector(SOURCE, "files", Resume.NONE);
  }

  private static String headerIn(Rig.Raw refused) {
    return refused.json().path("detail").asText().replaceAll(".*header '(.*)'\\.", "$1");
  }

  private static QuarantineRequest ofDocument(String id) {
    return new QuarantineRequest(id, Optional.of("documents"), List.of("1"), Optional.empty(), "");
  }

  private void save(String consumer, long version) {
    client.saveConsumer(consumer, version, client.version(version).get("id").asText(), null);
  }

  private void publish(String text) {
    Rig.submit(client, "1", text);
    client.run("auto");
  }

  private void assertWordsAfterCopies(String word) {
    sendCopies();
    client.run("auto");
    assertThat(words(client)).containsOnlyKeys(word);
  }

  private void sendCopies() {
    copies.forEach(it -> http.sendAsync(it, BodyHandlers.discarding()).join());
  }

  /** Sends a request as curl would, and returns its status. */
  private int post(String path) {
    return sendAndKeep(
            HttpRequest.newBuilder(URI.create(server.url() + path))
                .POST(BodyPublishers.noBody())
                .build())
        .statusCode();
  }

  private HttpResponse<byte[]> sendAndKeep(HttpRequest request) {
    copies.add(request);
    return http.sendAsync(request, BodyHandlers.ofByteArray()).join();
  }
}
