package dev.deltaforge.spark.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The room that the executors have for shuffle output. Thread-safe. */
public final class DiskSpace {
  private final Map<String, Disk> disks = new ConcurrentHashMap<>();

  /** The executors of one host get the same local directories, and so share their room. */
  private record Disk(String host, long freeBytes) {}

  public void hasFree(String executor, String host, long bytes) {
    disks.put(executor, new Disk(host, bytes));
  }

  /** Returns whether each executor has room for its share of so many bytes more. */
  public boolean haveRoomFor(long bytes) {
    return room() >= bytes;
  }

  /** Returns the most bytes of which each executor has room for an equal share. */
  public long room() {
    List<Disk> all = List.copyOf(disks.values());
    Map<String, Long> sharers = all.stream().collect(groupingBy(Disk::host, counting()));
    var free =
        all.stream().mapToLong(it -> it.freeBytes / sharers.get(it.host)).summaryStatistics();
    return (long) ((double) free.getMin() * Math.max(1, free.getCount()));
  }

  void forget(String executor) {
    disks.remove(executor);
  }
}
