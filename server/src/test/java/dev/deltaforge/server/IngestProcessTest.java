package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.BATCH;
import static dev.deltaforge.server.Rig.document;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.server.ingest.IngestServer;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.LocalStorage;
import java.io.File;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class IngestProcessTest extends ServerCase {
  private static final String LONG_WORD = "x".repeat(100_000);

  /** The calls that the ingest processes have made to the storage, each with its first argument. */
  private final Queue<String> calls = new ConcurrentLinkedQueue<>();

  private volatile Runnable onCreate = () -> {};

  @Test
  void itWritesTheFileAndTheServerCommits() {
    Server server = rig.start();
    Client direct = Client.connect(startIngest(server).url());

    assertThat(direct.submit(BATCH, document("1", "a b")).inputVersion()).isEqualTo(1);

    assertThat(calls)
        .anyMatch(call -> call.matches("create uploads/.*pack"))
        .noneMatch(call -> call.contains("logs/batches") || call.contains("logs/deployment"));
    assertThat(direct.submit(BATCH, document("1", "a b")).duplicate()).isTrue();
    assertRefused(ErrorCode.ID_REUSED, () -> direct.submit(BATCH, document("1", "c")));
    assertThat(published(server)).isEqualTo(Map.of("a", 1L, "b", 1L));
  }

  @Test
  void aClientSendsLargeUploadsThereAndFallsBackOnTheServers() {
    Server server = rig.start();
    IngestServer process = startIngest(server);
    Client client = Rig.client(server);
    assertThat(client.ingestUrls()).containsExactly(process.url());

    Rig.submit(client, "1", LONG_WORD);
    assertThat(calls).anyMatch(call -> call.startsWith("create uploads"));
    process.close();
    Rig.submit(client, "2", LONG_WORD);

    assertThat(client.ingestUrls()).isEmpty();
    assertThat(published(server)).isEqualTo(Map.of(LONG_WORD, 2L));
  }

  @Test
  void anOwnerAnswersDatagramsAndReadsNoVersion() throws Exception {
    Server server = rig.start();
    Rig.submit(Rig.client(server), "1", LONG_WORD);
    published(server);
    URI process = URI.create(startIngest(server).url());
    Client direct = Client.connect(process.toString());
    Rig.submit(direct, "2", "a");
    published(server);
    try (var stranger = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      var address = new InetSocketAddress(process.getHost(), process.getPort());
      stranger.send(new DatagramPacket(new byte[100], 100, address));
    }
    calls.clear();

    // An answer that comes late gives no marker, so the page is sent until it has one.
    try (Store store = Store.open(new LocalStorage(folder.resolve("store")))) {
      await(
          () -> {
            long number =
                direct.submit(NewBatch.of(BATCH.input()), document("1", LONG_WORD)).inputVersion();
            return store.batches(number - 1, number).get(0).parts().get(0).wholeLines() == 0;
          });
    }

    assertThat(calls).noneMatch(call -> call.contains("logs/versions"));
    assertThat(published(server)).isEqualTo(Map.of(LONG_WORD, 1L, "a", 1L));
  }

  @Test
  void filesThatWereStagedThereMakeOneBatch() throws IOException {
    Server server = rig.start();
    Client direct = Client.connect(startIngest(server).url());
    Path first = Files.write(folder.resolve("a.jsonl"), document("1", "old"));
    Path second = Files.write(folder.resolve("b.jsonl"), document("1", "new"));

    assertThat(direct.submit(BATCH, List.of(first, second)).inputVersion()).isEqualTo(1);

    assertThat(published(server)).isEqualTo(Map.of("new", 1L));
  }

  @Test
  void aRefusalThereIsFinalAtTheServersAndLeavesNoFile() {
    Server server = rig.start();
    Client client = Rig.client(server);
    Client direct = Client.connect(startIngest(server).url());
    List.of("1", "2", "3").forEach(id -> Rig.submit(client, id, "old"));
    NewBatch snapshot = BATCH.withId("all").withKind(Kind.SNAPSHOT);

    assertRefused(ErrorCode.BAD_INPUT, () -> direct.submit(BATCH, new byte[] {'{'}))
        .hasMessageContaining("line 1");
    assertRefused(ErrorCode.BAD_USAGE, () -> direct.submit(snapshot, document("1", "old")));
    assertThat(folder.resolve("store/uploads").toFile().list()).hasSize(3);
    client.submit(BATCH.withKind(Kind.CONFIRMED_SNAPSHOT), document("1", "new"));

    assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(snapshot, document("1", "old")))
        .hasMessageContaining("a refusal is final");
  }

  @Test
  void anotherServerCommitsIfTheLeaderGoesDuringAnUpload() throws Exception {
    var election = rig.election();
    Server leader = rig.start(election);
    await(election::leads);
    Server other = rig.start(rig.election());
    Client direct = Client.connect(startIngest(leader, other).url());
    await(() -> !Rig.client(other).ingestUrls().isEmpty());
    onCreate = leader::close;

    assertThat(direct.submit(BATCH, document("1", "a")).duplicate()).isFalse();

    assertThat(calls).filteredOn(call -> call.startsWith("create ")).hasSize(1);
    assertThat(published(other)).isEqualTo(Map.of("a", 1L));
  }

  @Test
  void itFindsALeaderThatItWasNotStartedWith() throws Exception {
    var election = rig.election();
    Server added = rig.start(election);
    await(election::leads);
    var following = rig.election();
    Server follower = rig.start(following);
    // A process that starts while no leader is known ends, to be started again.
    await(following::isNextInLine);
    IngestServer process = startIngest(follower);

    await(() -> Rig.client(added).ingestUrls().contains(process.url()));

    Client.connect(process.url()).submit(BATCH, document("1", "a"));
    assertThat(published(added)).isEqualTo(Map.of("a", 1L));
  }

  @Test
  void aProcessOnACopyOfTheStoreGetsNothingAccepted() throws IOException {
    Server server = rig.start();
    IngestServer astray = rig.startIngest(cloneOfTheVolume(), (method, arguments) -> {}, server);
    var direct = new Client(List.of(URI.create(astray.url())), null, Duration.ZERO);

    assertRefused(ErrorCode.UNAVAILABLE, () -> direct.submit(BATCH, document("1", "a")))
        .hasMessageContaining("lacks its file");
    Rig.submit(Rig.client(server), "2", LONG_WORD);

    assertThat(published(server)).isEqualTo(Map.of(LONG_WORD, 1L));
  }

  @Test
  void whatAProcessOnACopyHasParsedIsParsedAgain() throws IOException {
    Server server = rig.start();
    Path copy = cloneOfTheVolume();
    rig.startIngest(
        copy,
        (method, arguments) -> {
          // As in a bucket, a file needs no folder.
          if (method.equals("create")) {
            copy.resolve((String) arguments[0]).getParent().toFile().mkdirs();
          }
        },
        server);
    Path file = Files.write(folder.resolve("store/inbox/a.jsonl"), document("1", "a"));

    Rig.client(server).takeOver(BATCH, List.of(file.toString()));

    assertThat(copy.resolve("uploads")).isNotEmptyDirectory();
    assertThat(published(server)).isEqualTo(Map.of("a", 1L));
  }

  @Test
  void aProcessThatOutlivesTheRollbackOfItsDiskLosesNoBody() throws IOException {
    Server before = rig.start();
    Path snapshot = cloneOfTheVolume();
    // Unlike a copy, a disk that is rolled back shows no sign of it, and uses its numbers again.
    URI process = URI.create(startIngest(before).url());
    Rig.submit(Rig.client(before), "1", LONG_WORD);
    published(before);
    Client.connect(process.toString()).submit(BATCH.withId("same"), document("1", LONG_WORD));
    rig.port = URI.create(before.url()).getPort();
    before.close();
    Files.move(folder.resolve("store"), folder.resolve("lost"));
    Files.move(snapshot, folder.resolve("store"));
    Server after = rig.start();
    Rig.submit(Rig.client(after), "1", "other");
    published(after);

    new Client(List.of(process, URI.create(after.url())), null, Duration.ofMinutes(1))
        .submit(BATCH, document("1", LONG_WORD));

    assertThat(published(after)).isEqualTo(Map.of(LONG_WORD, 1L));
    var direct = new Client(List.of(process), null, Duration.ZERO);
    assertRefused(ErrorCode.UNAVAILABLE, () -> Rig.submit(direct, "2", "a"))
        .hasMessageContaining("open the store again");
  }

  @Test
  void itNeedsTheServersTokensAndAsksForThem() throws IOException {
    rig.environment = Map.of("DELTAFORGE_WRITE_TOKEN", "right");
    Server server = rig.start();
    IngestServer process = startIngest(server);
    rig.environment = Map.of("DELTAFORGE_WRITE_TOKEN", "wrong");
    startIngest(server);
    var anonymous = new Client(List.of(URI.create(process.url())), null, Duration.ZERO);

    assertThat(new Client(List.of(URI.create(server.url())), "right", Duration.ZERO).ingestUrls())
        .containsExactly(process.url());
    assertThatThrownBy(() -> Rig.submit(anonymous, "1", "a")).hasMessageContaining("token");
    assertThat(
            Rig.raw(
                    server,
                    "POST /peer/begin-upload",
                    "Authorization: Bearer right",
                    "Content-Length: 0")
                .status())
        .isEqualTo(403);
  }

  @Test
  void itSpeaksTlsAndReachesServersWhoseCertificateNobodyTrusts() throws Exception {
    HttpClient http = HttpClient.newBuilder().sslContext(useTls()).build();
    URI batch = URI.create(startIngest(rig.start()).url() + "/v1/inputs/documents/batches/a");
    var put =
        HttpRequest.newBuilder(batch)
            .PUT(HttpRequest.BodyPublishers.ofByteArray(document("1", "a")));

    assertThat(http.send(put.build(), HttpResponse.BodyHandlers.ofString()).body())
        .contains("\"input_version\":1");
    assertThat(
            http.send(
                    put.header("DeltaForge-Store", "another").build(),
                    HttpResponse.BodyHandlers.ofString())
                .statusCode())
        .isEqualTo(503);
  }

  @Test
  void theyParseFilesOfTheInboxThoughOneFails() throws IOException {
    Server server = rig.start();
    startIngest(server);
    startIngest(server);
    Path files = Files.createDirectory(folder.resolve("store/inbox/crawl"));
    String padding = ",\"more\":\"" + "y".repeat(3 << 20) + "\"}";
    for (String word : List.of("a", "b", "c", "d")) {
      Files.writeString(
          files.resolve(word + ".jsonl"),
          new String(document("1", word), UTF_8).replace("}", padding));
    }
    Path bad = Files.writeString(files.resolve("b2.jsonl"), "{");
    Client client = Rig.client(server);
    assertRefused(ErrorCode.BAD_INPUT, () -> client.takeOver(BATCH, List.of(files.toString())))
        .hasMessageContaining("b2.jsonl");
    Files.delete(bad);
    calls.clear();
    var hasFailed = new AtomicBoolean();
    onCreate =
        () -> {
          if (!hasFailed.getAndSet(true)) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The disk is away.");
          }
        };

    client.takeOver(BATCH, List.of(files.toString()));

    assertThat(calls).filteredOn(call -> call.startsWith("create uploads")).hasSize(5);
    assertThat(published(server)).isEqualTo(Map.of("d", 1L));
  }

  private Path copyOfTheStore() {
    var copier =
        new FolderCopier(
            new LocalStorage(folder.resolve("store")),
            new LocalStorage(folder.resolve("copy")),
            path -> false,
            Optional.empty(),
            true);
    copier.target().prepare("");
    for (File each : folder.resolve("store").toFile().listFiles(File::isDirectory)) {
      copier.update(each.getName(), each.getName());
    }
    return folder.resolve("copy");
  }

  private IngestServer startIngest(Server... servers) {
    return rig.startIngest(
        folder.resolve("store"),
        (method, arguments) -> {
          calls.add(method + " " + (arguments == null ? "" : arguments[0]));
          if (method.equals("create")) {
            onCreate.run();
          }
        },
        servers);
  }

  private static Map<String, Long> published(Server server) {
    Client client = Rig.client(server);
    client.run("auto");
    return words(client);
  }

  /** Unlike a copy, a cloned or rolled-back disk shows no sign of it, and keeps the identity. */
  private Path cloneOfTheVolume() throws IOException {
    Path clone = copyOfTheStore();
    for (File mark :
        clone.resolve("logs").toFile().listFiles((any, name) -> name.startsWith("original-"))) {
      Files.delete(mark.toPath());
    }
    return clone;
  }
}
