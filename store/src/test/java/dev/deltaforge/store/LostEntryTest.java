package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.submit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostEntryTest {
  @TempDir Path folder;

  @Test
  void noBatchGetsTheNumberOfALostOneThatWasPublished() {
    try (Store store = Store.create(new LocalStorage(folder), 2)) {
      Fixtures.advance(store, "b", 2);
      store.storage().delete(List.of("logs/batches/0/2", "logs/batches/0/.won-2"));
    }

    try (Store store = Store.open(new LocalStorage(folder))) {
      assertThatThrownBy(() -> submit(store, "next")).hasMessageContaining("logs/batches");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3, logs/batches/0/3, logs/batches/0/.won-3",
    "32, logs/batches/32/32, logs/batches/32"
  })
  void theLossOfTheNewestEntryStopsWorkUntilItIsAccepted(int batches, String entry, String wayOut)
      throws IOException {
    try (Store store = Store.create(new LocalStorage(folder), 2)) {
      for (int i = 0; i < batches; i++) {
        submit(store, "b" + i);
      }
    }
    Files.delete(folder.resolve(entry));

    try (Store store = Store.open(new LocalStorage(folder))) {
      assertThatThrownBy(store::accepted).hasMessageContainingAll(entry, "delete " + wayOut + ",");
      assertThatThrownBy(() -> submit(store, "next")).hasMessageContaining(entry);

      store.storage().delete(List.of(wayOut));
      submit(store, "next");
      assertThat(store.accepted()).isEqualTo(batches);
    }
  }
}
