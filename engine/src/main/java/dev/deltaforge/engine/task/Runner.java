package dev.deltaforge.engine.task;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.model.State;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Runs tasks against one store. Thread-safe: several workflows may be open at once. */
public interface Runner extends AutoCloseable {
  /**
   * Returns into how many shards to cut the partitions, for work on about {@code inputBytes} of
   * input. Shard i of n has the partitions p with {@code p * n / partitions == i}.
   */
  int shards(long inputBytes, int partitions);

  /**
   * As {@link #shards}, for work that may never come. To answer it, a runner neither asks for
   * machines nor waits for any.
   */
  default int shardsOnOffer(long inputBytes, int partitions) {
    return shards(inputBytes, partitions);
  }

  /**
   * Returns the most work, in bytes of input, that is done sooner here than on the {@link #large}
   * runner. To answer it, a runner starts nothing.
   */
  default long mostBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns a view of this runner on all machines, and not only on those that cache the saved
   * state. Any call to that view may have to start them, so ask it only about work that goes there.
   */
  default Runner large() {
    return this;
  }

  /** Returns where work on so much input should go: here, or to the {@link #large} runner. */
  default Runner placeFor(long inputBytes) {
    return inputBytes > mostBytes() ? large() : this;
  }

  /** Returns the most tasks that it runs at once, if that can be fewer than a run's shards. */
  default int slots() {
    return Integer.MAX_VALUE;
  }

  /** Returns about how many cores a large run gets. It may wait for the first of them. */
  default int cores() {
    return slots() < Integer.MAX_VALUE ? slots() : Math.max(1, workers().size());
  }

  /** Returns whether its shuffle is known to cross no network. */
  default boolean isOnOneMachine() {
    return false;
  }

  /** Returns about how much room its workers have for a shuffle, if they have told it. */
  default long scratchBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the share of that room which one copy of a shuffle has, unless the work is large. */
  default double scratchShare() {
    return 1;
  }

  /**
   * Returns the shard that should read the piece of a file at each position. The pieces are spread
   * evenly.
   */
  default int[] readers(List<FilePosition> positions, int shards) {
    return IntStream.range(0, positions.size()).map(piece -> piece % shards).toArray();
  }

  /** Returns a view of this runner whose tasks read the store itself, and no copy of it. */
  default Runner uncached() {
    return this;
  }

  /**
   * Returns a view of this runner for long work, such as a backfill, which leaves room for the runs
   * that come meanwhile. It needs no closing.
   */
  default Runner background() {
    return this;
  }

  /** As {@link #background}, on the machines that cache the saved state, if there are any. */
  default Runner backgroundInPlace() {
    return background();
  }

  /** Tells on which machine a shard's files will next be read. */
  interface ShardHosts {
    ShardHosts UNKNOWN = (shard, shards) -> Optional.empty();

    Optional<String> of(int shard, int shards);
  }

  /** Returns a view of this runner for large work, whose tasks prefer those machines. */
  default Runner placedBy(ShardHosts hosts) {
    return this;
  }

  /** Hints that the store is about to hold so much input, which may deserve more caches. */
  default void growTo(long inputBytes) {}

  /** Hints that the next run will probe this state. Returns at once. */
  default void expect(State state) {}

  /** Returns the sizes at which a run changes its methods. Only tests have others. */
  default Thresholds thresholds() {
    return Thresholds.DEFAULT;
  }

  /** Starts a sequence of stages, whose tasks run {@code job}'s code. */
  Workflow open(JobCode job, int shards);

  /** Returns the names of the other processes that are ready to run its tasks, if any. */
  default List<String> workers() {
    return List.of();
  }

  /** Returns the names of those {@link #workers} that cache the saved state and do small runs. */
  default List<String> preferredWorkers() {
    return workers();
  }

  @Override
  void close();
}
