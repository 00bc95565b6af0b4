package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.client.Client;
import dev.deltaforge.server.http.Role;
import dev.deltaforge.store.error.ErrorCode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConsoleIT extends ServerCase {
  private static final String HOSTILE = "<img/src=x/onerror=alert(1)><script>alert(2)</script>";

  @Test
  void overviewFollowsAStoreFromEmptyThroughARunToAFailure() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#runs", "Nothing has run yet");
      submit(client, "1", "a b b");
      awaitText(browser, "#tiles", "1 batch");

      var release = new CompletableFuture<Void>();
      rig.onMap = text -> release.join();
      new Thread(() -> client.run("auto")).start();
      awaitText(browser, ".stage.live", "map documents");
      release.complete(null);

      awaitText(browser, "#runs", "first version");
      awaitText(browser, "#graph", "count words\n2 → 2");
      assertThat(browser.texts("#graph path")).isNotEmpty();
      assertThat(browser.texts("#members li").get(0)).contains(server.url(), "leader");

      rig.onMap =
          text -> {
            throw new IllegalStateException(HOSTILE);
          };
      submit(client, "2", "c");
      assertRefused(ErrorCode.USER_CODE, () -> client.run("auto"));
      awaitText(browser, "#problem", HOSTILE);
      awaitText(browser, "#problem", "step 'map documents', at key 2");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void tablesShowVersionsAndChangesWithCrawledTextAsText() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    for (String text : new String[] {"kept gone", "kept " + HOSTILE}) {
      submit(client, "1", text);
      client.run("auto");
    }
    try (var browser = new Browser()) {
      browser.open(server.url() + "/#tables");
      awaitText(browser, "#rows", HOSTILE);
      assertThat(browser.texts("#rows img")).isEmpty();

      browser.click("#since option[value='1']");
      awaitText(browser, ".came", HOSTILE);
      assertThat(browser.texts(".went bdi")).containsExactly("−", "gone");

      browser.click("#version option[value='1']");
      awaitText(browser, "#rows", "kept");
      browser.type("#keys input", "gone\n");
      awaitText(browser, "#rows-caption", "1 row");
      assertThat(browser.texts("#rows td")).containsExactly("gone", "1");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void asksForATokenWhereOneIsNeeded() throws Exception {
    rig.environment = Map.of(Role.READ.variable(), "sesame");
    try (var browser = new Browser()) {
      browser.open(rig.start().url());
      awaitText(browser, "#login", "needs a token");
      assertThat(browser.texts(".tile")).isEmpty();

      browser.type("#token", "sesame\n");

      awaitText(browser, "#state", "Healthy");
    }
  }

  private static void awaitText(Browser browser, String selector, String text) throws Exception {
    for (int look = 0; look < 300 && !browser.texts(selector).toString().contains(text); look++) {
      Thread.sleep(100);
    }
    assertThat(browser.texts(selector)).as(selector).anyMatch(shown -> shown.contains(text));
  }
}
