package dev.deltaforge.errors;

import java.util.Optional;
import java.util.function.Supplier;

/**
 * Tells data that is lost from data that cannot be read now. Code that goes on without a file asks
 * here, and catches nothing itself, so that an outage goes up to whoever tries again.
 */
public final class Damage {
  private Damage() {}

  /** Returns whether a failure shows that stored data is missing, cut short or wrong. */
  public static boolean isShownBy(DeltaForgeException failure) {
    return failure.code().blame() == ErrorCode.Blame.DATA;
  }

  /** Returns what was read, or nothing if that is damaged or null. Throws any other failure. */
  public static <T> Optional<T> unlessDamaged(Supplier<T> read) {
    try {
      return Optional.ofNullable(read.get());
    } catch (DeltaForgeException e) {
      require(e);
      return Optional.empty();
    }
  }

  /** Runs a check, and returns the damage that it found, if any. Throws any other failure. */
  public static Optional<DeltaForgeException> foundBy(Runnable check) {
    try {
      check.run();
      return Optional.empty();
    } catch (DeltaForgeException e) {
      require(e);
      return Optional.of(e);
    }
  }

  /** Throws a caught failure again, unless it shows damage. */
  public static void require(DeltaForgeException failure) {
    if (!isShownBy(failure)) {
      throw failure;
    }
  }
}
