package dev.deltaforge.cli;

import java.util.stream.LongStream;

/**
 * The seeds of a random test: {@code -Dseed=N} gives one, and {@code -Dseeds=N} the first N. For a
 * class with the tag {@code seeded}, {@code qa/test --long} divides them over several JVMs.
 */
final class Seeds {
  private Seeds() {}

  static LongStream of(int everyday, int all) {
    Long only = Long.getLong("seed");
    int count = Integer.getInteger("seeds", Boolean.getBoolean("allSeeds") ? all : everyday);
    int shares = Integer.getInteger("seedShares", 1);
    int share = Integer.getInteger("seedShare", 0);
    return only != null
        ? LongStream.of(only)
        : LongStream.range(0, count).filter(seed -> seed % shares == share);
  }
}
