package dev.deltaforge.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.client.Client;
import dev.deltaforge.client.Page;
import dev.deltaforge.client.Query;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that a server answers from memory keep every promise that the others do. */
class CachedReadsTest extends ServerCase {
  private static final String READ = "GET /v1/tables/words/rows?key=b";
  private static final Query B = Query.of("words", "b");

  private Server server;
  private Client client;

  @BeforeEach
  void publishFirstVersion() {
    server = rig.start();
    client = Rig.client(server);
    publish("a b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&version=1", "&at_least=0"})
  void theyAreCheckedAndCountedLikeTheFirst(String query) throws IOException {
    rig.environment = Map.of("DELTAFORGE_READ_TOKEN", "reader-token-0123456789");
    String token = "Authorization: Bearer reader-token-0123456789";
    Server guarded = rig.start();

    Rig.Raw first = Rig.raw(guarded, READ + query, token);
    for (int i = 0; i < 4; i++) {
      Rig.Raw again = Rig.raw(guarded, READ + query, token);
      assertThat(again.body()).isEqualTo(first.body()).contains("\"count\":1");
      assertThat(headersOf(again)).containsExactlyInAnyOrderElementsOf(headersOf(first));
    }

    assertThat(Rig.raw(guarded, READ + query).status()).isEqualTo(401);
    assertThat(Rig.raw(guarded, READ + query + "&versoin=1", token).status()).isEqualTo(400);
    assertThat(Rig.raw(guarded, "GET /metrics", token).body())
        .containsPattern("requests_seconds_count.*rows\",status=\"200\"} 5\\b");
  }

  @Test
  void theLatestIsNeverAnOlderOneThatIsStillInMemory() {
    Client elsewhere = Rig.client(rig.start());
    for (int count = 2; count < 6; count++) {
      warm(elsewhere);
      publish("b ".repeat(count));
      assertThat(elsewhere.rows(B).rows().get(0).get("count").asInt()).isEqualTo(count);
    }
  }

  @Test
  void storageThatHangsFailsTheLatestAndHoldsUpNoOtherRequest() throws IOException {
    warm(client);
    var back = new CompletableFuture<Void>();
    rig.onStorage = method -> back.join();
    try {
      assertThat(Rig.raw(server, READ).status()).isEqualTo(503);
      assertThat(Rig.raw(server, READ + "&version=1").status()).isEqualTo(200);
      assertThat(Rig.raw(server, "GET /healthz").status()).isEqualTo(200);
    } finally {
      back.complete(null);
    }
  }

  @Test
  void atLeastMovesOnByItselfAndAtOnceForAReaderWhoKnowsBetter() throws Exception {
    Client elsewhere = Rig.client(rig.start());
    assertThat(elsewhere.rowsAtLeast(0, B).version()).isEqualTo(1);

    publish("b b");
    Page second = elsewhere.rowsAtLeast(2, B);
    assertThat(second.version()).isEqualTo(2);
    assertThat(second.rows().get(0).get("count").asInt()).isEqualTo(2);

    publish("b b b");
    await(() -> elsewhere.rowsAtLeast(0, B).version() == 3);
    assertRefused(ErrorCode.NOT_FOUND, () -> elsewhere.rowsAtLeast(4, B));
    assertRefused(ErrorCode.BAD_USAGE, () -> elsewhere.rowsAtLeast(1, B.at(1)));
  }

  @Test
  void atLeastEndsAtAServerThatHasLostItsStorage() throws Exception {
    warm(client);
    client.rowsAtLeast(0, B);
    rig.onStorage =
        method -> {
          throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The storage is away.");
        };

    await(() -> Rig.raw(server, READ + "&at_least=1").status() != 200);
    assertThat(Rig.raw(server, READ + "&at_least=1").status()).isEqualTo(503);
  }

  @Test
  void followersAreAnsweredWhileEveryDownloadStandsStill() throws Exception {
    String padding = "x".repeat(2000);
    Rig.submit(
        client, "2", IntStream.range(0, 6000).mapToObj(i -> i + padding).collect(joining(" ")));
    client.run("auto");
    String id = client.status().versionId();
    publish("a b b");

    List<Socket> stalled = new ArrayList<>();
    URI url = URI.create(server.url());
    try {
      for (int i = 0; i < 300; i++) {
        var socket = new Socket();
        stalled.add(socket);
        socket.setReceiveBufferSize(1024);
        socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
        String request = "GET /v1/tables/words/changes?from=0&to=3 HTTP/1.1\r\nHost: localhost";
        socket.getOutputStream().write((request + "\r\n\r\n").getBytes(US_ASCII));
      }
      await(() -> Rig.raw(server, "GET /metrics").body().contains("kind=\"downloads\"} 300"));

      Rig.Raw changes = Rig.raw(server, "GET /v1/tables/words/changes?from=2&to=3&from_id=" + id);
      assertThat(changes.status()).isEqualTo(200);
      assertThat(changes.body()).contains("\"count\":2");
    } finally {
      for (Socket socket : stalled) {
        socket.close();
      }
    }
  }

  private void publish(String text) {
    Rig.submit(client, "1", text);
    client.run("auto");
  }

  /** A block stays in memory from its second read on. */
  private static void warm(Client reader) {
    IntStream.range(0, 3).forEach(i -> reader.rows(B));
  }

  private static List<String> headersOf(Rig.Raw answer) {
    return answer.head().lines().filter(line -> !line.startsWith("Date:")).toList();
  }
}
