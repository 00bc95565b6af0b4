package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.s3server.Relay;
import dev.deltaforge.s3server.S3Server;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The same commands through the AWS SDK. */
class S3StoreTest extends BucketStoreTest {
  private final Queue<Relay.Request> requests = new ConcurrentLinkedQueue<>();

  @Override
  String newPrefix() {
    return S3Server.shared().newLocation();
  }

  @AfterEach
  void heal() {
    S3Server.shared().relay().heal();
  }

  @Test
  void aRunReadsStateFromTheDiskCacheAndReportsItsRequestsButVerifyReadsTheBucket()
      throws IOException {
    json("submit", store, book.batch("a", "red hen"));
    S3Server.shared()
        .relay()
        .rule(
            request -> {
              requests.add(request);
              return Relay.Fate.PASS;
            });
    Predicate<Relay.Request> readsData =
        it -> it.method().equals("GET") && it.target().matches("[^?]*/(state|input)/.*");

    JsonNode reported = json("run", store, "--mode", "incremental").get("requests");

    assertThat(requests).noneMatch(readsData);
    assertThat(reported.get("put").asLong())
        .isBetween(1L, requests.stream().filter(Relay.Request::isWrite).count());
    assertThat(reported.get("get").asInt()).isBetween(1, requests.size());
    json("verify", store);
    assertThat(requests).anyMatch(readsData);
  }

  @Test
  void noFileOfTheStoreHoldsTheCredentials() throws IOException {
    Path files = S3Server.shared().bucketFolder().resolve(URI.create(store).getPath().substring(1));

    assertThat(Folders.files(files))
        .isNotEmpty()
        .allSatisfy(
            file ->
                assertThat(file).content(ISO_8859_1).doesNotContain(S3Server.KEY, S3Server.SECRET));
  }
}
