package dev.deltaforge.store.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowWriterPriorityTest {
  @Test
  void oneLongTryAsksForNoMoreTime(@TempDir Path folder) {
    var storage = new LocalStorage(folder);
    var paused = new SlowWriterPriority(storage);

    for (int i = 0; i < 12; i++) {
      paused.lost(Duration.ofSeconds(i == 11 ? 100 : 1));
    }

    assertThat(storage.size(SlowWriterPriority.MARKER)).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource({"1, 5", "8, 24", "3600, 305"})
  void othersWaitForAsLongAsTheSlowWriterNeeds(int took, int waited, @TempDir Path folder) {
    var storage = new LocalStorage(folder);
    var paused = new AtomicLong();
    var slow = new SlowWriterPriority(storage);
    var fast =
        new SlowWriterPriority(
            storage,
            nanos -> {
              if (paused.addAndGet(nanos) % 1_000_000_000 == 0) {
                slow.beat();
              }
            });

    for (int i = 0; i < 16; i++) {
      slow.lost(Duration.ofSeconds(took));
      fast.beforeCommit();
    }

    assertThat(Math.round(paused.get() / 1e9)).isEqualTo(waited);
    assertThat(storage.stamp(SlowWriterPriority.MARKER)).isEmpty();
    slow.afterCommit();
  }

  @Test
  void aKilledWriterGetsATenthOfTheTimeThatItAskedFor(@TempDir Path folder) {
    var storage = new LocalStorage(folder);
    var paused = new AtomicLong();
    var fast = new SlowWriterPriority(storage, paused::addAndGet);
    storage.putIfAbsent(SlowWriterPriority.MARKER, new byte[300]);
    storage.putIfAbsent(SlowWriterPriority.PULSE, new byte[0]);

    for (int i = 0; i < 16; i++) {
      fast.beforeCommit();
    }

    assertThat(Math.round(paused.get() / 1e9)).isLessThanOrEqualTo(35);
    assertThat(storage.list("")).noneMatch(name -> name.startsWith("slow-writer"));
  }
}
