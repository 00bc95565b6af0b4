package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The process's clock is three days behind the storage's. */
class SlowClockTest {
  private static final Duration BEHIND = Duration.ofDays(3);

  record Item(String id) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeIsRefusedOnlyIfItIsAheadOfBothClocks(boolean inTasks, @TempDir Path folder)
      throws IOException {
    Input<Item> input = Input.of("items", Item.class, "id").orderedBy("at");
    try (Site site = new Site(folder, Store.create(rightStorage(folder), 1), input, "id")) {
      submit(site, BEHIND, inTasks);

      assertThatThrownBy(() -> submit(site, BEHIND.plusHours(30), inTasks))
          .isInstanceOf(BatchRefusedException.class)
          .hasMessageContaining("over a day ahead");
      assertThat(site.store.accepted()).isEqualTo(1);
      assertThat(site.records()).hasSize(1);
    }
  }

  @Test
  void aSlowClocksRefusalIsNotKept(@TempDir Path folder) throws IOException {
    Input<Item> input = Input.of("items", Item.class, "id").orderedBy("at");
    String line = "{\"id\":\"a\",\"at\":\"%s\"}\n".formatted(Instant.now().plus(BEHIND));
    Submission batch = Submission.fresh();
    Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
    try (Site slow = new Site(folder, store, input, "id");
        Site right = new Site(folder, Store.open(rightStorage(folder)), input, "id")) {
      List<Path> files = List.of(slow.file("a.jsonl", line));
      assertThatThrownBy(() -> slow.ingest.submit(batch, files))
          .hasMessageContaining("over a day ahead");

      assertThat(right.ingest.submit(batch, files).inputVersion()).isEqualTo(1);
    }
  }

  @Test
  void aRecordFromBeforeTheOrderStillBeatsAnOlderLine(@TempDir Path folder) throws IOException {
    record Dated(String id, String text, Instant at) {}
    Input<Dated> input = Input.of("items", Dated.class, "id");
    Store store = Store.create(rightStorage(folder), 1);
    String line = "{\"id\":\"a\",\"text\":\"%s\",\"at\":\"%s\"}\n";
    Instant now = Instant.now().plus(BEHIND);
    try (Site before = new Site(folder, store, input, "id");
        Site after = new Site(folder, store, input.orderedBy("at"), "id")) {
      before.file("newer.jsonl", line.formatted("newer", now));
      before.submit("newer.jsonl");
      after.file("older.jsonl", line.formatted("older", now.minusSeconds(1)));
      after.submit("older.jsonl");

      assertThat(after.records()).singleElement().asString().contains("newer");
    }
  }

  private static Storage rightStorage(Path folder) {
    Storage local = new LocalStorage(folder.resolve("store"));
    return Intercepted.storage(
        (proxy, method, arguments) ->
            method.getName().equals("status")
                ? local.status((String) arguments[0]).map(SlowClockTest::byTheRightClock)
                : method.invoke(local, arguments));
  }

  private static FileStatus byTheRightClock(FileStatus it) {
    return new FileStatus(it.kind(), it.bytes(), it.id(), it.modifiedNanos() + BEHIND.toNanos());
  }

  private static void submit(Site site, Duration ahead, boolean inTasks) throws IOException {
    String line = "{\"id\":\"a\",\"at\":\"%s\"}\n".formatted(Instant.now().plus(ahead));
    Path file = site.file(ahead.toHours() + ".jsonl", line);
    if (inTasks) {
      site.ingest.submit(
          JointBatch.of(Submission.fresh(), List.of(file.toString())), Optional.of(site.runner));
    } else {
      site.ingest.submit(Submission.fresh(), List.of(file));
    }
  }
}
