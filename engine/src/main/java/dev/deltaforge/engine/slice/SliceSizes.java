package dev.deltaforge.engine.slice;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.NoRoom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a size of slices with which some work succeeds. The bytes of its records are only a guess
 * at what it shuffles, so work that fills a scratch disk is tried again in smaller slices.
 *
 * <p>But slices pass through states that the whole never has, and retract each other's rows. If
 * that may be why they fail, the work is tried in one piece.
 *
 * @param wholeBytes the size of the work's records
 * @param firstBytes the size to try first, which is no less than that if it needs no slices
 * @param isFull whether the work in one piece retracts nothing
 */
public record SliceSizes(long wholeBytes, long firstBytes, boolean isFull) {
  private static final Logger LOG = LoggerFactory.getLogger(SliceSizes.class);
  private static final int SHRINKING = 4;

  /** A disk that something else has filled must not cut the work into thousands of slices. */
  private static final int MOST_SHRINKS = 3;

  /** Returns the result of the first try that succeeds. */
  public <T> T search(Supplier<T> inOnePiece, LongFunction<T> inSlicesOf) {
    boolean beginsWhole = firstBytes >= wholeBytes;
    long bytes = Math.min(firstBytes, wholeBytes);
    for (int shrinks = 0; ; shrinks++, bytes /= SHRINKING) {
      try {
        return beginsWhole && shrinks == 0 ? inOnePiece.get() : inSlicesOf.apply(bytes);
      } catch (DeltaForgeException e) {
        boolean cannotRetract =
            isFull
                && (e.code() == ErrorCode.NON_DETERMINISTIC || e.code() == ErrorCode.AUDIT_FAILED);
        if (lacksScratch(e) && shrinks < MOST_SHRINKS && bytes >= SHRINKING) {
          LOG.warn("The run takes slices of {} bytes. {}", bytes / SHRINKING, e.getMessage());
        } else if (!beginsWhole && (lacksScratch(e) || cannotRetract)) {
          LOG.warn("The run starts again without slices. {}", e.getMessage());
          return inOnePiece.get();
        } else {
          throw e;
        }
      }
    }
  }

  /** The other full disk is the store's, of which smaller slices need no less. */
  public static boolean lacksScratch(DeltaForgeException failure) {
    return failure.code() == ErrorCode.UNAVAILABLE
        && !(failure instanceof DiskFullException)
        && NoRoom.explains(failure);
  }
}
