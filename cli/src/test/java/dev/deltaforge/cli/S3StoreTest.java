package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.s3server.Relay;
import dev.deltaforge.s3server.S3Server;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void aBatchNeedsNoRightsAboveItsFolder() throws IOException {
    Storage.at(bucket)
        .putIfAbsent("teams/ours/a.jsonl", Files.readAllBytes(book.batch("a", "red hen")));
    S3Server.shared()
        .relay()
        .rule(it -> it.target().matches(".*/teams/[._].*") ? Relay.Fate.DENY : Relay.Fate.PASS);

    assertThat(json("submit", store, bucket + "/teams/ours").get("duplicate").asBoolean())
        .isFalse();
  }

  /** Every copy's charter is rewritten, and if the store moves on, its retention log too. */
  @ParameterizedTest
  @CsvSource({"false,LATE,false", "true,LOSE_REPLY,true", "true,LATE,false"})
  void aDeleteThatArrivesLateDamagesNoBackup(boolean movesOn, Relay.Fate fate, boolean isMade)
      throws IOException {
    String copy = bucket + "/copy";
    AtomicBoolean toMoveOn = new AtomicBoolean(movesOn);
    AtomicBoolean toStrike = new AtomicBoolean(true);
    Relay relay = S3Server.shared().relay();
    relay.rule(
        request -> {
          if (request.target().matches(".*/copy/.*/charter") && toMoveOn.getAndSet(false)) {
            try (Store original = Store.open(Storage.at(store))) {
              var unused = original.kept().pin(1, Duration.ofHours(1));
            }
          }
          boolean deletes =
              request.method().equals("DELETE") || request.target().contains("?delete");
          return deletes && toStrike.getAndSet(false) ? fate : Relay.Fate.PASS;
        });

    try (Store original = Store.open(Storage.at(store))) {
      var unused = catchThrowable(() -> original.copyTo(Storage.at(copy)));
    }
    relay.deliverLateRequests();

    assertThat(toStrike).isFalse();
    assertThat(Store.exists(Storage.at(copy))).isEqualTo(isMade);
    if (isMade) {
      assertThat(wordsIn(copy)).isEqualTo(book.expected());
      json("verify", copy);
    }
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
