package dev.deltaforge.protocol;

/** How far a consumer may fall behind. Past either bound, the store keeps nothing for it. */
public record ConsumerLimit(long versions, long seconds) {
  public static final ConsumerLimit DEFAULT = new ConsumerLimit(10_000, 24 * 3600);
}
