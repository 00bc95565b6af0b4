package dev.deltaforge.engine.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SuspectTest {
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aTaskIsHeldAfterACollectionAndGoesOnThoughTheWatchdogNeverComes()
      throws InterruptedException {
    AtomicBoolean isUnderWay = new AtomicBoolean(true);
    AtomicLong steps = new AtomicLong();
    Thread task =
        new Thread(
            () -> {
              while (isUnderWay.get()) {
                steps.incrementAndGet();
              }
            });
    task.start();
    List<Long> whileHeld = new CopyOnWriteArrayList<>();
    IntSupplier noSamples =
        () -> {
          whileHeld.add(steps.get());
          return 0;
        };
    try {
      new Suspect(task, Long.MIN_VALUE, isUnderWay::get, noSamples).follow();
      System.gc();

      while (whileHeld.size() < 20 || steps.get() == whileHeld.get(19)) {
        Thread.sleep(1);
      }
    } finally {
      isUnderWay.set(false);
    }
    task.join();

    assertThat(whileHeld.get(19)).isEqualTo(whileHeld.get(1));
  }
}
