package dev.deltaforge.connect.intake;

import java.util.Arrays;

/**
 * How long a source rests after a look that found nothing, so that a folder of millions of old
 * files takes a fifth of a core at most. It goes by the quickest of the last looks, since a slow
 * one may only have waited out a fault. Thread-safe.
 */
final class PollBackoff {
  private static final int REST_TO_WORK = 4;
  private static final int LOOKS = 16;

  private final long[] nanos = new long[LOOKS];
  private int next;

  synchronized long nanosAfter(long lookNanos) {
    nanos[next] = lookNanos;
    next = (next + 1) % LOOKS;
    return REST_TO_WORK * Arrays.stream(nanos).min().orElseThrow();
  }
}
