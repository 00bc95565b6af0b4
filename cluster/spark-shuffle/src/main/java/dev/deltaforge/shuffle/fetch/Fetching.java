package dev.deltaforge.shuffle.fetch;

import java.io.File;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilledException;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.util.TaskCompletionListener;
import org.apache.spark.util.ThreadUtils;

/**
 * All that one executor needs to fetch map output, and to relay fetches for others. Thread-safe.
 */
public final class Fetching implements AutoCloseable {
  private static volatile Fetching current;

  private final BlockManager blocks = SparkEnv.get().blockManager();
  private final ExecutorService threads = ThreadUtils.newDaemonCachedThreadPool("fetch");
  private final Links links = new Links();
  private final Peers peers = new Peers();
  private final Transport transport = new SparkTransport(blocks, links);
  private final Replicas replicas = new Replicas();
  private final KeptStripes stripes = new KeptStripes(replicas::reserveStripe);
  private final RelayService requests = new RelayService(transport, threads, replicas);
  private final Transfers transfers = new Transfers(this::self, transport, peers, threads);

  private Fetching() {}

  /** Sets up this process, which serves one application at a time. */
  public static Fetching open() {
    Fetching opened = new Fetching();
    // In local mode nothing is fetched, and the driver's block manager has not started yet.
    if (!opened.blocks.executorId().equals("driver")) {
      opened.links.install();
    }
    current = opened;
    return opened;
  }

  public static Fetching current() {
    return current;
  }

  public Peer self() {
    return Peer.of(blocks.blockManagerId());
  }

  public Peers peers() {
    return peers;
  }

  public RelayService relayService() {
    return requests;
  }

  public KeptStripes stripes() {
    return stripes;
  }

  /** Deletes the stripes that this executor keeps of a shuffle. */
  public void deleteStripes(int shuffle) {
    if (stripes.forget(shuffle)) {
      Replicas.stripesFile(shuffle).delete();
    }
  }

  /** Returns the records of those blocks. What is left unread is dropped when the task ends. */
  public Iterator<byte[]> read(List<BlockRequest> wanted, TaskContext task) {
    Fetcher fetcher = new Fetcher(wanted, transfers, threads, task);
    task.addTaskCompletionListener((TaskCompletionListener) ended -> fetcher.close());
    return fetcher;
  }

  /** Has a relay copy a map output, and returns its holders: this executor alone if none could. */
  public List<Peer> replicate(int shuffle, long attempt, long[] partitionBytes) {
    List<Peer> holders = new ArrayList<>(List.of(self()));
    try {
      transfers.replicate(shuffle, attempt, partitionBytes).ifPresent(holders::add);
    } catch (InterruptedException e) {
      throw killed();
    }
    return holders;
  }

  /**
   * Has a stripe of a map output kept in each row of the grid, and returns the output's location.
   *
   * @param rows the candidates in each row, the best first
   */
  public BlockManagerId scatter(
      int shuffle,
      long attempt,
      File output,
      long[] partitionBytes,
      int shards,
      List<List<Peer>> rows) {
    List<Stripe> cut = Stripe.cut(shuffle, attempt, partitionBytes, shards, rows.size());
    try {
      return ReplicaLocations.encode(
          self(), shuffle, shards, transfers.scatter(cut, rows, output, partitionBytes));
    } catch (InterruptedException e) {
      throw killed();
    } catch (ExecutionException e) {
      throw new IllegalStateException("Cannot replicate shuffle output.", e.getCause());
    }
  }

  private static TaskKilledException killed() {
    Thread.currentThread().interrupt();
    TaskContext.get().killTaskIfInterrupted();
    return new TaskKilledException("interrupted");
  }

  /** Notes that so much time has passed, and ends the links that have owed an answer too long. */
  public void listened(Duration time, Duration timeout) {
    links.listened(time, timeout);
    requests.expire();
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
