package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Client;
import dev.deltaforge.engine.run.VersionRepairer;
import dev.deltaforge.server.schedule.Schedule;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The check of the kept versions that follows a full run, while it waits for the storage. */
class OlderVersionsCheckTest extends ServerCase {
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  @AfterEach
  void letTheCheckEnd() {
    release.complete(null);
  }

  @Test
  void batchesArePublishedMeanwhile() throws Exception {
    rig.schedule = Schedule.NOW;
    Client client = Rig.client(rig.start());
    submit(client, "1", "a");
    client.awaitAfter(0);
    Future<JsonNode> full = fullRunHeldInItsCheck(client);

    submit(client, "2", "a b");

    assertThat(client.awaitAfter(2).inputVersion()).isEqualTo(2);
    assertThat(words(client)).isEqualTo(Map.of("a", 2L, "b", 1L));
    assertThat(full).isNotDone();
    release.complete(null);
    assertThat(full.get().get("version").asLong()).isEqualTo(2);
  }

  @Test
  void damageIsMendedBeforeTheAnswerThoughLaterVersionsCame() throws Exception {
    Client client = Rig.client(rig.start());
    submit(client, "1", "a");
    client.run("auto");
    rig.damageWords();
    Future<JsonNode> full = fullRunHeldInItsCheck(client);
    submit(client, "2", "b");
    assertThat(client.run("auto").get("version").asLong()).isEqualTo(3);

    release.complete(null);
    full.get();

    try (Store store = Store.open(new LocalStorage(rig.folder))) {
      assertThat(store.kept().isMended(1)).isTrue();
    }
  }

  private Future<JsonNode> fullRunHeldInItsCheck(Client client) {
    var checking = new CompletableFuture<Void>();
    rig.onStorage =
        method -> {
          if (isInTheCheck()) {
            checking.complete(null);
            release.join();
          }
        };
    var full = new FutureTask<>(() -> client.run("full"));
    new Thread(full).start();
    checking.join();
    return full;
  }

  private static boolean isInTheCheck() {
    String check = VersionRepairer.class.getName();
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(it -> it.getClassName().equals(check)));
  }
}
