package dev.deltaforge.worker.task;

import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.engine.task.FaultInjection;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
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
   * @param isResident whether Spark, which may have more memory, would take them over
   * @param route the leader's {@linkplain dev.deltaforge.store.io.Storage#route way to the storage}
   */
  public record Work(
      JobName job,
      boolean isCached,
      boolean isBackground,
      boolean isResident,
      Duration recordBudget,
      FaultInjection faults,
      String route)
      implements Serializable {
    public Work inBackground() {
      return new Work(job, isCached, true, isResident, recordBudget, faults, route);
    }
  }

  /** A leader's first message. A worker serves only the highest term among its open links. */
  public record Leads(long term) implements Serializable {}

  /**
   * One attempt of a task.
   *
   * @param isShadow whether it counts only once it has reported {@link Pushed}
   * @param senders the attempts whose blocks it must get. It takes those of no other
   * @param needsPermit whether it may run only under a {@link CallPermit}
   * @param instructions null, unless it maps records and may count
   * @param routes where to push what it sends
   */
  public record Order(
      int attempt,
      boolean isRetry,
      boolean isShadow,
      Task<?> task,
      BitSet senders,
      boolean needsPermit,
      MapAttempts.Instructions instructions,
      Routes<Address> routes)
      implements Serializable {}

  /** Starts attempts, if any, and drops the blocks that were sent to earlier stages. */
  public record Launch(long channel, Work work, int stage, List<Order> orders)
      implements Addressed {}

  /** Names a <em>piece</em>: all the blocks that one attempt sent to one task. */
  public record Piece(int attempt, int stage, int shard) implements Serializable {
    // A record's own methods are slow until the optimizing compiler has seen them.
    @Override
    public boolean equals(Object other) {
      return other instanceof Piece it
          && attempt == it.attempt
          && stage == it.stage
          && shard == it.shard;
    }

    @Override
    public int hashCode() {
      return (attempt * 31 + stage) * 8191 + shard;
    }
  }

  /** A piece's blocks from the one with this index on. */
  public record Tail(Piece piece, int first) implements Serializable {}

  /** Consecutive blocks of a piece that has {@code total} in all. */
  public record Part(Piece piece, int first, int total, List<byte[]> blocks)
      implements Serializable {
    public boolean isLast() {
      return first + blocks.size() == total;
    }
  }

  /**
   * Has a bounded size, however large its pieces are.
   *
   * @param endsPushOf the attempt that has nothing more to push to this worker, or else negative
   */
  public record Parcel(long channel, List<Part> parts, int endsPushOf) implements Addressed {
    public static Parcel of(long channel, List<Part> parts) {
      return new Parcel(channel, parts, -1);
    }
  }

  /** The pieces that these attempts sent to a shard, and the worker that needs them. */
  public record Delivery(int shard, BitSet senders, Address to) implements Serializable {}

  /** Has a worker pass on pieces that were pushed to it. */
  public record Forward(long channel, int stage, List<Delivery> deliveries) implements Addressed {}

  /** An attempt that counts, and the shard of its task. */
  public record Sender(int attempt, int shard) implements Serializable {}

  /**
   * Has a worker pass on what these senders have pushed to it, for any stage. It leaves out what
   * one sent to its own shard, since that is most likely read where it was made.
   *
   * @param readers the worker of each shard from {@code firstShard} on, or null for itself
   */
  public record Relay(long channel, List<Sender> senders, int firstShard, List<Address> readers)
      implements Addressed {}

  /** Is a question, which is answered with a {@link Fetched}. */
  public record Fetch(long channel, List<Tail> wanted) implements Addressed {}

  /** {@code rest} did not fit. What is in neither is not there. */
  public record Fetched(Parcel parcel, List<Tail> rest) implements Serializable {}

  /**
   * Has attempts end soon. Each still reports.
   *
   * @param haveLost whether another attempt has finished, so that nobody waits for these
   */
  public record Stop(long channel, BitSet attempts, boolean haveLost) implements Addressed {}

  /** Stops a workflow's attempts, and drops its blocks. */
  public record End(long channel) implements Addressed {}

  /** What a worker says of an attempt. */
  public sealed interface Report extends Addressed {
    int attempt();
  }

  /** The attempt has sent so many blocks, to these shards of each stage. */
  public record Done(
      long channel,
      int attempt,
      Serializable result,
      int blocks,
      Map<Integer, BitSet> reached,
      AttemptLog.Times times)
      implements Report {}

  /** May follow a shadow's {@link Done}: each of its pieces has reached its second place. */
  public record Pushed(long channel, int attempt) implements Report {}

  /** The attempt has failed for the first time, and starts again where it is. */
  public record Retries(long channel, int attempt) implements Report {}

  public record Failed(long channel, int attempt, Throwable failure) implements Report {
    /** Returns whether the fault may be the moment's or the machine's, as a lack of threads is. */
    public boolean isWorthARetry() {
      return failure instanceof DeltaForgeException known
          ? known.code().blame() == ErrorCode.Blame.CIRCUMSTANCE
          : failure instanceof OutOfMemoryError && !Heap.ranOut(failure);
    }
  }

  /** Is a question, so that the leader knows the records before the worker can die on one. */
  public record Maps(long channel, int attempt, MapAttempts.Range range) implements Report {}

  /** The attempt waits for the pieces of these others. */
  public record Lacks(long channel, int attempt, BitSet senders) implements Report {}

  /** Asks whether the attempt's {@link CallPermit} is renewed. */
  public record Renew(long channel, int attempt) implements Report {}

  /** The worker asks to be replaced once its work allows. */
  public record Retires(String reason) implements Serializable {}
}
