package dev.deltaforge.faults.load;

import dev.deltaforge.faults.history.Event.Head;
import dev.deltaforge.faults.history.Event.HeldBack;
import dev.deltaforge.faults.history.Event.Kind;
import dev.deltaforge.faults.history.Event.TooOld;
import dev.deltaforge.faults.product.Deployment;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/** Rolls back to recent versions, and at times cleans up hard while the rollback is pending. */
final class RollbackClient {
  private static final int OLDEST_VERSIONS = 8;

  /** Under load an unconfirmed rollback gets in only if it hits a moment with nothing pending. */
  private static final int UNCONFIRMED_TRIES = 4;

  private final Sender sender;
  private final Reads reads;
  private final Calls calls;
  private final Random random;
  private final AtomicLong accepted = new AtomicLong();

  RollbackClient(Sender sender, Reads reads, Random random) {
    this.sender = sender;
    this.reads = reads;
    this.calls = reads.calls();
    this.random = random;
  }

  void step() {
    sender.settle();
    long version = Math.max(1, calls.newestVersion() - random.nextInt(OLDEST_VERSIONS));
    Head to = reads.describe(version).head();
    reads.input(to);
    if (random.nextInt(8) == 0) {
      // The version will mostly have expired by the time that the rollback arrives.
      cleanUp(2);
    }
    Optional<Long> place = Optional.empty();
    for (int tries = 0; tries < UNCONFIRMED_TRIES && place.isEmpty(); tries++) {
      place = sender.rollBack(Kind.UNCONFIRMED_ROLLBACK, to);
    }
    place = place.or(() -> sender.rollBack(Kind.ROLLBACK, to));
    if (place.isEmpty()) {
      calls.record(new TooOld(version, cleanUp(Deployment.KEPT_VERSIONS)));
      return;
    }
    if (random.nextBoolean()) {
      long oldestKept = cleanUp(2);
      if (calls.status(calls.anyServer()).head().inputVersion() < place.get()) {
        calls.record(new HeldBack(version, oldestKept));
      }
    }
    reads.input(calls.run(calls.anyServer(), "auto"));
    accepted.incrementAndGet();
  }

  /** Returns how many rollbacks have been seen through to the input that they led to. */
  long accepted() {
    return accepted.get();
  }

  /** Returns the oldest version that is still kept. It counts from whichever is the newest. */
  private long cleanUp(int keep) {
    return calls
        .post(
            calls.anyServer(),
            "/v1/cleanups?keep=" + keep,
            "",
            "DeltaForge-Up-To",
            Integer.toString(Integer.MAX_VALUE))
        .json()
        .required("oldest_kept")
        .asLong();
  }
}
