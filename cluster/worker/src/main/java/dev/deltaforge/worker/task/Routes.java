package dev.deltaforge.worker.task;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The second place of each piece that one attempt makes: the worker that it is pushed to.
 *
 * <p>Among a few workers, that is the one that will read it. Among many, n workers would have n²
 * links and parcels. So the shards are cut into about √n groups of neighbours, and one worker of
 * each group takes all the pieces for that group, and later passes them on.
 *
 * @param places one for each group of shards, or null where there is no other worker
 */
public record Routes<T>(List<T> places, int shards) implements Serializable {
  /** Returns routes that lead nowhere. */
  public static <T> Routes<T> none(int shards) {
    List<T> nowhere = new ArrayList<>();
    nowhere.add(null);
    return new Routes<>(nowhere, shards);
  }

  public T placeOf(int shard) {
    return places.get(groupOf(shard));
  }

  public int groupOf(int shard) {
    return shard * places.size() / shards;
  }

  public <U> Routes<U> map(Function<T, U> name) {
    List<U> named = new ArrayList<>(places.size());
    places.forEach(place -> named.add(place == null ? null : name.apply(place)));
    return new Routes<>(named, shards);
  }
}
