package dev.deltaforge.spark.placement;

import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.store.io.Folders;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Which files each executor's cache should hold, and has yet to be told of. Thread-safe. */
public final class Stock {
  /** Of a file that spans more lanes, each would use too little. */
  private static final int MOST_LANES = 2;

  /**
   * One executor's files.
   *
   * @param own those of the lanes that it runs
   * @param reserve those of lanes that it may have to take over. Kept input is left out, as it is
   *     large and seldom probed
   */
  public record Share(List<HomeFile> own, List<HomeFile> reserve) implements Serializable {
    static final Share NONE = new Share(List.of(), List.of());

    public boolean isEmpty() {
      return own.isEmpty() && reserve.isEmpty();
    }

    /** Returns the reserve, or none if it might push the others out of a cache of this size. */
    public List<HomeFile> reserveWithin(long cacheBytes) {
      long bytes = Stream.concat(own.stream(), reserve.stream()).mapToLong(HomeFile::length).sum();
      return bytes <= cacheBytes / 2 ? reserve : List.of();
    }
  }

  private List<HomeFile> files = List.of();
  private Homes dealtTo;
  private final Map<String, Share> untold = new HashMap<>();

  /** Replaces the files. */
  public synchronized void want(List<HomeFile> files) {
    this.files = files;
    dealtTo = null;
  }

  synchronized boolean isEmpty() {
    return files.isEmpty();
  }

  /** Returns all of an executor's files if they may have changed since it last asked, else none. */
  synchronized Share newsFor(String executor, Homes homes) {
    if (dealtTo != homes) {
      deal(homes);
    }
    Share news = untold.remove(executor);
    return news == null ? Share.NONE : news;
  }

  private void deal(Homes homes) {
    dealtTo = homes;
    untold.clear();
    Lanes lanes = homes.lanes();
    for (HomeFile file : files) {
      int first = lanes.of(file.firstPartition());
      int last = lanes.of(file.lastPartition());
      for (int lane = first; lane <= last && last - first < MOST_LANES; lane++) {
        List<String> home = homes.executors(lane, lanes.count());
        shareOf(home).ifPresent(share -> share.own().add(file));
        if (Folders.isDerived(file.path())) {
          Stream.of(homes.understudy(lane, lanes.count()), homes.heir(lane))
              .filter(other -> !other.equals(home))
              .forEach(other -> shareOf(other).ifPresent(share -> share.reserve().add(file)));
        }
      }
    }
  }

  /** A worker's executors share a cache, which the first of them fills. */
  private Optional<Share> shareOf(List<String> executors) {
    return executors.stream()
        .findFirst()
        .map(
            first ->
                untold.computeIfAbsent(
                    first, id -> new Share(new ArrayList<>(), new ArrayList<>())));
  }
}
