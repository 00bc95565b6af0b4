package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.BATCH;
import static dev.deltaforge.server.Rig.document;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.errors.DeltaForgeException;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A try that was held up must not take effect once another has been refused, or has done so. */
class RefusedBatchesTest extends ServerCase {
  private static final String EMPTY = "Content-Length: 0";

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
    assertThat(statusOfASnapshotHeldUpDuring(this::refuseTheSnapshotAndGoOn)).isEqualTo(400);

    client.run("auto");
    assertThat(words(client)).isEqualTo(Map.of("new", 1L));
  }

  @Test
  void howeverManyRefusalsFollow() throws Exception {
    Runnable manyRefusals =
        () -> {
          refuseTheSnapshotAndGoOn();
          for (int i = 0; i < 100; i++) {
            NewBatch other = SNAPSHOT.withId("other-" + i);
            assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(other, new byte[0]));
          }
        };

    assertThat(statusOfASnapshotHeldUpDuring(manyRefusals)).isEqualTo(400);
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
  void aTryThatWaitedUnreadIsShutOutAndANewIdIsNot() throws IOException {
    assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(SNAPSHOT, new byte[0]));
    client.submit(BATCH.withKind(Kind.CONFIRMED_SNAPSHOT), new byte[0]);

    assertRefusedBefore(400, PUT_SNAPSHOT);
    assertRefusedBefore(400, PUT_SNAPSHOT.replace("documents", "-"));
    assertThat(client.submit(SNAPSHOT.withId("again"), new byte[0]).duplicate()).isFalse();
  }

  @Test
  void theSameLinesStayRefusedHoweverTheyAreSent() throws IOException {
    byte[] lines = document("1", "a");
    Path inInbox = Files.write(folder.resolve("store/inbox/a.jsonl"), lines);
    Path compressed = Files.write(folder.resolve("a.jsonl.zst"), Zstd.compress(lines));
    Path empty = Files.createFile(folder.resolve("b.jsonl"));
    List<String> inbox = List.of(inInbox.toString());
    assertRefused(ErrorCode.BAD_USAGE, () -> client.takeOver(SNAPSHOT, inbox));
    shrinkTheInput();

    assertRefusedBefore(() -> client.takeOver(SNAPSHOT, inbox));
    assertRefusedBefore(() -> client.submit(SNAPSHOT, lines));
    assertRefusedBefore(() -> client.submit(SNAPSHOT, List.of(compressed, empty)));
    assertThat(client.takeOver(SNAPSHOT.withId("again"), inbox).duplicate()).isFalse();
  }

  @Test
  void aCorrectedFileMayUseItsId() {
    assertRefused(ErrorCode.BAD_INPUT, () -> client.submit(BATCH, new byte[] {'{'}));
    assertRefused(ErrorCode.BAD_INPUT, () -> client.submit(BATCH, new byte[] {'{'}))
        .hasMessageContaining("line 1");

    assertThat(client.submit(BATCH, document("4", "new")).duplicate()).isFalse();
  }

  @Test
  void aRefusalThatCannotBeKeptIsNoOutcome() throws IOException {
    rig.onStorage =
        method -> {
          if (method.equals("putIfAbsent")) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The disk is away.");
          }
        };
    assertThat(Rig.raw(frozen, PUT_SNAPSHOT, EMPTY).status()).isEqualTo(503);
    rig.onStorage = method -> {};
    client.submit(BATCH.withKind(Kind.CONFIRMED_SNAPSHOT), new byte[0]);

    assertThat(Rig.raw(frozen, PUT_SNAPSHOT, EMPTY).status()).isEqualTo(200);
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

    assertThat(Rig.raw(frozen, PUT_SNAPSHOT + "&confirm=true", EMPTY).status()).isEqualTo(200);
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

    assertRefusedBefore(400, requests.get(0));
    assertRefusedBefore(404, requests.get(1));
    for (String corrected :
        List.of(requests.get(0) + "&confirm=true", requests.get(1).replace("key=4", "key=1"))) {
      assertThat(Rig.raw(frozen, corrected, EMPTY).status()).isEqualTo(200);
    }
  }

  @Test
  void aCorrectedInputMayUseItsId() throws IOException {
    String put = "PUT /v1/inputs/%s/batches/monday";
    assertThat(Rig.raw(frozen, put.formatted("typo"), EMPTY).status()).isIn(400, 404);

    assertThat(Rig.raw(frozen, put.formatted("documents"), EMPTY).status()).isEqualTo(200);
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

  private void assertRefusedBefore(int status, String request) throws IOException {
    Rig.Raw answer = Rig.raw(frozen, request, EMPTY);
    assertThat(answer.status()).isEqualTo(status);
    assertThat(answer.body()).contains("send it under a new id");
  }

  private static void assertRefusedBefore(ThrowingCallable request) {
    assertRefused(ErrorCode.BAD_USAGE, request).hasMessageContaining("send it under a new id");
  }

  private void refuseTheSnapshotAndGoOn() {
    assertRefused(ErrorCode.BAD_USAGE, () -> client.submit(SNAPSHOT, document("1", "old")));
    shrinkTheInput();
  }

  private void shrinkTheInput() {
    client.submit(BATCH.withKind(Kind.CONFIRMED_SNAPSHOT), document("1", "new"));
  }

  /** Holds a try, which has no header of ours, where it first creates its file. */
  private int statusOfASnapshotHeldUpDuring(Runnable meanwhile) throws Exception {
    var held = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    rig.onStorage =
        method -> {
          if (method.equals("create") && held.complete(null)) {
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
