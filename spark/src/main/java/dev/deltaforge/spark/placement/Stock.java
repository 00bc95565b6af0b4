package dev.deltaforge.spark.placement;

import dev.deltaforge.engine.exchange.Lanes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which files each executor's cache should hold, and has yet to be told of. Thread-safe. */
public final class Stock {
  /** Of a file that spans more lanes, each would use too little. */
  private static final int MOST_LANES = 2;

  private List<HomeFile> files = List.of();
  private Homes dealtTo;
  private final Map<String, List<HomeFile>> untold = new HashMap<>();

  /** Replaces the files. */
  public synchronized void want(List<HomeFile> files) {
    this.files = files;
    dealtTo = null;
  }

  synchronized boolean isEmpty() {
    return files.isEmpty();
  }

  /** Returns all of an executor's files if they may have changed since it last asked, else none. */
  synchronized List<HomeFile> newsFor(String executor, Homes homes) {
    if (dealtTo != homes) {
      deal(homes);
    }
    List<HomeFile> news = untold.remove(executor);
    return news == null ? List.of() : news;
  }

  private void deal(Homes homes) {
    dealtTo = homes;
    untold.clear();
    Lanes lanes = homes.lanes();
    for (HomeFile file : files) {
      int first = lanes.of(file.firstPartition());
      int last = lanes.of(file.lastPartition());
      for (int lane = first; lane <= last && last - first < MOST_LANES; lane++) {
        homes.executors(lane, lanes.count()).stream()
            .findFirst()
            .ifPresent(home -> untold.computeIfAbsent(home, id -> new ArrayList<>()).add(file));
      }
    }
  }
}
