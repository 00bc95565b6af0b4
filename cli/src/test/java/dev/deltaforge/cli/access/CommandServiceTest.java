package dev.deltaforge.cli.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Batch;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandServiceTest {
  @Test
  void aLongReadTakesAPinOnceTheStoreIsSeenToBeInUse(@TempDir Path folder) {
    try (Store store = Store.create(new LocalStorage(folder), 1);
        var service =
            new CommandService(
                folder.toString(),
                Optional.empty(),
                Optional.empty(),
                PoisonPolicy.FAIL,
                /* startsChild= */ false)) {
      var retention = StoreLogs.open(store.storage()).retentionState();

      int pins =
          service.whilePinned(
              0,
              () -> {
                try (Upload upload = store.upload()) {
                  upload.accept(new Batch("id", "in", "", false, Instant.EPOCH, List.of()));
                }
                for (int look = 0; look < 3000 && retention.get().pins().isEmpty(); look++) {
                  LockSupport.parkNanos(20_000_000);
                }
                return retention.get().pins().size();
              });

      assertThat(pins).isOne();
      assertThat(retention.get().pins()).isEmpty();
    }
  }
}
