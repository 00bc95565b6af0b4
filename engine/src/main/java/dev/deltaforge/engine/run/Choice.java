package dev.deltaforge.engine.run;

import dev.deltaforge.engine.report.Mode;

/** A mode, and why. {@code AUTO} leaves it open until the real delta is known. */
public record Choice(Mode mode, String reason) {
  public static Choice full(String reason) {
    return new Choice(Mode.FULL, reason);
  }

  public boolean isFull() {
    return mode == Mode.FULL;
  }

  boolean isOpen() {
    return mode == Mode.AUTO;
  }
}
