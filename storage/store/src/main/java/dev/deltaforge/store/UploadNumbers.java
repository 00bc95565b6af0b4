package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchLog;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;

/**
 * Numbers uploads by the time at which they begin. Thread-safe.
 *
 * <p>Clean-up fences off the uploads that began over a day ago. On a machine whose clock is days
 * behind, those would be all that it meets under way. So once the fence has come close to this
 * clock, the storage's clock is used.
 */
final class UploadNumbers {
  private static final long CLOSE_MILLIS = Duration.ofHours(12).toMillis();
  private static final long MILLIS_BETWEEN_LOOKS = Duration.ofMinutes(10).toMillis();

  private final Storage storage;
  private final BatchLog batches;
  private final Clock clock;
  private volatile Look last = new Look(0, 0);

  /** At this time by the own clock, the storage's was so far ahead. */
  private record Look(long time, long lag) {}

  UploadNumbers(Storage storage, BatchLog batches, Clock clock) {
    this.storage = storage;
    this.batches = batches;
    this.clock = clock;
  }

  long next() {
    long now = clock.millis();
    Look look = last;
    boolean mayLag = look.lag > CLOSE_MILLIS || batches.knownUploadFence() > now - CLOSE_MILLIS;
    if (mayLag && Math.abs(now - look.time) > MILLIS_BETWEEN_LOOKS) {
      try {
        long ofStorage = StorageClock.read(storage).map(Instant::toEpochMilli).orElse(now);
        look = new Look(now, ofStorage - now);
        last = look;
      } catch (DeltaForgeException e) {
        // The upload itself meets whatever lasts.
        return Math.max(now, batches.lowestUploadNumber());
      }
    }
    return Math.max(look.lag > CLOSE_MILLIS ? now + look.lag : now, batches.lowestUploadNumber());
  }
}
