package dev.deltaforge.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CommitLog.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObjectLogTest extends CommitLogContract {
  private static final byte[] NOTHING = {};

  private final Disk bucket = Disk.bucket("test", 0);

  @Override
  protected CommitLog connect() {
    return logOn(bucket.connect());
  }

  @Override
  protected void losePower() {
    bucket.losePower(1);
  }

  @Test
  void aDroppedSlotIsNotWonWhileMoreAreDropped() {
    fillTo(70).dropBefore(32);
    boolean struck = true;
    for (int step = 0; struck; step++) {
      Disk disk = bucket.fork(step);
      FaultyStorage late = disk.connect();
      late.faults().pauseAt(step, () -> logOn(disk.connect()).dropBefore(70));

      assertThat(logOn(late).append(5, NOTHING, NOTHING)).isEqualTo(Outcome.FORGOTTEN);

      struck = late.faults().struck() > 0;
    }
  }

  @Test
  void aDropLeavesOneMarkerForEachEpochAndTakesLateEntriesAway() {
    CommitLog log = fillTo(96);
    log.dropBefore(32);
    log.append(5, NOTHING, NOTHING);

    log.dropBefore(96);

    assertThat(bucket.files())
        .containsOnlyKeys("log-dropped/0", "log-dropped/32", "log-dropped/64", "log/96/96");
  }

  @Test
  void aPutThatFindsItsOwnEntryWins() {
    FaultyStorage storage = bucket.connect();
    storage.faults().repeatPuts(1);

    assertThat(logOn(storage).append(1, NOTHING, NOTHING)).isEqualTo(Outcome.WON);
  }

  @Test
  void aDeletedLogIsNotConfirmed() {
    CommitLog log = fillTo(1);

    bucket.connect().delete(List.of("log"));

    assertThatThrownBy(log::head).hasMessageContaining("no entries");
  }

  private CommitLog fillTo(long last) {
    CommitLog log = connect();
    for (long number = 1; number <= last; number++) {
      log.append(number, NOTHING, NOTHING);
    }
    return log;
  }

  private static CommitLog logOn(Storage storage) {
    return new ObjectLog(storage, "log", 0, IdentityGuard.ofUninstalledLogs());
  }
}
