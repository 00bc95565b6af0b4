package dev.deltaforge.shuffle.fetch;

import dev.deltaforge.shuffle.fetch.RelayRequest.Status;
import dev.deltaforge.shuffle.fetch.RelayRequest.Step;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.spark.util.Utils;

/** The asker's side of a {@link RelayRequest}. */
final class RelayedAttempt implements Attempt {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(200);

  /** The relay was reached, and says that it could not get the block. */
  static final class RelayFailed extends IOException {
    private static final long serialVersionUID = 1;

    RelayFailed(Peer relay) {
      super(relay + " could not fetch it either");
    }
  }

  private final Transport transport;
  private final Peer relay;
  private final RelayRequest request;
  private final File into;
  private volatile Status status = Status.SILENT;

  /** Takes a file for the block, or null to keep it in memory. */
  RelayedAttempt(Transport transport, Peer relay, RelayRequest request, File into) {
    this.transport = transport;
    this.relay = relay;
    this.request = request;
    this.into = into;
  }

  @Override
  public Peer peer() {
    return relay;
  }

  /** Returns null for a replica, which stays with the relay, or if it is no longer wanted. */
  @Override
  public Download take(BooleanSupplier wanted) throws IOException {
    long ticket = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    transport.upload(relay, Step.ORDER.block(ticket), Utils.serialize(request));
    long pauseNanos = FIRST_PAUSE.toNanos();
    while (status != Status.DONE && wanted.getAsBoolean()) {
      LockSupport.parkNanos(pauseNanos);
      pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos());
      Download answer = transport.fetch(relay, Step.STATUS.block(ticket), null);
      status = Status.values()[answer.data().nioByteBuffer().get()];
      if (status == Status.FAILED) {
        throw new RelayFailed(relay);
      }
    }
    return request.isReplica() || !wanted.getAsBoolean()
        ? null
        : transport.fetch(relay, Step.RESULT.block(ticket), into);
  }

  @Override
  public boolean isMoving() {
    return status != Status.SILENT && transport.isReceivingFrom(relay);
  }
}
