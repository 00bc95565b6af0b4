package dev.deltaforge.engine.exchange;

import dev.deltaforge.store.sorted.Cursor;
import java.util.function.Consumer;

/**
 * Of sorted bags, those after the first few of each prefix. A sender sums their rows before it
 * sends them, as a combiner would. The first few go to a consumer as the cursor passes them.
 */
final class SurplusBags extends Cursor {
  private final Cursor bags;
  private final int bagsPerPrefix;
  private final Consumer<Cursor> firstBags;
  private int seenOfPrefix;

  SurplusBags(Cursor bags, int bagsPerPrefix, Consumer<Cursor> firstBags) {
    this.bags = bags;
    this.bagsPerPrefix = bagsPerPrefix;
    this.firstBags = firstBags;
  }

  @Override
  public boolean next() {
    for (int leastShared = Integer.MAX_VALUE; bags.next(); firstBags.accept(bags)) {
      leastShared = Math.min(leastShared, bags.shared());
      if (bags.shared() < Bag.prefixLength(bags.row(), bags.length())) {
        seenOfPrefix = 0;
      }
      if (++seenOfPrefix > bagsPerPrefix) {
        standOn(bags);
        shared = leastShared;
        return true;
      }
    }
    return false;
  }
}
