package dev.deltaforge.spark.fetch;

import dev.deltaforge.spark.fetch.Errand.Status;
import dev.deltaforge.spark.fetch.Errand.Step;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.spark.util.Utils;

/** The asker's side of an {@link Errand}. */
final class ThroughHelper implements Way {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(200);

  /** The helper was reached, and says that it could not get the block. */
  static final class HelperFailed extends IOException {
    private static final long serialVersionUID = 1;

    HelperFailed(Peer helper) {
      super(helper + " could not fetch it either");
    }
  }

  private final Transport transport;
  private final Peer helper;
  private final Errand errand;
  private final File into;
  private volatile Status status = Status.SILENT;

  /** Takes a file for the block, or null to keep it in memory. */
  ThroughHelper(Transport transport, Peer helper, Errand errand, File into) {
    this.transport = transport;
    this.helper = helper;
    this.errand = errand;
    this.into = into;
  }

  @Override
  public Peer peer() {
    return helper;
  }

  /** Returns null for a replica, which stays with the helper, or if it is no longer wanted. */
  @Override
  public Download take(BooleanSupplier wanted) throws IOException {
    long ticket = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    transport.upload(helper, Step.ORDER.block(ticket), Utils.serialize(errand));
    long pauseNanos = FIRST_PAUSE.toNanos();
    while (status != Status.DONE && wanted.getAsBoolean()) {
      LockSupport.parkNanos(pauseNanos);
      pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos());
      Download answer = transport.fetch(helper, Step.STATUS.block(ticket), null);
      status = Status.values()[answer.data().nioByteBuffer().get()];
      if (status == Status.FAILED) {
        throw new HelperFailed(helper);
      }
    }
    return errand.isReplica() || !wanted.getAsBoolean()
        ? null
        : transport.fetch(helper, Step.RESULT.block(ticket), into);
  }

  @Override
  public boolean isMoving() {
    return status != Status.SILENT && transport.isReceivingFrom(helper);
  }
}
