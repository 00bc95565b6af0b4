package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.BATCH;
import static dev.deltaforge.server.Rig.document;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Submission.Kind;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A try that was held up must not take effect once another has been refused, or has done so. */
class RefusedBatchesTest extends ServerCase {
  private static final String EMPTY = "Content-Length: 0";
  private static final String KNOWS_NONE = "DeltaForge-Refusals: 0";
  private static final NewBatch SNAPSHOT = BATCH.withId("all").withKind(Kind.SNAPSHOT);
  private static final String PUT_SNAPSHOT = "PUT /v1/inputs/documents/batches/all?snapshot=true";

  private Server frozen;
  private Client client;

  @BeforeEach
  void fillTheStore() {
    frozen = rig.start();
    client = Rig.client(rig.start());
    List.of("1", "2", "3").forEach(id -> Rig.submit(client, id, "old"));
  }

  @Test
  void aTryThatHadBegunIsShutOut() throws Exception {
    assertThat(statusOfASnapshotHeldUpDuring(this::refuseTheSnapshotAndGoOn)).isEqualTo(503);

    client.run("auto");
    assertThat(words(client)).isEqualTo(Map.of("new", 1L));
  }

  @Test
  void evenIfItsRefusalHasHadToMakeRoom() throws Exception {
    Runnable manyRefusals =
        () -> {
          refuseTheSnapshotAndGoOn();
          for (int i = 0; i < 100; i++) {
            NewBatch other = SNAPSHOT.withId("other-" + i);
            assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(other, new byte[0]));
          }
        };

    assertThat(statusOfASnapshotHeldUpDuring(manyRefusals)).isEqualTo(503);
  }

  @Test
  void theRefusalOfAnotherBatchShutsOutNothing() throws Exception {
    Runnable otherRefusal =
        () -> {
          assertRefused(
              ErrorCode.BAD_USAGE, () -> client.submit(SNAPSHOT.withId("other"), new byte[0]));
          shrinkTheInput();
        };

    assertThat(statusOfASnapshotHeldUpDuring(otherRefusal)).isEqualTo(200);
  }

  @Test
  void aTryThatWaitedUnreadIsShutOutAndALaterOneIsNot() throws IOException {
    assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(SNAPSHOT, new byte[0]));
    client.submit(BATCH.withKind(Kind.CONFIRMED_SNAPSHOT), new byte[0]);

    assertThat(Rig.raw(frozen, PUT_SNAPSHOT, EMPTY, KNOWS_NONE).status()).isEqualTo(429);
    assertThat(client.submit(SNAPSHOT, new byte[0]).duplicate()).isFalse();
    assertThat(Rig.raw(frozen, PUT_SNAPSHOT, EMPTY, KNOWS_NONE).status()).isEqualTo(200);
  }

  @Test
  void aRefusedBatchMayBeSentAgainWithoutAnyHeaderOrFromTheInbox() throws IOException {
    Path file = Files.write(folder.resolve("store/inbox/a.jsonl"), document("1", "a"));
    List<String> inbox = List.of(file.toString());
    assertRefused(ErrorCode.BAD_USAGE, () -> client.takeOver(SNAPSHOT.withId("inbox"), inbox));
    assertThat(Rig.raw(frozen, PUT_SNAPSHOT, EMPTY).status()).isEqualTo(400);
    client.submit(BATCH.withKind(Kind.CONFIRMED_SNAPSHOT), new byte[0]);

    assertThat(Rig.raw(frozen, PUT_SNAPSHOT, EMPTY).status()).isEqualTo(200);
    assertThat(client.takeOver(SNAPSHOT.withId("inbox"), inbox).duplicate()).isFalse();
  }

  @Test
  void aClientWithoutRetriesCanSendARefusedBatchAgain() {
    Client once = new Client(List.of(URI.create(frozen.url())), null, Duration.ZERO);
    assertRefused(ErrorCode.BAD_USAGE, () -> once.submit(SNAPSHOT, new byte[0]));
    client.submit(BATCH.withKind(Kind.CONFIRMED_SNAPSHOT), new byte[0]);

    assertThat(once.submit(SNAPSHOT, new byte[0]).duplicate()).isFalse();
  }

  @Test
  void theRefusalOfAnOldReceiptSaysThatItsIdWasAccepted() {
    client.submit(BATCH.withId("monday"), document("4", "new"));

    assertThatThrownBy(() -> client.accept(BATCH.withId("monday"), List.of("of-release-0.1")))
        .hasMessageContaining("'monday' was accepted before");
  }

  @Test
  void aConfirmationIsNotAskedForTwice() throws IOException {
    assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(SNAPSHOT, new byte[0]));

    assertThat(Rig.raw(frozen, PUT_SNAPSHOT + "&confirm=true", EMPTY, KNOWS_NONE).status())
        .isEqualTo(200);
  }

  @Test
  void rollbacksAndQuarantinesAreShutOutToo() throws IOException {
    client.run("auto");
    Rig.submit(client, "3", "new");
    List<String> requests =
        List.of("PUT /v1/rollbacks/back?to=1", "PUT /v1/inputs/documents/quarantines/q?key=4");
    for (String request : requests) {
      assertThat(Rig.raw(frozen, request, EMPTY).status()).isIn(400, 404);
    }
    Rig.submit(client, "4", "new");
    client.run("auto");

    for (String request : requests) {
      assertThat(Rig.raw(frozen, request, EMPTY, KNOWS_NONE).status()).isEqualTo(429);
    }
  }

  @Test
  void anyRefusalOfARetryShutsOutTheTryBeforeIt() throws IOException {
    String put = "PUT /v1/inputs/%s/batches/monday";
    assertThat(Rig.raw(frozen, put.formatted("typo"), EMPTY, "DeltaForge-Retry: true").status())
        .isIn(400, 404);

    assertThat(Rig.raw(frozen, put.formatted("documents"), EMPTY, KNOWS_NONE).status())
        .isEqualTo(429);
  }

  @Test
  void aCleanUpThatWaitedCountsFromTheVersionThatItsClientSaw() throws IOException {
    for (String text : List.of("a", "b", "c", "d")) {
      Rig.submit(client, "1", text);
      client.run("auto");
    }

    Rig.Raw answer = Rig.raw(frozen, "POST /v1/cleanups?keep=1", "DeltaForge-Up-To: 2");

    assertThat(answer.json().path("oldest_kept").asLong()).isEqualTo(2);
  }

  private void refuseTheSnapshotAndGoOn() {
    assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(SNAPSHOT, document("1", "old")));
    shrinkTheInput();
  }

  private void shrinkTheInput() {
    client.submit(BATCH.withKind(Kind.CONFIRMED_SNAPSHOT), document("1", "new"));
  }

  /** Holds a try, which has no header of ours, where it first makes a folder for its files. */
  private int statusOfASnapshotHeldUpDuring(Runnable meanwhile) throws Exception {
    var held = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    rig.onStorage =
        method -> {
          if (method.startsWith("make") && held.complete(null)) {
            release.join();
          }
        };
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(frozen.url() + PUT_SNAPSHOT.substring("PUT ".length())))
            .PUT(BodyPublishers.ofByteArray(document("1", "old")))
            .build();
    var answer = HttpClient.newHttpClient().sendAsync(request, BodyHandlers.discarding());
    held.get();
    try {
      meanwhile.run();
    } finally {
      release.complete(null);
    }
    return answer.get().statusCode();
  }
}
