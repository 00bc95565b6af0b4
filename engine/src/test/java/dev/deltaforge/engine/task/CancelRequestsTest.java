package dev.deltaforge.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The time limit only turns a hang into a failure. */
@Timeout(60)
class CancelRequestsTest {
  @Test
  void aRunObeysTheRequestThatCameAfterItBeganWhateverTheClocksSay(@TempDir Path folder)
      throws Exception {
    try (LocalStorage storage = new LocalStorage(folder)) {
      storage.putIfAbsent("cancel-99999999999999", new byte[0]);
      CompletableFuture<Void> cancelled = new CompletableFuture<>();
      var listener = CancelRequests.listen(storage, "run", () -> cancelled.complete(null));
      storage.putIfAbsent("cancel-1", new byte[0]);

      cancelled.get();
      listener.ended(true);

      assertThat(storage.list(""))
          .filteredOn(it -> it.endsWith(".stopped"))
          .singleElement()
          .asString()
          .startsWith("cancel-1.");
    }
  }
}
