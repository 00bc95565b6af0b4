package dev.deltaforge.spark.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Deals out pieces of files to lanes whose homes hold a replica, so that they cross no network. No
 * lane gets more than it would if they were dealt in turn.
 */
public final class Readers {
  private static final int NONE = -1;

  private Readers() {}

  /**
   * Returns the lane for each piece.
   *
   * @param holders of each piece, the hosts that have it
   * @param homes of each lane, the hosts that run it
   */
  public static int[] choose(List<Set<String>> holders, List<List<String>> homes) {
    Map<String, List<Integer>> lanesAt = new HashMap<>();
    for (int lane = 0; lane < homes.size(); lane++) {
      for (String host : homes.get(lane)) {
        lanesAt.computeIfAbsent(host, first -> new ArrayList<>()).add(lane);
      }
    }
    int most = (holders.size() + homes.size() - 1) / homes.size();
    int[] counts = new int[homes.size()];
    Comparator<Integer> leastBusy = Comparator.comparingInt(lane -> counts[lane]);
    int[] lanes = new int[holders.size()];
    for (int piece = 0; piece < lanes.length; piece++) {
      lanes[piece] =
          holders.get(piece).stream()
              .flatMap(host -> lanesAt.getOrDefault(host, List.of()).stream())
              .filter(lane -> counts[lane] < most)
              .min(leastBusy)
              .orElse(NONE);
      if (lanes[piece] != NONE) {
        counts[lanes[piece]]++;
      }
    }
    for (int piece = 0; piece < lanes.length; piece++) {
      if (lanes[piece] == NONE) {
        lanes[piece] = IntStream.range(0, counts.length).boxed().min(leastBusy).orElseThrow();
        counts[lanes[piece]]++;
      }
    }
    return lanes;
  }
}
