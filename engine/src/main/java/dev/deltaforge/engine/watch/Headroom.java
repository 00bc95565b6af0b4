package dev.deltaforge.engine.watch;

import java.lang.ref.SoftReference;
import java.util.Arrays;

/**
 * A part of the heap that a job's code cannot take from the process's other threads.
 *
 * <p>An {@link OutOfMemoryError} strikes whoever allocates next, and few threads survive one. But
 * the JVM first clears all soft references, and the headroom is held by one. So when a job has
 * filled the heap, the other threads go on in the freed headroom. The job's own code {@linkplain
 * #check looks at the reference} whenever it allocates, and so it alone gets the error.
 */
final class Headroom {
  private static final long BYTES = Math.max(8 << 20, Math.min(32 << 20, Heap.MAX_BYTES / 32));

  /** Few, since each may cost a full collection in a crowded heap. */
  private static final int PIECES = 4;

  /** With its header, a piece must not spill into one more of G1's regions. */
  private static final int PIECE_BYTES = (int) (BYTES / PIECES) - 64;

  /** Not volatile: a thread that still sees an older reference finds it cleared, and locks. */
  private static SoftReference<byte[][]> held = new SoftReference<>(null);

  private static boolean wasHeld;
  private static volatile int refusals;

  private Headroom() {}

  /** Throws an {@link OutOfMemoryError} if the headroom is gone, and cannot be had again. */
  static void check() {
    if (held.get() == null) {
      restore(refusals);
    }
  }

  /** Returns how much of the heap it takes just now. */
  static long bytes() {
    return held.refersTo(null) ? 0 : BYTES;
  }

  /** The reference is also cleared after an idle time, and for one array that is too large. */
  private static synchronized void restore(int refusalsBefore) {
    // Those who waited here share a refusal, which has cost several full collections.
    if (held.refersTo(null) && (refusals != refusalsBefore || !take())) {
      refusals = refusalsBefore + 1;
      throw new OutOfMemoryError("Java heap space");
    }
  }

  /**
   * What was just freed always fits again, so this asks for twice as much and keeps half. It holds
   * the pieces softly from the start, so that it never fills the heap itself.
   */
  private static boolean take() {
    SoftReference<byte[][]> pieces = new SoftReference<>(new byte[2 * PIECES][]);
    for (int i = 0; i < (wasHeld ? 2 * PIECES : PIECES); i++) {
      if (!put(pieces, i, new byte[PIECE_BYTES])) {
        return false;
      }
    }
    byte[][] all = pieces.get();
    if (all == null) {
      return false;
    }
    Arrays.fill(all, PIECES, all.length, null);
    held = pieces;
    wasHeld = true;
    return true;
  }

  private static boolean put(SoftReference<byte[][]> pieces, int index, byte[] piece) {
    byte[][] all = pieces.get();
    if (all != null) {
      all[index] = piece;
    }
    return all != null;
  }
}
