package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.client.Client;
import dev.deltaforge.connect.ConnectorRegistry;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.server.http.AccessRole;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the read and write tokens learn of the kept input. */
class KeptInputAccessTest extends ServerCase {
  private static final String SECRET = "private-text";

  private Server server;
  private Client admin;

  @Test
  void aFailedRunShowsItsKeyToAllAndItsMessageToAnAdmin() throws Exception {
    start();

    assertThat(ask("POST /v1/runs", AccessRole.WRITE)).contains("USER_CODE").doesNotContain(SECRET);
    assertThat(ask("POST /v1/runs", AccessRole.ADMIN)).contains(SECRET);
    assertThat(ask("GET /v1/status", AccessRole.READ)).contains("at key culprit");
    assertOnlyAnAdminSeesItIn("GET /v1/status");
    await(() -> ask("GET /v1/failed-runs", AccessRole.READ).contains("at key culprit"));
    assertOnlyAnAdminSeesItIn("GET /v1/failed-runs");
  }

  @Test
  void aQuarantineShowsItsKeyToAllAndItsReasonToAnAdmin() throws IOException {
    rig.poison = new PoisonPolicy(1);
    start();
    admin.run("auto");

    assertThat(ask("GET /v1/quarantined", AccessRole.READ)).contains("culprit");
    assertOnlyAnAdminSeesItIn("GET /v1/quarantined");
  }

  @Test
  void aSourcesWarningsNeedAnAdminSinceTheyQuoteUrls(@TempDir Path watched) throws IOException {
    start();
    var spec = ConnectorSpec.source("crawler", watched.toString());
    admin.addConnector(spec, null);
    try (Store store = Store.open(new LocalStorage(rig.folder))) {
      new ConnectorRegistry(store)
          .notice(spec, it -> it.plus(List.of("A fetch gave no page: http://a.com/" + SECRET)));
    }

    assertOnlyAnAdminSeesItIn("GET /v1/sources");
  }

  private void assertOnlyAnAdminSeesItIn(String request) throws IOException {
    assertThat(ask(request, AccessRole.ADMIN)).contains(SECRET);
    for (var route : server.routes()) {
      if (route.method().name().equals("GET")) {
        String other = "GET " + route.path().replaceAll("\\{\\w+}", "1");
        assertThat(ask(other, AccessRole.READ) + ask(other, AccessRole.WRITE))
            .as(other)
            .doesNotContain(SECRET);
      }
    }
  }

  private void start() {
    rig.environment = AccessTest.TOKENS;
    rig.onMap = text -> Integer.parseInt(text);
    server = rig.start();
    admin = new Client(List.of(URI.create(server.url())), "ADMIN", Duration.ofSeconds(30));
    Rig.submit(admin, "good", "1");
    Rig.submit(admin, "culprit", SECRET);
  }

  private String ask(String request, AccessRole role) throws IOException {
    return Rig.raw(server, request, "Authorization: Bearer " + role).body();
  }
}
