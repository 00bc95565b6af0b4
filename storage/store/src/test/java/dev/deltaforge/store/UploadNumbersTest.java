package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Batch;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadNumbersTest {
  @Test
  void cleanUpOvertakesOnlyTheFirstUploadOfAClockThatIsDaysBehind(@TempDir Path folder) {
    Store leader = Store.create(new LocalStorage(folder), 1);
    Clock behind = Clock.offset(Clock.systemUTC(), Duration.ofDays(-3));
    Store slow = Store.open(new LocalStorage(folder), behind);

    assertFails(ErrorCode.UNAVAILABLE, () -> submitAcrossACleanUp(slow, leader, "a"));
    submitAcrossACleanUp(slow, leader, "a");
    submitAcrossACleanUp(slow, leader, "b");

    assertThat(Fixtures.run(leader).batchIds()).containsExactly("a", "b");
  }

  private static void submitAcrossACleanUp(Store store, Store cleaner, String id) {
    try (Upload upload = store.upload()) {
      Batch batch = Fixtures.batch(id, Fixtures.part(store, upload, id));
      cleaner.clean(1);
      upload.accept(batch);
    }
  }
}
