package dev.deltaforge.engine.slice;

import java.util.Comparator;
import java.util.Optional;

/**
 * How far a {@link SlicedRun} has come.
 *
 * @param pieces how many of its {@link Pieces} are in the kept input
 * @param mapped how many shares of the kept input a full run has mapped
 * @param shares of how many, or 0 until it has mapped one
 */
record Position(int pieces, int mapped, int shares) {
  static final Position START = new Position(0, 0, 0);
  static final Comparator<Position> BY_PROGRESS =
      Comparator.<Position>comparingDouble(it -> (double) it.mapped / Math.max(1, it.shares))
          .thenComparingInt(Position::pieces);

  /** Reads a checkpoint's name, unless that lies on the way of another run. */
  static Optional<Position> named(String name, Pieces all) {
    String[] fields = name.split("-", 4);
    return Optional.of(
            new Position(
                Integer.parseInt(fields[0]),
                Integer.parseInt(fields[1]),
                Integer.parseInt(fields[2])))
        .filter(it -> it.pieces <= all.count() && it.nameIn(all).equals(name));
  }

  String nameIn(Pieces all) {
    return pieces + "-" + mapped + "-" + shares + "-" + all.keyOf(pieces);
  }
}
