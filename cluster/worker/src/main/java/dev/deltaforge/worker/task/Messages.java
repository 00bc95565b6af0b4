package dev.deltaforge.worker.task;

import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.worker.link.Address;
import java.io.Serializable;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** What a leader and a worker tell each other. An attempt's number is unique in its workflow. */
public final class Messages {
  private Messages() {}

  /** A message that belongs to one workflow, or to one upload. */
  public interface Addressed extends Serializable {
    long channel();
  }

  /**
   * What all attempts of a workflow share.
   *
   * @param isCached whether they may read copies of the store's files
   * @param route the leader's {@linkplain dev.deltaforge.store.io.Storage#route way to the storage}
   */
  public record Work(
      JobName job, boolean isCached, boolean isBackground, Duration recordBudget, String route)
      implements Serializable {}

  /**
   * One attempt of a task.
   *
   * @param senders the attempts whose blocks it must get. It takes those of no other
   * @param isExpected whether those blocks should be on their way
   * @param needsPermit whether it may run only under a {@link CallPermit}
   * @param instructions null, unless it maps records
   */
  public record Order(
      int attempt,
      boolean isRetry,
      Task<?> task,
      BitSet senders,
      boolean isExpected,
      boolean needsPermit,
      MapAttempts.Instructions instructions)
      implements Serializable {}

  /** Starts attempts, and drops the blocks that were sent to earlier stages. */
  public record Launch(long channel, Work work, int stage, List<Order> orders, Routes routes)
      implements Addressed {}

  /** For each shard, the worker to push its pieces to, or null. */
  public record Routes(List<Address> secondPlaces) implements Serializable {
    Address secondPlaceOf(int shard) {
      return secondPlaces.get(shard);
    }
  }

  /** All the blocks that one attempt sent to one task. */
  public record Piece(int attempt, int stage, int shard, List<byte[]> blocks)
      implements Serializable {}

  public record Parcel(long channel, List<Piece> pieces) implements Addressed {}

  /** Asks for the pieces that these attempts sent to a task. The answer is a {@link Parcel}. */
  public record Fetch(long channel, int stage, int shard, BitSet senders) implements Addressed {}

  /** Has attempts end soon. Each still reports. */
  public record Stop(long channel, BitSet attempts) implements Addressed {}

  /** Stops a workflow's attempts, and drops its blocks. */
  public record End(long channel) implements Addressed {}

  /** What a worker says of an attempt. */
  public sealed interface Report extends Addressed {
    int attempt();
  }

  /** The attempt has sent so many blocks, to these shards of each stage. */
  public record Done(
      long channel, int attempt, Serializable result, int blocks, Map<Integer, BitSet> reached)
      implements Report {}

  public record Failed(long channel, int attempt, Throwable failure) implements Report {}

  /** Is a question, so that the leader knows the records before the worker can die on one. */
  public record Maps(long channel, int attempt, MapAttempts.Range range) implements Report {}

  /** The attempt waits for the pieces of these others. */
  public record Lacks(long channel, int attempt, BitSet senders) implements Report {}

  /** Asks whether the attempt's {@link CallPermit} is renewed. */
  public record Renew(long channel, int attempt) implements Report {}

  /** The worker asks to be replaced once its work allows. */
  public record Retires(String reason) implements Serializable {}
}
