package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.submit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LostEntryTest {
  @TempDir Path folder;

  @Test
  void noBatchGetsTheNumberOfALostOneThatWasPublished() {
    try (Store store = Store.create(new LocalStorage(folder), 2)) {
      Fixtures.advance(store, "b", 2);
      store.storage().delete(List.of("logs/batches/0/2", witnessOf(2, store)));
    }

    try (Store store = Store.open(new LocalStorage(folder))) {
      assertThatThrownBy(() -> submit(store, "next")).hasMessageContaining("logs/batches");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 32})
  void aWriterThatNeverSawTheLostEntryDoesNotFillItsSlot(int slot) throws IOException {
    try (Store server = Store.create(new LocalStorage(folder), 2);
        Store other = Store.open(new LocalStorage(folder))) {
      submit(server, "b1");
      for (int i = 2; i <= slot; i++) {
        submit(other, "b" + i);
      }
      String entry = "logs/batches/%d/%d".formatted(slot / 32 * 32, slot);
      Files.move(folder.resolve(entry), folder.resolve("copy"));

      assertThatThrownBy(() -> submit(server, "next"))
          .hasMessageContainingAll(entry, "had confirmed batches");
      assertThatThrownBy(server::checkLogs).hasMessageContaining(entry);

      Files.move(folder.resolve("copy"), folder.resolve(entry));
      submit(server, "next");
      assertThat(server.accepted()).isEqualTo(slot + 1);
      server.checkLogs();
    }
  }

  @ParameterizedTest
  @CsvSource({"2, true", "2, false", "31, true"})
  void aSlotThatAFirstCommitFillsAgainIsReported(int slot, boolean byABatch) throws IOException {
    try (Store other = Store.create(new LocalStorage(folder), 2);
        Store server = Store.open(new LocalStorage(folder))) {
      for (int i = 1; i < slot; i++) {
        submit(other, "b" + i);
      }
      assertThat(server.accepted()).isEqualTo(slot - 1);
      submit(other, "lost");
      String witness = witnessOf(slot, other);
      Files.delete(folder.resolve("logs/batches/0/" + slot));
      assertThatThrownBy(byABatch ? () -> submit(server, "b") : () -> server.fenceUploads(1))
          .hasMessageContaining("the place of a lost entry");

      assertThatThrownBy(() -> submit(server, "c"))
          .hasMessageContaining("the place of a lost entry");
      assertThatThrownBy(() -> submit(Store.open(server.storage()), "c"))
          .hasMessageContaining("the place of a lost entry");
      assertThatThrownBy(server::checkLogs)
          .hasMessageContaining("delete logs/batches/0/.won-" + slot);

      Files.delete(folder.resolve(witness));
      server.checkLogs();
    }
  }

  @ParameterizedTest
  @CsvSource({"3, logs/batches/0/3", "32, logs/batches/32/32"})
  void theLossOfTheNewestEntryStopsWorkUntilItIsAccepted(int batches, String entry)
      throws IOException {
    try (Store store = Store.create(new LocalStorage(folder), 2)) {
      for (int i = 0; i < batches; i++) {
        submit(store, "b" + i);
      }
    }
    Files.delete(folder.resolve(entry));

    try (Store store = Store.open(new LocalStorage(folder))) {
      String wayOut = batches == 32 ? "logs/batches/32" : witnessOf(batches, store);
      assertThatThrownBy(store::accepted).hasMessageContainingAll(entry, "delete " + wayOut + ",");
      assertThatThrownBy(() -> submit(store, "next")).hasMessageContaining(entry);

      store.storage().delete(List.of(wayOut));
      submit(store, "next");
      assertThat(store.accepted()).isEqualTo(batches);
    }
  }

  @Test
  void aBatchThatOnlyADuplicatesAnswerHasConfirmedIsNotLostUnnoticed() {
    try (Store store = Store.create(new LocalStorage(folder), 2)) {
      submit(store, "b");
      // As if its writer had been killed before that.
      store.storage().delete(List.of(witnessOf(1, store)));
      submit(store, "b");
      store.storage().delete(List.of("logs/batches/0/1"));
    }

    try (Store store = Store.open(new LocalStorage(folder))) {
      assertThatThrownBy(store::accepted).isInstanceOf(DamagedFileException.class);
    }
  }

  private static String witnessOf(int slot, Store store) {
    return store.storage().list("logs/batches/0").stream()
        .filter(name -> name.startsWith(".won-" + slot + "-"))
        .map(name -> "logs/batches/0/" + name)
        .findAny()
        .orElseThrow();
  }

  @Test
  void noRunAndNoCleanUpPassesASlotOfAnOlderEpochThatWasFilledAgain() throws IOException {
    try (Store store = Store.create(new LocalStorage(folder), 2)) {
      Fixtures.advance(store, "b", 30);
      IntStream.range(0, 40).forEach(i -> submit(store, "pending" + i));
      Files.createFile(folder.resolve("logs/batches/0/.won-" + Folders.uniqueName(31)));

      assertThatThrownBy(() -> store.backlog().firstRun(30, 70, any -> true))
          .hasMessageContaining("the place of a lost entry");

      Fixtures.run(store);
      assertThatThrownBy(() -> store.clean(1)).hasMessageContaining("the place of a lost entry");
      assertThatThrownBy(store::checkLogs).hasMessageContaining("the place of a lost entry");
    }
  }
}
