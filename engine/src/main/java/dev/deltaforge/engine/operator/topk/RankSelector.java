package dev.deltaforge.engine.operator.topk;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Finds the n-th smallest of many ranks, while holding only a few of them. */
final class RankSelector {
  private final TreeMap<byte[], Long> copies = new TreeMap<>(Arrays::compareUnsigned);
  private final long place;
  private final long room;
  private byte[] last;

  /** Looks for the rank in that place, counted from 1, once so many have been retracted. */
  RankSelector(long place, long retracted) {
    this.place = place;
    this.room = place + retracted;
  }

  /** Counts a rank. One that is retracted must have been added before. */
  void add(RankedRows ranked, int row) {
    if (last != null && ranked.ranksAfter(row, last)) {
      return;
    }
    copies.merge(ranked.rank(row), (long) ranked.weight(row), Long::sum);
    if (copies.size() > room) {
      copies.pollLastEntry();
      last = copies.lastKey();
    }
  }

  /** Returns the rank, unless there are too few. */
  Optional<byte[]> find() {
    long seen = 0;
    for (Map.Entry<byte[], Long> entry : copies.entrySet()) {
      seen += entry.getValue();
      if (seen >= place) {
        return Optional.of(entry.getKey());
      }
    }
    return Optional.empty();
  }
}
