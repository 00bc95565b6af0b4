package dev.deltaforge.engine.cost;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.store.model.State;
import java.util.List;
import java.util.Map;

/**
 * The machines that were slow in the last large full run. Each stage of a small run waits for its
 * slowest worker, so a runner prefers other machines where it has enough.
 *
 * <p>Only a full run rates them. Its tasks do not depend on caches, and once it is published a
 * shard can move at no cost, since every cache must be filled anew. The rating is part of the state
 * that the run makes, so it counts only if that is published, and all servers agree on it.
 */
public record SlowHosts(List<String> names) {
  private static final Note<SlowHosts> NOTE = Note.lasting("slow hosts", Codec.of(SlowHosts.class));
  private static final double SLOWER_THAN_MEDIAN = 1.1;

  public static SlowHosts of(State state) {
    return NOTE.readFrom(state).orElse(new SlowHosts(List.of()));
  }

  /**
   * Returns the state with a new rating, or with the old one if no host was timed.
   *
   * @param paces the time of each host's tasks, as a multiple of the usual time
   */
  public static State rate(State state, Map<String, Double> paces) {
    if (paces.isEmpty()) {
      return state;
    }
    double median = paces.values().stream().sorted().toList().get(paces.size() / 2);
    List<String> slow =
        paces.keySet().stream()
            .filter(host -> paces.get(host) > SLOWER_THAN_MEDIAN * median)
            .sorted()
            .toList();
    return NOTE.savedIn(state, new SlowHosts(slow));
  }
}
