package dev.deltaforge.errors;

/** What processes tell each other of themselves. */
public final class Product {
  /** Servers and executors work together only if they have the same. */
  public static final String RELEASE = "0.3.1";

  private Product() {}
}
