package dev.deltaforge.server;

import static dev.deltaforge.protocol.ConnectorSpec.Kind.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.client.Client;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.SyncRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two servers both believe that they lead, so only the log can keep a late batch out. */
class SourceRaceTest extends ServerCase {
  @Test
  void aBatchFromAPositionThatTheSourceHasLeftIsNotAccepted() throws Exception {
    var reading = new CompletableFuture<Void>();
    var wake = new CompletableFuture<Void>();
    QueueSource.NEXT_BATCH.set(
        () -> {
          reading.complete(null);
          wake.join();
        });
    QueueSource.TEXTS.addAll(List.of("old", "new"));
    Client frozen = Rig.client(rig.start());
    frozen.addConnector(ConnectorSpec.source("queue", "list:texts"), null);
    reading.join();

    Client other = Rig.client(rig.start());
    await(() -> other.status().accepted() == 2);
    wake.complete(null);
    ConnectorStatus status = frozen.syncConnector(SOURCE, "queue", Resume.NONE);

    assertThat(status.failure()).isNull();
    assertThat(status.source().position()).isEqualTo(Map.of("offset", "2"));
    assertThat(other.run("auto").get("input_version").asLong()).isEqualTo(2);
    assertThat(words(other)).containsOnlyKeys("new");
    assertThat(QueueSource.NAMED_COPIES).as("what a kill would have left").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFrozenLeaderCommitsNoFileThatWasWithdrawn(boolean removesTheSource) throws Exception {
    Client frozen = Rig.client(rig.start());
    Path wrong = land("1.jsonl", "wrong");
    var wake = freezeBeforeTheCommitOf(() -> addFolder(frozen));
    Files.delete(wrong);
    if (removesTheSource) {
      frozen.removeConnector(SOURCE, "files");
    } else {
      Rig.client(rig.start()).syncConnector(SOURCE, "files", Resume.NONE);
    }
    Rig.submit(frozen, "1", "right");
    wake.call();

    frozen.run("auto");
    assertThat(words(frozen)).containsOnlyKeys("right");
  }

  @Test
  void aFrozenLeaderCommitsNoReloadThatWasRefused() throws Exception {
    Server server = rig.start();
    Client frozen = Rig.client(server);
    Server next = rig.start();
    Path first = land("1.jsonl", "older");
    land("2.jsonl", "old");
    addFolder(frozen);
    frozen.syncConnector(SOURCE, "files", Resume.NONE);
    Rig.client(next).syncConnector(SOURCE, "files", Resume.NONE);
    String reload = "POST /v1/sources/files/syncs?reload=true";
    String seen = Headers.UP_TO + ": " + Rig.raw(next, "GET /v1/sources").json().get("revision");
    var copy = new FutureTask<>(() -> Rig.raw(server, reload, seen));
    var wake = freezeBeforeTheCommitOf(new Thread(copy)::start);
    Files.delete(first);
    assertThat(Rig.raw(next, reload, seen).json().toString()).contains("nothing has changed");
    Rig.submit(frozen, "1", "new");
    wake.call();

    frozen.run("auto");
    assertThat(words(frozen)).containsOnlyKeys("new");
    assertThat(copy.get().status()).isEqualTo(409);
  }

  @Test
  void aReloadUndoesNoBatchThatCameAfterItsCheck() throws Exception {
    Client client = Rig.client(rig.start());
    land("1.jsonl", "old");
    addFolder(client);
    client.syncConnector(SOURCE, "files", Resume.NONE);
    var reload = new FutureTask<>(() -> client.syncConnector(SOURCE, "files", Resume.RELOAD));
    var wake = freezeBeforeTheCommitOf(new Thread(reload)::start);
    Rig.submit(client, "1", "corrected");
    wake.call();

    assertThatThrownBy(reload::get).hasMessageContaining("--confirm overwrite");
    client.run("auto");
    assertThat(words(client)).containsOnlyKeys("corrected");
  }

  @Test
  void theReloadOfAUsersSourceIsOneBatchAndAsksAboutOtherWriters() throws Exception {
    Client client = Rig.client(rig.start());
    QueueSource.TEXTS.addAll(List.of("oldest", "old", "new"));
    client.addConnector(ConnectorSpec.source("queue", "list:texts"), null);
    client.syncConnector(SOURCE, "queue", Resume.NONE);
    client.syncConnector(SOURCE, "queue", Resume.RELOAD);
    assertThat(client.status().accepted()).isEqualTo(4);
    Rig.submit(client, "only", "submitted");

    assertRefused(ErrorCode.BAD_USAGE, () -> client.syncConnector(SOURCE, "queue", Resume.RELOAD))
        .hasMessageContaining("--confirm overwrite");
    client.syncConnector(
        SOURCE, "queue", SyncRequest.of(Resume.RELOAD).confirming(SyncRequest.Consent.OVERWRITE));
    client.run("auto");
    assertThat(words(client)).containsOnlyKeys("new");
  }

  @AfterEach
  void emptyTheQueue() {
    QueueSource.TEXTS.clear();
  }

  private Path land(String name, String text) throws IOException {
    Path file = Files.createDirectories(folder.resolve("drop")).resolve(name);
    // The disk's own clock may not tell it from the last file.
    return Files.setLastModifiedTime(
        Files.write(file, Rig.document("1", text)), FileTime.from(Instant.now()));
  }

  private void addFolder(Client client) {
    client.addConnector(ConnectorSpec.source("files", folder.resolve("drop").toString()), null);
  }

  /** Holds a batch after its last check. The result lets it go, and waits until it is decided. */
  private Callable<Void> freezeBeforeTheCommitOf(Runnable start) {
    var held = new CompletableFuture<Thread>();
    var wake = new CompletableFuture<Void>();
    rig.onStorage =
        method -> {
          if (isIn(Thread.currentThread(), "SourceMarks.plus")
              && held.complete(Thread.currentThread())) {
            wake.join();
          }
        };
    start.run();
    Thread thread = held.join();
    return () -> {
      wake.complete(null);
      await(() -> !isIn(thread, "StoreIntake.commit"));
      return null;
    };
  }

  private static boolean isIn(Thread thread, String method) {
    return Stream.of(thread.getStackTrace()).anyMatch(it -> it.toString().contains(method));
  }
}
