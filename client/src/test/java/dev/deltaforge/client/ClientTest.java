package dev.deltaforge.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Against scripted servers. The real server's tests drive this client too. */
class ClientTest {
  private static final String ACCEPTED = "{\"input_version\": 7, \"duplicate\": true}";

  private final List<HttpServer> started = new ArrayList<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    started.forEach(server -> server.stop(0));
  }

  @Test
  void batchKeepsItsIdWhenAnAnswerIsLost() throws IOException {
    Client client = client(serve(HttpExchange::close), serve(call -> reply(call, 200, ACCEPTED)));

    Submitted accepted = client.submit(NewBatch.of("crawl"), "{}".getBytes(UTF_8));

    assertThat(accepted).isEqualTo(new Submitted(7, true, 0));
    assertThat(requests).hasSize(2).containsOnly(requests.get(0));
  }

  @Test
  void theFirstFourUploadsStayOnTheClientsMachine() throws IOException {
    URI remote = serve(call -> reply(call, 200, "{}"));
    String local = "http://localhost:" + remote.getPort();
    String listing =
        "{\"store\":\"s\",\"urls\":[\"%s\",\"%s\"]}"
            .formatted(local, local.replace("localhost", "127.0.0.1"));
    Function<URI, Endpoint> at = url -> new Endpoint(HttpClient.newHttpClient(), url, null);
    List<Endpoint> servers = List.of(at.apply(serve(call -> reply(call, 200, listing))));
    IngestProcesses processes;
    Optional<IngestProcesses.Taker> first;
    do {
      // On a busy machine the first probe may come too late.
      processes = new IngestProcesses(servers, at, "localhost"::equals);
      first = processes.choose(List.of());
    } while (first.isEmpty());

    assertThat(first.get().endpoint).hasToString(local);
    for (int upload = 2; upload <= 4; upload++) {
      assertThat(processes.choose(List.of())).isEqualTo(first);
    }
    assertThat(List.of(processes.choose(List.of()), processes.choose(List.of())))
        .doesNotHaveDuplicates();
  }

  /** That process goes on answering health checks, as one behind a thin link does. */
  @Test
  @Timeout(120)
  void anUploadThatOneIngestProcessHoldsUpGoesToAnotherWhichThenGetsAll() throws IOException {
    var taken = new AtomicInteger();
    List<String> held = new CopyOnWriteArrayList<>();
    HttpHandler taking =
        call -> {
          call.getRequestBody().readAllBytes();
          reply(call, 200, ACCEPTED);
        };
    URI slow =
        serve(
            call -> {
              if (call.getRequestMethod().equals("PUT") && taken.incrementAndGet() > 10) {
                held.add(call.getRequestURI().toString());
              } else {
                taking.handle(call);
              }
            });
    String listing = "{\"store\":\"s\",\"urls\":[\"%s\",\"%s\"]}".formatted(slow, serve(taking));
    Client client =
        client(
            serve(
                call -> {
                  call.getRequestBody().readAllBytes();
                  reply(call, 200, call.getRequestMethod().equals("PUT") ? ACCEPTED : listing);
                }));
    byte[] lines = new byte[100_000];

    while (held.isEmpty()) {
      client.submit(NewBatch.of("crawl"), lines);
    }
    for (int upload = 0; upload < 20; upload++) {
      client.submit(NewBatch.of("crawl"), lines);
    }

    assertThat(held).hasSize(1);
    assertThat(requests).filteredOn(held.get(0)::equals).hasSize(2);
  }

  @Test
  void aFileOfATableWithALogIsSentOnlyIfAsked(@TempDir Path table) throws IOException {
    Client client = client(serve(call -> reply(call, 200, ACCEPTED)));
    Files.createDirectory(table.resolve("_delta_log"));
    Path file = Files.writeString(table.resolve("a.jsonl"), "");

    assertThatThrownBy(() -> client.submit(NewBatch.of("crawl"), List.of(file)))
        .hasMessageContaining("_delta_log");
    assertThat(requests).isEmpty();

    client.submit(Submission.fresh().ignoringTableLog(), List.of(file.toString()));
    assertThat(requests).hasSize(1);
  }

  @Test
  void aFileThatChangesDuringItsUploadNeverArrivesWhole(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("a.csv"), "id,n\na,12");
    URI failing =
        serve(
            call -> {
              Files.setLastModifiedTime(
                  Files.writeString(file, "id,n\nb,34"), FileTime.fromMillis(0));
              call.close();
            });
    Client client = client(failing, serve(call -> reply(call, 200, ACCEPTED)));

    assertThatThrownBy(() -> client.submit(NewBatch.of("crawl"), List.of(file)))
        .hasMessageContaining("a.csv changed while it was read");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileIsNotSentUntilItsWriterClosesIt(@TempDir Path folder) throws IOException {
    Client client = client(serve(call -> reply(call, 200, ACCEPTED)));
    Path file = folder.resolve("a.csv");
    try (var writer = Files.newBufferedWriter(file)) {
      writer.append("id,n\na,12").flush();
      assertThatThrownBy(() -> client.submit(NewBatch.of("crawl"), List.of(file)))
          .hasMessageContaining("a.csv is still open");
      assertThatThrownBy(() -> client.stage("crawl", file)).hasMessageContaining("still open");
    }
    client.submit(NewBatch.of("crawl"), List.of(file));
    assertThat(requests).hasSize(1);
  }

  @Test
  void otherJsonIsNoAcknowledgement(@TempDir Path folder) throws IOException {
    Client client = client(serve(call -> reply(call, 200, "{\"status\": \"down\"}")));
    Path file = Files.writeString(folder.resolve("a.jsonl"), "");
    List<Runnable> requests =
        List.of(
            () -> client.submit(NewBatch.of("crawl"), new byte[0]),
            () -> client.stage("crawl", file),
            () -> client.run("auto"),
            client::cancel);

    for (Runnable request : requests) {
      assertThatThrownBy(request::run).hasMessageContaining("not a DeltaForge server's");
    }
  }

  @ParameterizedTest
  @CsvSource({"'{\"message\": \"down\"}'", "''", "<html>"})
  void norIsItTheAnswerToAnythingElse(String answer, @TempDir Path folder) throws IOException {
    Client client = client(serve(call -> reply(call, 200, answer)));
    Path file = Files.writeString(folder.resolve("kept"), "kept");
    List<ThrowingCallable> requests =
        List.of(
            () -> client.changes("pages", 1, "id", 2),
            () -> client.downloadSplit("pages", 1, "parquet", 0, 1, file),
            () -> client.pin(1, Duration.ofMinutes(1)),
            () -> client.rows(Query.of("pages")),
            () -> client.history(1),
            () -> client.version(1),
            () -> client.keptInputs(1),
            () -> client.batches(1, 1),
            client::status,
            client::inputs,
            client::activity,
            client::deployments,
            client::cancelDeployment);

    for (ThrowingCallable request : requests) {
      assertThatThrownBy(request).hasMessageContaining("not a DeltaForge server's");
    }
    assertThat(file).hasContent("kept");
  }

  @Test
  void aCleanUpAndACancellationSayWhatTheyHaveSeen() throws IOException {
    List<String> seen = new CopyOnWriteArrayList<>();
    String answer =
        """
        {"versions": [{"version": 7}], "deployments": [{"number": 3}], "cancelled": true, "oldest_kept": 7}""";
    Client client =
        client(
            serve(
                call -> {
                  seen.addAll(call.getRequestHeaders().getOrDefault("DeltaForge-Up-To", List.of()));
                  reply(call, 200, answer);
                }));

    client.clean(1, Optional.empty());
    client.cancelDeployment();

    assertThat(seen).containsExactly("7", "3");
  }

  @Test
  void filesThatADeploymentHasOvertakenAreStagedAgain(@TempDir Path folder) throws IOException {
    String overtaken = "{\"code\": \"bad_usage\", \"detail\": \"Send its files again.\"}";
    var statuses = List.of(400, 200).iterator();
    HttpHandler server =
        call -> {
          if (call.getRequestMethod().equals("PUT")) {
            // A gateway will not pass both files in one request.
            reply(call, 413, "<html>");
          } else if (call.getRequestURI().getPath().endsWith("/files")) {
            reply(call, 200, "{\"receipt\": \"r\"}");
          } else {
            reply(call, statuses.next(), statuses.hasNext() ? overtaken : ACCEPTED);
          }
        };
    Path file = Files.writeString(folder.resolve("a.jsonl"), "{}");

    Submitted accepted = client(serve(server)).submit(NewBatch.of("crawl"), List.of(file, file));

    assertThat(accepted.inputVersion()).isEqualTo(7);
    assertThat(requests).hasSize(1 + 2 * 3);
  }

  @Test
  void overloadIsRetriedAndBadInputIsNot() throws IOException {
    String overloaded = "{\"code\": \"overloaded\", \"detail\": \"Busy.\"}";
    String bad = "{\"code\": \"bad_input\", \"detail\": \"Line 3.\"}";
    Client client = client(serve(call -> reply(call, 429, requests.size() < 3 ? overloaded : bad)));

    assertThatThrownBy(() -> client.submit(NewBatch.of("crawl"), new byte[0]))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_INPUT))
        .hasMessage("Line 3.");
    assertThat(requests).hasSize(3);
  }

  @Test
  void uploadOffersToFailOverOnlyWhileServersAreUntried() throws IOException {
    List<String> offers = new CopyOnWriteArrayList<>();
    HttpHandler busy =
        call -> {
          offers.add(call.getRequestHeaders().getFirst("DeltaForge-Failover"));
          boolean refuses = offers.size() < 4;
          reply(call, refuses ? 429 : 200, refuses ? "{\"code\": \"overloaded\"}" : ACCEPTED);
        };

    client(serve(busy), serve(busy), serve(busy)).submit(NewBatch.of("crawl"), new byte[0]);
    client(serve(busy)).submit(NewBatch.of("crawl"), new byte[0]);

    assertThat(offers).containsExactly("true", "true", "false", "false", "false");
  }

  @Test
  void readerLeavesAFrozenServer() throws IOException {
    try (var frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      URI url = URI.create("http://127.0.0.1:" + frozen.getLocalPort());
      Client client = client(url, serve(call -> reply(call, 200, "{\"version\": 4}")));

      assertThat(client.status().version()).isEqualTo(4);
    }
  }

  @Test
  void slowAnswerOfALiveServerIsAwaited() throws IOException {
    var waiting = new AtomicReference<HttpExchange>();
    var probes = new AtomicInteger();
    URI slow =
        serve(
            call -> {
              if (waiting.compareAndSet(null, call)) {
                return;
              }
              reply(call, 200, "{}");
              if (probes.incrementAndGet() == 6) {
                reply(waiting.get(), 200, "{\"version\": 1}");
              }
            });

    Client client = client(slow, serve(call -> reply(call, 200, "{\"version\": 2}")));

    assertThat(client.status().version()).isEqualTo(1);
  }

  /** The process is younger than the request; or it is older, and took over the address. */
  @ParameterizedTest
  @CsvSource({"0, 0", "2, 999999"})
  @Timeout(60)
  void requestIsRepeatedOnceAnotherProcessAnswers(int probesOfTheFirst, int ageMillis)
      throws IOException {
    var probes = new AtomicInteger();
    var asked = new AtomicInteger();
    URI rebooted =
        serve(
            call -> {
              if (call.getRequestURI().getPath().equals("/healthz")) {
                boolean isFirst = probes.incrementAndGet() <= probesOfTheFirst;
                call.getResponseHeaders()
                    .add("DeltaForge-Process", (isFirst ? "a" : "b") + "; age_ms=" + ageMillis);
                reply(call, 200, "{}");
              } else if (asked.incrementAndGet() > 1) {
                reply(call, 200, "{\"version\": 4}");
              }
            });

    assertThat(client(rebooted).status().version()).isEqualTo(4);
  }

  /** A process that has said that it holds the request is believed, whatever others say. */
  @ParameterizedTest
  @CsvSource({"'a true,a false', 2", "a false, 2", "'a true,b false', 1"})
  @Timeout(60)
  void requestIsRepeatedOnceTheServerNoLongerHoldsIt(String answers, int tries) throws IOException {
    String[] script = answers.split(",", -1);
    var questions = new AtomicInteger();
    var waiting = new AtomicReference<HttpExchange>();
    URI url =
        serve(
            call -> {
              if (!call.getRequestURI().getPath().equals("/healthz")) {
                if (!waiting.compareAndSet(null, call)) {
                  reply(call, 200, "{}");
                }
                return;
              }
              String id = call.getRequestHeaders().getFirst("DeltaForge-Request");
              HttpExchange first = waiting.get();
              if (first != null
                  && id != null
                  && id.equals(first.getRequestHeaders().getFirst("DeltaForge-Request"))) {
                String[] answer =
                    script[Math.min(questions.getAndIncrement(), script.length - 1)].split(" ", -1);
                call.getResponseHeaders().add("DeltaForge-Process", answer[0]);
                call.getResponseHeaders().add("DeltaForge-Holds", answer[1]);
                if (tries == 1 && questions.get() == 7) {
                  reply(first, 200, "{}");
                }
              }
              reply(call, 200, "{}");
            });
    var server = new Endpoint(HttpClient.newHttpClient(), url, null, Duration.ZERO);

    new Failover(List.of(server), Duration.ofMinutes(1), Optional.empty())
        .ask(new Request("POST", "/v1/runs"), Map.class);

    assertThat(requests).hasSize(tries);
  }

  @Test
  void serverThatDoesNotListenYetGetsTheWholeRetryTimeout() throws Exception {
    Duration timeout = Duration.ofSeconds(9);
    Client client = new Client(List.of(URI.create("http://127.0.0.1:1")), null, timeout);
    long start = System.nanoTime();

    assertThatThrownBy(client::status).hasMessageContaining("cannot connect");

    // A slow machine can only make this longer.
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThanOrEqualTo(timeout);
  }

  @Test
  void soDoesOneWhoseForwarderClosesEachHandshake() throws Exception {
    try (ServerSocket forwarder = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Thread closing =
          new Thread(
              () -> {
                while (!forwarder.isClosed()) {
                  try (Socket connection = forwarder.accept()) {
                    var unused = connection.getInputStream().read(new byte[1 << 16]);
                  } catch (IOException e) {
                    // The loop's condition tells whether the test is over.
                  }
                }
              });
      closing.start();
      Duration timeout = Duration.ofSeconds(12);
      URI url = URI.create("https://127.0.0.1:" + forwarder.getLocalPort());
      long start = System.nanoTime();

      assertThatThrownBy(new Client(List.of(url), null, timeout)::status)
          .hasMessageContaining("No server could answer");

      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThanOrEqualTo(timeout);
    }
  }

  @Test
  void timeOfWorkBetweenTwoOutagesIsNotTimeOfRetrying() throws IOException {
    var waiting = new AtomicReference<HttpExchange>();
    var probes = new AtomicInteger();
    URI restarting =
        serve(
            call -> {
              if (call.getRequestURI().getPath().equals("/healthz")) {
                reply(call, 200, "{}");
                // Probes are half a second apart, so this outlasts the retry timeout.
                if (waiting.get() != null && probes.incrementAndGet() == 12) {
                  reply(waiting.get(), 503, "{\"code\": \"unavailable\"}");
                }
              } else if (requests.size() == 1) {
                reply(call, 503, "{\"code\": \"unavailable\"}");
              } else if (!waiting.compareAndSet(null, call)) {
                reply(call, 200, "{\"version\": 4}");
              }
            });
    List<URI> urls = List.of(restarting, URI.create("http://127.0.0.1:1"));

    assertThat(new Client(urls, null, Duration.ofSeconds(4)).status().version()).isEqualTo(4);
  }

  @Test
  void changesThatBreakOffAreFetchedAgainWhole() throws IOException {
    URI breaking =
        serve(
            call -> {
              beginStream(call);
              call.getResponseBody().write("a long first line\n".getBytes(UTF_8));
              call.getResponseBody().flush();
              throw new IOException("the disk failed");
            });
    Client client =
        client(
            breaking,
            serve(
                call -> {
                  call.getResponseHeaders().add("Content-Type", "application/x-ndjson");
                  call.getResponseHeaders().add(Headers.VERSION_ID, "id");
                  reply(call, 200, "whole\n");
                }));

    try (InputStream changes = client.changes("pages", 1, "id", 2)) {
      assertThat(changes).hasContent("whole\n");
    }
    assertThat(requests).hasSize(2);
  }

  @Test
  void downloadsThatTheDiskDamagedAreDiscarded(@TempDir Path folder) throws IOException {
    Client client =
        client(
            serve(
                call -> {
                  beginStream(call);
                  call.getResponseBody().write("1\n".getBytes(UTF_8));
                  call.getResponseBody().flush();
                  Path spool = folder.toFile().listFiles()[0].toPath();
                  while (Files.size(spool) < 2) {
                    Thread.onSpinWait();
                  }
                  Files.writeString(spool, "2\n", StandardOpenOption.WRITE);
                  call.close();
                }));
    String temporary = System.setProperty("java.io.tmpdir", folder.toString());
    try {
      assertThatThrownBy(() -> client.changes("pages", 1, "id", 2)).hasMessageContaining("damaged");
      assertThatThrownBy(
              () ->
                  client.downloadSplit(
                      "pages", 1, "jsonl", 0, 1, Files.createFile(folder.resolve("split"))))
          .hasMessageContaining("damaged");
    } finally {
      System.setProperty("java.io.tmpdir", temporary);
    }
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aGatewayThatHasLostItsServerDoesNotRefuseABatchThatMayBeIn() throws IOException {
    var statuses = List.of(404, 408, 502, 404, 200).iterator();
    String accepted = "{\"input_version\": 1, \"duplicate\": true}";
    Client client = client(serve(call -> reply(call, statuses.next(), accepted)));
    var batch = new NewBatch("pages", "a", Submission.Kind.CHANGES);

    assertThatThrownBy(() -> client.accept(batch, List.of())).hasMessageContaining("404");
    assertThat(client.accept(batch, List.of()).duplicate()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "302|moved|true",
        "403|<html>|true",
        "404|{\"code\": \"NOT_FOUND\"}|true",
        "404|{\"code\": 5, \"message\": \"Not Found\"}|true",
        "499|closed|true",
        "200|<html>|false"
      })
  void onlyAServersOwnAnswerIsARefusal(int status, String body, boolean isRetried)
      throws IOException {
    var statuses = List.of(status, 502, status, 200).iterator();
    URI gateway = serve(call -> reply(call, statuses.next(), statuses.hasNext() ? body : ACCEPTED));
    var batch = new NewBatch("pages", "a", Submission.Kind.CHANGES);

    assertUnknown(() -> new Client(List.of(gateway), null, Duration.ZERO).accept(batch, List.of()));
    if (isRetried) {
      assertThat(client(gateway).accept(batch, List.of()).duplicate()).isTrue();
    } else {
      assertUnknown(() -> client(gateway).accept(batch, List.of()));
    }
  }

  @Test
  void aTokenThatIsWithdrawnAfterALostAnswerDoesNotRefuseTheBatch() throws IOException {
    var statuses = List.of(401, 502, 401).iterator();
    String problem = "{\"code\": \"bad_usage\", \"detail\": \"No token.\"}";
    Client client =
        client(
            serve(
                call -> {
                  int status = statuses.next();
                  reply(call, status, status == 401 ? problem : "<html>");
                }));
    var batch = new NewBatch("pages", "a", Submission.Kind.CHANGES);

    assertThatThrownBy(() -> client.accept(batch, List.of())).hasMessage("No token.");
    assertUnknown(() -> client.accept(batch, List.of()));
  }

  @Test
  void aTokenMayEndInANewlineAsTheFileOfASecretDoes() throws IOException {
    String problem = "{\"code\": \"bad_usage\", \"detail\": \"%s\"}";
    var url =
        serve(
            call ->
                reply(
                    call,
                    400,
                    problem.formatted(call.getRequestHeaders().getFirst("Authorization"))));
    var client = new Client(List.of(url), "secret\n", Duration.ZERO);
    var batch = new NewBatch("pages", "a", Submission.Kind.CHANGES);

    assertThatThrownBy(() -> client.accept(batch, List.of())).hasMessage("Bearer secret");
  }

  @Test
  void aTokenThatNoHeaderCanHoldIsRefusedAndNotQuoted() {
    List<URI> urls = List.of(URI.create("http://127.0.0.1:1"));

    for (String token : List.of("secret\nsecond", "\uFEFFsecret", "secret\u200B")) {
      assertThatThrownBy(() -> new Client(urls, token, Duration.ZERO))
          .isInstanceOf(DeltaForgeException.class)
          .hasMessageNotContaining("secret");
    }
  }

  private static void assertUnknown(Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE))
        .hasMessageContainingAll("/batches/a", "may have taken effect");
  }

  @Test
  void aKeyWithAnUnpairedSurrogateIsNotSentAsAnother() throws IOException {
    Client client = client(serve(call -> reply(call, 404, "{}")));

    assertThatThrownBy(() -> client.rows(Query.of("pages", "a\uD83D")))
        .hasMessageContaining("unpaired surrogate");
    assertThat(requests).isEmpty();
  }

  @Test
  void streamThatAlwaysBreaksOffIsGivenUpAfterFewTries() throws IOException {
    URI breaking =
        serve(
            call -> {
              beginStream(call);
              call.getResponseBody().flush();
              throw new IOException("the disk failed");
            });
    Client client = new Client(List.of(breaking), null, Duration.ofSeconds(1));

    assertThatThrownBy(() -> client.changes("pages", 1, "id", 2)).hasMessageContaining("No server");
    // The pauses double from 50 ms, so five of them outlast the retry timeout.
    assertThat(requests).hasSizeBetween(2, 6);
  }

  @Test
  void refusedDownloadLeavesAnEarlierFileAlone(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("pages.jsonl"), "yesterday");
    Client client =
        client(serve(call -> reply(call, 404, "{\"code\": \"not_found\", \"detail\": \"No.\"}")));

    assertThatThrownBy(() -> client.downloadSplit("pages", 1, "jsonl", 0, 1, file))
        .hasMessage("No.");

    assertThat(file).hasContent("yesterday");
  }

  @Test
  void givingUpNamesEachServersProblem() throws IOException {
    URI url = serve(call -> reply(call, 502, "<html>"));

    assertThatThrownBy(new Client(List.of(url), null, Duration.ZERO)::status)
        .hasMessageContainingAll("GET /v1/status", url.toString(), "502");
  }

  private static Client client(URI... urls) {
    return new Client(List.of(urls), null, Duration.ofMinutes(1));
  }

  private URI serve(HttpHandler handler) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          if (call.getRequestURI().getPath().startsWith("/v1/")) {
            requests.add(call.getRequestURI().toString());
          }
          handler.handle(call);
        });
    server.start();
    started.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static void beginStream(HttpExchange call) throws IOException {
    call.getResponseHeaders().add("Content-Type", "application/x-ndjson");
    call.getResponseHeaders().add(Headers.VERSION_ID, "id");
    call.sendResponseHeaders(200, 0);
  }

  private static void reply(HttpExchange call, int status, String body) throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    call.sendResponseHeaders(status, bytes.length);
    call.getResponseBody().write(bytes);
    call.close();
  }
}
