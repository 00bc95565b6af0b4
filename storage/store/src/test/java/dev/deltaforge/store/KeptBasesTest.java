package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Part;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class KeptBasesTest {
  private final Store store = Store.create(new Disk(1).connect(), 1);

  @Test
  void theLogRefusesABasisThatCleanUpHasPassed() {
    advance(store, "b", 3);
    store.clean(1);

    assertThatThrownBy(() -> submitMarker("late", 2)).isInstanceOf(SendAgainException.class);
    submitMarker("late", 3);
    assertThat(store.accepted()).isEqualTo(4);
  }

  @Test
  void aBackupEndsBeforeAMarkerWhoseBasisItHasNotCopied() {
    advance(store, "b", 2);
    Storage target = new Disk(1).connect();
    Backup backup = store.backupTo(target, unchecked -> {}, Optional.empty());
    backup.begin();
    Predicate<String> goOnOnce =
        path -> {
          if (path.equals("logs/batches") && store.accepted() == 2) {
            advance(store, "c", 1);
            submitMarker("marker", 3);
          }
          return false;
        };

    backup.copyPinned(new FolderCopier(store.storage(), target, goOnOnce, Optional.empty(), true));

    assertThat(store.accepted()).isEqualTo(4);
    assertThat(Store.open(target).head().number()).isEqualTo(2);
    assertThat(Store.open(target).accepted()).isEqualTo(3);
  }

  private void submitMarker(String id, long basis) {
    try (Upload upload = store.upload()) {
      Part part = Fixtures.part(store, upload, id);
      var markers = new Part.Markers(basis, 1, 0, 0, 0);
      upload.accept(
          Fixtures.batch(id, new Part(part.index(), part.bodies(), 0, null, null, markers)));
    }
  }
}
