package dev.deltaforge.engine.exchange;

import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Merge;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of sorted {@link Bag}s, sorted and summed. The bags of one prefix at a time are summed
 * in a hash table, so only different rows are sorted. A table that grows too big is spilled as a
 * sorted run, and the runs are merged.
 */
final class UnpackedBags extends Cursor {
  /** Each run holds up to a block in memory, so this many are merged into one. */
  private static final int MOST_RUNS = 16;

  private final Cursor bags;
  private final long tableBytes;
  private final Spool spool;
  private final int blockBytes;
  private final SuffixTable table = new SuffixTable();
  private Cursor suffixes = Merge.of(List.of());
  private int prefixLength;
  private boolean hasBag;

  UnpackedBags(Cursor bags, long tableBytes, Spool spool, int blockBytes) {
    this.bags = bags;
    this.tableBytes = tableBytes;
    this.spool = spool;
    this.blockBytes = blockBytes;
    this.hasBag = bags.next();
  }

  @Override
  public boolean next() {
    shared = Integer.MAX_VALUE;
    while (!suffixes.next()) {
      if (!hasBag) {
        return false;
      }
      shared = Math.min(shared, bags.shared());
      sumNextPrefix();
    }
    int kept = suffixes.shared();
    shared = Math.min(shared, prefixLength + kept);
    extend(prefixLength + kept, suffixes.row(), kept, suffixes.length() - kept);
    weight = suffixes.weight();
    return true;
  }

  private void sumNextPrefix() {
    prefixLength = Bag.prefixLength(bags.row(), bags.length());
    extend(0, bags.row(), 0, prefixLength);
    List<Cursor> runs = new ArrayList<>();
    do {
      if (table.size() > tableBytes) {
        spill(runs);
      }
      table.addAll(bags.row(), prefixLength, Bag.endOfSuffixes(bags.length()), bags.weight());
      hasBag = bags.next();
    } while (hasBag && bags.shared() >= prefixLength);
    runs.add(table.drain());
    suffixes = runs.size() == 1 ? runs.get(0) : Merge.of(runs);
  }

  private void spill(List<Cursor> runs) {
    Cursor sorted = table.drain();
    if (runs.size() == MOST_RUNS) {
      runs.add(sorted);
      sorted = Merge.of(runs);
      runs.clear();
    }
    runs.add(SpooledRows.of(sorted, spool, blockBytes).cursor());
  }
}
