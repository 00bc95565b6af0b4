package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.raw;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Client;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.http.AccessCheck.Tokens;
import dev.deltaforge.server.http.AccessRole;
import dev.deltaforge.server.http.ListenAddress;
import dev.deltaforge.server.http.Route;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

class AccessTest extends ServerCase {
  static final Map<String, String> TOKENS =
      Map.of(
          AccessRole.READ.variable(),
          "READ",
          AccessRole.WRITE.variable(),
          "WRITE",
          AccessRole.ADMIN.variable(),
          "ADMIN");

  @Test
  void descriptionListsExactlyTheRoutesWithTheirRoles() throws IOException {
    Server server = rig.start();
    List<String> described = new ArrayList<>();
    for (var path : raw(server, "GET /openapi.json").json().get("paths").properties()) {
      for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
        String role = method.getValue().at("/security/0/token/0").asText("anyone");
        described.add(String.join(" ", method.getKey(), path.getKey(), role));
      }
    }

    assertThat(server.routes())
        .map(route -> String.join(" ", route.method().name(), route.path(), route.role().name()))
        .map(line -> line.toLowerCase(Locale.ROOT))
        .containsExactlyInAnyOrderElementsOf(described);
  }

  @Test
  void everyRouteRefusesEveryLesserToken() throws IOException {
    rig.environment = TOKENS;
    Server server = rig.start();
    for (Route route : server.routes()) {
      String request = route.method().name() + " " + route.path().replaceAll("\\{\\w+}", "1");
      for (AccessRole held : AccessRole.values()) {
        Rig.Raw answer = raw(server, request, "Authorization: Bearer " + held);
        boolean refused = answer.status() >= 400 && answer.body().contains("TOKEN");

        assertThat(refused)
            .as("%s as %s", request, held)
            .isEqualTo(held.compareTo(route.role()) < 0);
      }
    }
    assertThat(raw(server, "GET /v1/status").head()).contains(" 401 ", "WWW-Authenticate: Bearer");
  }

  @Test
  void wrongTokenIsReportedEvenForALargeUpload() {
    rig.environment = TOKENS;
    var client = new Client(List.of(URI.create(rig.start().url())), "WRONG", Duration.ZERO);

    assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(Rig.BATCH, new byte[64 << 20]))
        .hasMessageContaining("DELTAFORGE_TOKEN");
  }

  /** A request header is read before its token is seen, and may have megabytes. */
  @Test
  void anonymousClientsCannotFillTheHeapWithHeadersThatNeverEnd() throws Exception {
    rig.environment = TOKENS;
    Server server = rig.start();
    URI url = URI.create(server.url());
    byte[] unfinished = ("GET /healthz?" + "x".repeat(7 << 20)).getBytes(UTF_8);
    List<Socket> anonymousClients = new ArrayList<>();
    try {
      assertThatThrownBy(
              () -> {
                while (anonymousClients.size() < 64) {
                  Socket anonymous = new Socket(url.getHost(), url.getPort());
                  anonymousClients.add(anonymous);
                  anonymous.setSendBufferSize(1 << 16);
                  anonymous.getOutputStream().write(unfinished);
                }
              })
          .isInstanceOf(SocketException.class);
      assertThat(raw(server, "GET /healthz").status()).isEqualTo(200);
    } finally {
      for (Socket anonymous : anonymousClients) {
        anonymous.close();
      }
    }
  }

  @Test
  void openAddressNeedsTokens() {
    assertRefused(
        ErrorCode.BAD_USAGE,
        () ->
            new ListenAddress(
                "0.0.0.0", 0, new Tokens(Map.of()), Optional.empty(), Optional.empty()));
  }

  @Test
  void withoutTokensOtherSitesPagesAreRefused() throws IOException {
    Server server = rig.start();

    assertThat(raw(server, "GET /v1/status", "Host: evil.example").status()).isEqualTo(403);
    assertThat(raw(server, "GET /v1/status", "Host: 127.0.0.1.evil.example").status())
        .isEqualTo(403);
    assertThat(raw(server, "POST /v1/runs", "Origin: http://localhost:1").status()).isEqualTo(403);
    assertThat(raw(server, "GET /v1/status", "Sec-Fetch-Site: cross-site").status()).isEqualTo(403);
    assertThat(raw(server, "POST /v1/runs", "Origin: " + server.url()).status()).isEqualTo(200);
  }

  @Test
  void speaksTlsWithAKeystore() throws Exception {
    SSLContext tls = useTls();

    var request = HttpRequest.newBuilder(URI.create(rig.start().url() + "/v1/status")).build();
    var answer =
        HttpClient.newBuilder().sslContext(tls).build().send(request, BodyHandlers.ofString());

    assertThat(answer.statusCode()).isEqualTo(200);
    assertThat(answer.sslSession()).isPresent();
  }
}
