package dev.deltaforge.hdfs;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.store.io.Folders;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps small files on a few pipelines. Left to itself, HDFS sends each file through three random
 * DataNodes. On a large cluster nearly every write then pays for first contacts between machines,
 * and meets a DataNode whose code is still interpreted.
 *
 * <p>An upload goes to three of the hosts that will read it, if such a triple is idle, so a few
 * readers never hold a burst up. Any other file takes a pipeline that has just worked and is idle,
 * or else lets the NameNode choose a new one. A pipeline is dropped when a write on it fails, is
 * slow or is overtaken, and when it has had its share of bytes, so that disks fill evenly. All this
 * is only a request: the NameNode replaces a DataNode that is silent or full, or that would break
 * its rule on racks. Thread-safe.
 */
final class Pipelines {
  static final long MOST_BYTES = 128 << 20;

  /** What a tiny file counts as, so that a pipeline with a dead DataNode is not kept for long. */
  private static final int LEAST_BYTES = 256 << 10;

  /** A triple with a broken link would otherwise delay an upload again after every version. */
  static final int RENEWALS_TO_SIT_OUT = 64;

  private static final int WIDTH = 3;

  /** A DataNode that is this slow starts no twin, yet would delay hundreds of files in a row. */
  private final Duration slow;

  /** The one that was taken longest ago comes first. */
  private final List<Pipeline> toReaders = new ArrayList<>();

  /** Log entries have their own, so that they do not queue behind data. */
  private final Deque<Pipeline> idleForLogs = new ArrayDeque<>();

  private final Deque<Pipeline> idleForData = new ArrayDeque<>();

  /** A write counts as slow after a sixth of the time that would start its twin. */
  Pipelines(Duration hedgeAfter) {
    slow = hedgeAfter.dividedBy(6);
  }

  /**
   * Cuts the DataNodes into triples, the same ones in every process. Each gets a fresh share, but
   * one that failed stays out.
   */
  synchronized void sendUploadsTo(Collection<InetSocketAddress> readers) {
    // By hash, because hosts with neighbouring names tend to fail together.
    List<InetSocketAddress> hosts =
        readers.stream()
            .distinct()
            .sorted(
                Comparator.comparingLong(
                    node -> Hashing.komihash5_0().hashCharsToLong(node.toString())))
            .toList();
    Set<List<InetSocketAddress>> triples = new LinkedHashSet<>();
    for (int first = 0; hosts.size() >= WIDTH && first < hosts.size(); first += WIDTH) {
      triples.add(
          IntStream.range(first, first + WIDTH)
              .mapToObj(i -> hosts.get(i % hosts.size()))
              .toList());
    }
    toReaders.removeIf(
        old -> !triples.contains(old.nodes) || old.renewalsMissed >= RENEWALS_TO_SIT_OUT);
    for (Pipeline kept : toReaders) {
      triples.remove(kept.nodes);
      kept.bytes = 0;
      kept.renewalsMissed += kept.isBusy ? 1 : 0;
    }
    triples.forEach(nodes -> toReaders.add(new Pipeline(nodes, true)));
  }

  /** Returns a pipeline for a file, which is used again only if it is given back. */
  synchronized Pipeline take(String path, int bytes) {
    Pipeline taken = path.startsWith(Folders.UPLOADS + "/") ? idleToReaders() : null;
    if (taken == null) {
      taken = idleFor(path).isEmpty() ? new Pipeline(List.of(), false) : idleFor(path).pop();
    } else {
      toReaders.remove(taken);
      toReaders.add(taken);
    }
    taken.isBusy = true;
    taken.bytes += Math.max(bytes, LEAST_BYTES);
    return taken;
  }

  /** The first write on a pipeline may be slow, since it pays for the first contacts. */
  synchronized void giveBack(String path, Pipeline pipeline, Duration took) {
    boolean isSlow = pipeline.isWarm && took.compareTo(slow) > 0;
    pipeline.isWarm = true;
    pipeline.isBusy = false;
    pipeline.renewalsMissed = 0;
    if (!pipeline.isToReaders
        && !isSlow
        && pipeline.bytes < MOST_BYTES
        && !pipeline.nodes.isEmpty()) {
      idleFor(path).push(pipeline);
    }
  }

  private Pipeline idleToReaders() {
    return toReaders.stream()
        .filter(pipeline -> !pipeline.isBusy && pipeline.bytes < MOST_BYTES)
        .min(Comparator.comparingLong(pipeline -> pipeline.bytes))
        .orElse(null);
  }

  private Deque<Pipeline> idleFor(String path) {
    return path.startsWith(Folders.LOGS + "/") ? idleForLogs : idleForData;
  }
}
