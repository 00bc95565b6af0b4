package dev.deltaforge.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.NewFile;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderLogTest extends CommitLogContract {
  private static final String SLOT = "log/0/1";
  private static final byte[] NOTHING = {};

  private final Disk shared = new Disk(0);

  @Override
  protected CommitLog connect() {
    return logOn(shared.connect());
  }

  @Override
  protected void losePower() {
    shared.losePower(1);
  }

  /**
   * A reader sees an entry that is not durable. Just before the reader's barrier, a failover takes
   * the entry back, and perhaps another writer then fills the slot, without a sync so far. The
   * barrier says nothing about either, so only a second look keeps the reader from confirming them.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConfirmedHeadOutlastsALossOfPowerThoughItsSlotChangedAtTheBarrier(boolean refilled) {
    long barrier = lastStepOfSync();
    Disk disk = diskWithAnUnsyncedEntry();
    FaultyStorage reader = disk.connect();
    CommitLog log = logOn(reader);
    reader.faults().pauseAt(barrier, () -> disk.connect().delete(List.of(SLOT)));
    if (refilled) {
      reader.faults().pauseAt(barrier + 1, () -> fillWithoutASync(disk.connect()));
    }

    long confirmed = log.head();

    assertThat(confirmed).isEqualTo(refilled ? 1 : 0);
    disk.losePower(1);
    assertThat(disk.connect().stamp(SLOT).isPresent()).isEqualTo(refilled);
  }

  /** Returns the step at which a new reader syncs what it has found: its search's last. */
  private static long lastStepOfSync() {
    FaultyStorage reader = diskWithAnUnsyncedEntry().connect();
    logOn(reader).last(-1);
    return reader.faults().steps() - 1;
  }

  private static FolderLog logOn(Storage storage) {
    return new FolderLog(
        storage.folders().orElseThrow(), "log", 0, IdentityGuard.ofUninstalledLogs());
  }

  private static Disk diskWithAnUnsyncedEntry() {
    Disk disk = new Disk(0);
    logOn(disk.connect()).create(NOTHING, NOTHING);
    fillWithoutASync(disk.connect());
    return disk;
  }

  private static void fillWithoutASync(Storage storage) {
    byte[] entry = EntryFile.encode(1, 1, NOTHING, NOTHING);
    try (NewFile file = storage.create(SLOT)) {
      file.write(entry, 0, entry.length);
    }
  }
}
