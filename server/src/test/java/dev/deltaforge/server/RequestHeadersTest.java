package dev.deltaforge.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a request may make a server hold before its token is seen. */
class RequestHeadersTest extends ServerCase {
  private static final String UPLOAD =
      "PUT /v1/inputs/documents/batches/%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
          + "Transfer-Encoding: chunked\r\n\r\n0\r\nFiller: %s\r\n\r\n";

  @Test
  void headerFieldsAreLimitedInNumberAndSize() throws IOException {
    Server server = rig.start();

    assertThat(statusWith(server, 100, "a:b")).isEqualTo(200);
    assertThat(statusWith(server, 200, "a:b")).isEqualTo(431);
    assertThat(statusWith(server, 1, "Cookie:" + "a=b;".repeat(8_000))).isEqualTo(200);
    assertThat(statusWith(server, 1, "Cookie:" + "a=b;".repeat(8_200))).isEqualTo(431);
    assertThat(Rig.raw(server, "GET /healthz?a=" + "b".repeat(100_000)).status()).isEqualTo(200);
  }

  @Test
  void onlyTheQueryOfAUrlMayBeLong() throws IOException {
    String request =
        "GET /healthz"
            + ";a".repeat(20_000)
            + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";

    assertThat(answerTo(rig.start(), request)).matches("(?s)HTTP/1.1 414.*|reset");
  }

  @Test
  void aQueryHasALimitedNumberOfParameters() throws IOException {
    Server server = rig.start();

    assertThat(Rig.raw(server, "GET /v1/status?" + "after=&".repeat(100_000)).status())
        .isEqualTo(200);
    assertThat(Rig.raw(server, "GET /v1/status?" + "after=&".repeat(100_001)).toString())
        .contains("over 100000 parameters");
  }

  @Test
  void aHeaderCannotChangeTheMethod() throws IOException {
    assertThat(Rig.raw(rig.start(), "GET /v1/runs", "x-http-method-override: POST").status())
        .isEqualTo(405);
  }

  @Test
  void aBadEscapeAfterASemicolonIsRefused() throws IOException {
    assertThat(Rig.raw(rig.start(), "GET /v1/tables/c;w%l/rows").status()).isEqualTo(400);
  }

  @Test
  void aLongFieldIsRefusedBeforeItEnds() throws IOException {
    Server server = rig.start();
    String unfinished = "GET /healthz HTTP/1.1\r\nTransfer-Encoding: " + "1,".repeat(100_000);

    assertThat(answerTo(server, unfinished)).matches("(?s)HTTP/1.1 431.*|reset");
  }

  /** The limit may then be passed just as the server has read all that there is. */
  @Test
  void aLongFieldThatArrivesInPiecesIsAnsweredToo() throws IOException {
    URI url = URI.create(rig.start().url());
    byte[] piece = "1,".repeat(500).getBytes(UTF_8);

    for (int i = 0; i < 500; i++) {
      try (var socket = new Socket(url.getHost(), url.getPort())) {
        socket.setTcpNoDelay(true);
        socket.getOutputStream().write("GET /healthz HTTP/1.1\r\nFiller: ".getBytes(UTF_8));
        try {
          while (socket.getInputStream().available() == 0) {
            socket.getOutputStream().write(piece);
          }
        } catch (SocketException closed) {
          // What the server sent before it closed can still be read.
        }

        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
            .isEqualTo("HTTP/1.1 431");
      }
    }
  }

  @Test
  void aLongTrailerEndsItsRequest() throws IOException {
    Server server = rig.start();

    assertThat(answerTo(server, UPLOAD.formatted("short", "x"))).startsWith("HTTP/1.1 200");
    assertThat(answerTo(server, UPLOAD.formatted("long", "x".repeat(200_000))))
        .doesNotStartWith("HTTP/1.1 200");
    assertThat(Rig.client(server).status().accepted()).isOne();
  }

  @Test
  void aRequestThatBreaksOffIsWorthRepeating() throws IOException {
    Server server = rig.start();
    String head = "POST /v1/inputs/documents/batches/a HTTP/1.1\r\nHost: localhost\r\n";
    URI url = URI.create(server.url());

    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket
          .getOutputStream()
          .write((head + "Content-Length: 99\r\n\r\n{\"receipts\":[\"2.").getBytes(UTF_8));
      socket.shutdownOutput();

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 503");
    }
  }

  @Test
  void aHealthCheckNamesItsProcess() throws IOException {
    assertThat(Rig.raw(rig.start(), "GET /healthz").toString())
        .containsPattern("DeltaForge-Process: [\\w-]+; age_ms=\\d+");
  }

  @Test
  @Timeout(60)
  void aHealthCheckSaysWhetherARequestIsHeld() throws IOException {
    Server server = rig.start();
    URI url = URI.create(server.url());
    String id = "DeltaForge-Request: 1";
    String head =
        "PUT /v1/inputs/documents/batches/a HTTP/1.1\r\nHost: localhost\r\n%s\r\nContent-Length: 9\r\n\r\n";

    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket.getOutputStream().write((head.formatted(id) + "\n").getBytes(UTF_8));
      awaitHolds(server, id, true);
      awaitHolds(server, "DeltaForge-Request: 2", false);
    }
    awaitHolds(server, id, false);
  }

  private static void awaitHolds(Server server, String id, boolean holds) throws IOException {
    String answer;
    do {
      answer = Rig.raw(server, "GET /healthz", id).toString();
      assertThat(answer).contains("DeltaForge-Holds: ");
    } while (!answer.contains("DeltaForge-Holds: " + holds));
  }

  private static int statusWith(Server server, int copies, String field) throws IOException {
    String[] fields = Collections.nCopies(copies, field).toArray(String[]::new);
    return Rig.raw(server, "GET /healthz", fields).status();
  }

  private static String answerTo(Server server, String request) throws IOException {
    URI url = URI.create(server.url());
    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (SocketException reset) {
      return "reset";
    }
  }
}
