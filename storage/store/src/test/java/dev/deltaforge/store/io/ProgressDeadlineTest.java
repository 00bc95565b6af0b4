package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ProgressDeadlineTest {
  private final AtomicLong progress = new AtomicLong();
  private final AtomicLong stalls = new AtomicLong();
  private final ProgressDeadline deadline =
      ProgressDeadline.start(Duration.ofDays(100), progress::get, stalls::incrementAndGet);

  @AfterEach
  void close() {
    deadline.close();
  }

  @Test
  void slowWorkIsLateOnlyOnceItStops() {
    for (int step = 0; step < 100; step++) {
      look(ProgressDeadline.LOOKS - 1);
      progress.incrementAndGet();
    }
    assertThat(stalls).hasValue(0);

    look(3 * ProgressDeadline.LOOKS);
    assertThat(stalls).hasValue(1);
  }

  @Test
  void workThatHasEndedIsNotLate() {
    deadline.close();
    look(3 * ProgressDeadline.LOOKS);
    assertThat(stalls).hasValue(0);
  }

  private void look(int times) {
    for (int i = 0; i < times; i++) {
      deadline.look();
    }
  }
}
