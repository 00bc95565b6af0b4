package dev.deltaforge.engine.watch;

import java.util.function.BooleanSupplier;

/** Marks a check of the engine's own on the stack, so that no record is charged for its time. */
public final class Uncharged {
  private Uncharged() {}

  public static boolean test(BooleanSupplier check) {
    return check.getAsBoolean();
  }

  /** Allocates nothing. */
  static boolean isIn(StackTraceElement[] stack) {
    for (StackTraceElement frame : stack) {
      if (frame.getClassName().equals(Uncharged.class.getName())) {
        return true;
      }
    }
    return false;
  }
}
