package dev.deltaforge.worker.leader;

import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.io.PackName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Assigns input splits to shards whose workers hold a replica of them, so that they cross no
 * network. No shard gets more splits than it would by round robin.
 */
public final class ReadLocality {
  private static final int NONE = -1;

  private ReadLocality() {}

  /**
   * As {@link #choose(List, List)}, but small uploads without a local replica swap shards, so that
   * each pack has few readers. In a bucket, every reader of a pack costs a request.
   */
  public static int[] choose(
      List<FilePosition> splits, List<Set<String>> holders, List<List<String>> hosts) {
    int[] shards =
        choose(holders, hosts, i -> sharesAPack(splits.get(i)) ? splits.get(i).path() : i);
    List<Integer> packed =
        IntStream.range(0, shards.length)
            .filter(split -> holders.get(split).isEmpty() && sharesAPack(splits.get(split)))
            .boxed()
            .sorted(Comparator.comparing(split -> splits.get(split).path()))
            .toList();
    int[] inOrder = packed.stream().mapToInt(split -> shards[split]).sorted().toArray();
    for (int i = 0; i < inOrder.length; i++) {
      shards[packed.get(i)] = inOrder[i];
    }
    return shards;
  }

  /**
   * Returns the shard for each split.
   *
   * @param holders for each split, the hosts that have a replica
   * @param hosts for each shard, the hosts that run it
   */
  static int[] choose(List<Set<String>> holders, List<List<String>> hosts) {
    return choose(holders, hosts, split -> split);
  }

  /** The splits of one pack stay together while their shard has room, so it is opened once. */
  private static int[] choose(
      List<Set<String>> holders, List<List<String>> hosts, IntFunction<Object> packOf) {
    Map<Object, Integer> readers = new HashMap<>();
    Map<String, List<Integer>> shardsAt = new HashMap<>();
    for (int shard = 0; shard < hosts.size(); shard++) {
      for (String host : hosts.get(shard)) {
        shardsAt.computeIfAbsent(host, first -> new ArrayList<>()).add(shard);
      }
    }
    int most = (holders.size() + hosts.size() - 1) / hosts.size();
    int[] counts = new int[hosts.size()];
    Comparator<Integer> leastBusy = Comparator.comparingInt(shard -> counts[shard]);
    int[] shards = new int[holders.size()];
    for (int split = 0; split < shards.length; split++) {
      int reader = readers.getOrDefault(packOf.apply(split), NONE);
      shards[split] =
          holders.get(split).stream()
              .flatMap(host -> shardsAt.getOrDefault(host, List.of()).stream())
              .filter(shard -> counts[shard] < most)
              .min(
                  Comparator.comparing((Integer shard) -> shard != reader).thenComparing(leastBusy))
              .orElse(NONE);
      if (shards[split] != NONE) {
        readers.put(packOf.apply(split), shards[split]);
        counts[shards[split]]++;
      }
    }
    for (int split = 0; split < shards.length; split++) {
      if (shards[split] == NONE) {
        shards[split] = IntStream.range(0, counts.length).boxed().min(leastBusy).orElseThrow();
        counts[shards[split]]++;
      }
    }
    return shards;
  }

  private static boolean sharesAPack(FilePosition split) {
    return PackName.of(split.path()).filter(pack -> pack.members() > 1).isPresent();
  }
}
