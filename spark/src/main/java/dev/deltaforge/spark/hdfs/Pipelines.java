package dev.deltaforge.spark.hdfs;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.store.io.Folders;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps small files on a few pipelines. Left to itself, HDFS sends each file through three random
 * DataNodes. On a large cluster nearly every write then pays for first contacts between machines,
 * and meets a DataNode whose code is still interpreted.
 *
 * <p>An upload goes to three of the hosts that will read it, if such a triple is idle, so a few
 * readers never hold a burst up. Any other file takes a pipeline that has just worked and is idle,
 * or else lets the NameNode choose a new one. A pipeline is dropped when a write on it fails or is
 * overtaken, and when it has had its share of bytes, so that disks fill evenly. All this is only a
 * request: the NameNode replaces a DataNode that is silent or full, or that would break its rule on
 * racks. Thread-safe.
 */
final class Pipelines {
  static final long MOST_BYTES = 128 << 20;

  /** What a tiny file counts as, so that a pipeline with a dead DataNode is not kept for long. */
  private static final int LEAST_BYTES = 256 << 10;

  private static final int WIDTH = 3;

  private final List<Pipeline> toReaders = new ArrayList<>();

  /** Log entries have their own, so that they do not queue behind data. */
  private final Deque<Pipeline> idleForLogs = new ArrayDeque<>();

  private final Deque<Pipeline> idleForData = new ArrayDeque<>();

  /** Cuts the DataNodes into triples, the same ones in every process. Each gets a fresh share. */
  synchronized void sendUploadsTo(Collection<InetSocketAddress> readers) {
    // By hash, because hosts with neighbouring names tend to fail together.
    List<InetSocketAddress> hosts =
        readers.stream()
            .distinct()
            .sorted(
                Comparator.comparingLong(
                    node -> Hashing.komihash5_0().hashCharsToLong(node.toString())))
            .toList();
    toReaders.clear();
    for (int first = 0; hosts.size() >= WIDTH && first < hosts.size(); first += WIDTH) {
      toReaders.add(
          new Pipeline(
              IntStream.range(first, first + WIDTH)
                  .mapToObj(i -> hosts.get(i % hosts.size()))
                  .toList(),
              true));
    }
  }

  /** Returns a pipeline for a file, which is used again only if it is given back. */
  synchronized Pipeline take(String path, int bytes) {
    Pipeline taken = path.startsWith(Folders.UPLOADS + "/") ? idleToReaders() : null;
    if (taken == null) {
      taken = idleFor(path).isEmpty() ? new Pipeline(List.of(), false) : idleFor(path).pop();
    }
    taken.isBusy = true;
    taken.bytes += Math.max(bytes, LEAST_BYTES);
    return taken;
  }

  synchronized void giveBack(String path, Pipeline pipeline) {
    pipeline.isBusy = false;
    if (!pipeline.isToReaders && pipeline.bytes < MOST_BYTES && !pipeline.nodes.isEmpty()) {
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
