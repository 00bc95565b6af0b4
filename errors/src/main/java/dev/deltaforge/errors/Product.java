package dev.deltaforge.errors;

/** The name of this release. */
public final class Product {
  public static final String RELEASE = "0.5.0";

  private Product() {}
}
