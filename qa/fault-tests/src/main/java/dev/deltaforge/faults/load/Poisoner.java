package dev.deltaforge.faults.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.history.Event.Kind;
import dev.deltaforge.faults.oracle.Json;
import dev.deltaforge.faults.oracle.Poison;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Submits the {@link Poison} page, or releases it, and leaves it to the servers to get past it. At
 * times it fixes the page while a run is still stuck on it.
 *
 * <p>By design, a backup's own run and the first run after a deployment quarantine nothing. So
 * those admin tasks take turns with this client.
 */
final class Poisoner {
  private static final Duration TIME_TO_GET_A_TURN = Duration.ofSeconds(20);
  private static final int LATEST_FIX_MILLIS = 3000;
  private static final String FIXED = Json.write(Map.of("url", Poison.URL, "html", "mended"));

  private final Sender sender;
  private final Reads reads;
  private final Random random;
  private final Semaphore turn = new Semaphore(1, true);
  private final AtomicLong poisonings = new AtomicLong();
  private final AtomicLong contained = new AtomicLong();
  private final AtomicInteger removersUnderWay = new AtomicInteger();
  private boolean pending;
  private volatile boolean undisturbed;

  Poisoner(Sender sender, Reads reads, Random random) {
    this.sender = sender;
    this.reads = reads;
    this.random = random;
  }

  void step() {
    if (!pending && Uninterruptibles.tryAcquireUninterruptibly(turn, TIME_TO_GET_A_TURN)) {
      pending = true;
      undisturbed = poisonings.get() % 2 == 0;
      if (undisturbed) {
        // One that began earlier would remove the page all the same.
        Clock.within(TIME_TO_GET_A_TURN, () -> removersUnderWay.get() == 0);
      }
      poison();
    }
    finish();
  }

  /** Returns once a version is published that is past the latest poisoning. */
  void finish() {
    if (pending) {
      sender.settle();
      run();
      if (reads.quarantined().containsKey(Poison.URL)) {
        contained.incrementAndGet();
      }
      pending = false;
      undisturbed = false;
      turn.release();
    }
  }

  /** Does an admin task while no poison is pending, or throws as if it had no answer. */
  void inTurn(Runnable task) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(turn, TIME_TO_GET_A_TURN)) {
      throw new Calls.Unanswered(0);
    }
    try {
      task.run();
    } finally {
      turn.release();
    }
  }

  /**
   * Returns an admin task that is skipped every other time that the page is made live. A rollback
   * or a snapshot removes the page, and on a slow system one of them would nearly always come
   * before the quarantine.
   */
  Runnable sparing(Runnable task) {
    return () -> {
      removersUnderWay.incrementAndGet();
      try {
        if (!undisturbed) {
          task.run();
        }
      } finally {
        removersUnderWay.decrementAndGet();
      }
    };
  }

  /** Returns how often the page was found in quarantine after a poisoning. */
  long contained() {
    return contained.get();
  }

  /** Returns how often the page has been made live. */
  long poisonings() {
    return poisonings.get();
  }

  private void poison() {
    // A deployment may have ended without a run of its job.
    run();
    String fingerprint = reads.quarantined().get(Poison.URL);
    if (fingerprint != null && random.nextBoolean()) {
      sender.mark(Kind.RELEASE, Poison.LINE, fingerprint);
    } else {
      if (fingerprint != null && random.nextInt(4) > 0) {
        sender.submit(FIXED);
      }
      sender.submit(Poison.LINE);
    }
    poisonings.incrementAndGet();
    if (!undisturbed && random.nextBoolean()) {
      Clock.pause(random.nextInt(LATEST_FIX_MILLIS));
      sender.submit(FIXED);
    }
  }

  private void run() {
    reads.calls().run(reads.server().get(), "auto");
  }
}
