package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.shuffle.RowList;
import java.io.Serializable;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The part of an operator's work that a backfill needs. Rows go only to the steps that start empty,
 * and the sets that are kept must not be written again.
 *
 * @param channels the channels that take its rows, or null for all
 * @param keptSets those of its sets that are complete already
 * @param runsAllMaps whether it must also run the maps whose rows are dropped. An input must,
 *     because it saves a hash of all that a record maps to
 */
public record BackfillScope(BitSet channels, Set<String> keptSets, boolean runsAllMaps)
    implements Serializable {
  public static final BackfillScope ALL = new BackfillScope(null, Set.of(), true);

  /** Returns whether to run a chain of maps that ends in these channels. */
  public boolean needsRowsFor(Supplier<List<Integer>> ends) {
    return runsAllMaps || ends.get().stream().anyMatch(channels::get);
  }

  public boolean keeps(String set) {
    return keptSets.contains(set);
  }

  RowOutput filter(RowOutput next) {
    return new RowOutput() {
      @Override
      public void send(int channel, int via, RowWriter row, long weight) {
        if (channels.get(via)) {
          next.send(channel, via, row, weight);
        }
      }

      @Override
      public void send(RowList list) {
        if (channels.get(list.via())) {
          next.send(list);
        }
      }
    };
  }
}
