package dev.deltaforge.engine.job;

import dev.deltaforge.errors.Product;

/**
 * What a process tells the others of its store, as in {@code 0.5.1 (protocol 2, state14)}. Two
 * releases work side by side if the part in brackets is the same.
 */
public final class Release {
  /** Must be raised with any change to a message between processes, or to the store's format. */
  private static final int PROTOCOL = 2;

  private static final String FIT =
      " (protocol " + PROTOCOL + ", " + JobIdentity.STATE_FORMAT + ")";

  public static final String OWN = Product.RELEASE + FIT;

  private Release() {}

  public static boolean fits(String other) {
    return other.endsWith(FIT);
  }
}
