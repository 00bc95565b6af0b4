package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.client.Client;
import dev.deltaforge.server.routes.RequestLimiters;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OldReadsTest extends ServerCase {
  private static final int VERSIONS = 270;

  @Test
  void readsOfAVeryOldVersionGetOnlySomeOfTheTurns() throws Exception {
    rig.keep = 1000;
    Server server = rig.start();
    Client client = Rig.client(server);
    for (int i = 0; i < VERSIONS; i++) {
      var file = Files.write(folder.resolve("one.jsonl"), Rig.document("1", "w" + i));
      client.submit(Rig.BATCH.withId("b" + i), List.of(file));
      client.run(i == 0 ? "auto" : "incremental");
    }
    server.close();
    try (Store store = Store.open(new LocalStorage(rig.folder))) {
      store.clean(RetentionOptions.of(new Retention(2, Duration.ofDays(1))));
      assertThat(store.kept().isDeep(1)).isTrue();
      assertThat(store.kept().isDeep(VERSIONS - 100)).isFalse();
    }
    String rows = rig.start().url() + "/v1/tables/words/rows?version=";
    HttpClient http = HttpClient.newHttpClient();
    LongFunction<CompletableFuture<HttpResponse<String>>> read =
        version ->
            http.sendAsync(
                HttpRequest.newBuilder(URI.create(rows + version)).build(),
                HttpResponse.BodyHandlers.ofString());
    var disk = new CompletableFuture<Void>();
    rig.onStorage =
        call -> {
          if (Arrays.toString(new Throwable().getStackTrace()).contains("peekTable")) {
            disk.join();
          }
        };
    int cores = Runtime.getRuntime().availableProcessors();
    int turns = RequestLimiters.forCores(cores).deepReads().capacity();

    var old = Stream.generate(() -> read.apply(1)).limit(turns + 1).toList();

    try {
      assertThat(CompletableFuture.anyOf(old.toArray(CompletableFuture<?>[]::new)))
          .succeedsWithin(Duration.ofMinutes(1));
    } finally {
      disk.complete(null);
    }
    assertThat(old).map(it -> it.join().statusCode()).containsOnly(200, 429).containsOnlyOnce(429);
  }
}
