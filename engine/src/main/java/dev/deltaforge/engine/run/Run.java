package dev.deltaforge.engine.run;

import dev.deltaforge.engine.cost.Costs;
import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.merge.Merger;
import dev.deltaforge.engine.operator.Findings;
import dev.deltaforge.engine.operator.join.ShardJoin;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.report.Progress;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.Sets;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.sorted.Segment;
import java.nio.ByteBuffer;

/** Computes the state that follows from a state and pending batches. Publishes nothing. */
public record Run(Runner runner, JobCode job, int partitions, long salt, Progress progress) {
  /** A run starts again on more lanes if it finds this many times the work that it expected. */
  private static final int SURPRISE = 4;

  public static Run on(Store store, Runner runner, JobCode job, Progress progress) {
    long salt = ByteBuffer.wrap(store.secret()).getLong();
    return new Run(runner, job, store.partitions(), salt, progress);
  }

  public Merger merger() {
    return new Merger(runner, job, partitions);
  }

  /** Returns the audited outcome, whose files are durable. */
  public Outcome compute(State base, Pending pending, Choice wish, Destination destination) {
    pending.checkDeclaredIn(job.graph());
    boolean readsAll = wish.isFull() || !pending.replaced().isEmpty();
    long bytes =
        readsAll
            ? pending.bytes() + costsOf(base).kept().bytes()
            : Forecast.bytesOf(pending, base, runner.thresholds()) + shardedBytes(base);
    return compute(base, pending, wish, destination, bytes);
  }

  private Outcome compute(
      State base, Pending pending, Choice wish, Destination destination, long expectedBytes) {
    Plan plan = Plan.of(job.graph());
    Lanes lanes = lanesFor(wish, expectedBytes);
    Costs costs = costsOf(base);
    Tasks tasks =
        new Tasks(
            plan,
            runner.thresholds(),
            lanes,
            pending,
            pending.byLane(runner, lanes, base),
            destination,
            base,
            salt,
            wish.isFull());
    Choice choice;
    long bytes;
    try (Stages stages = new Stages(tasks, runner.open(job, lanes.count()), progress)) {
      Findings delta = stages.findDelta();
      choice =
          wish.isOpen()
              ? new Switch(costs, delta, Sets.recordsIn(base)).choose(stages::sample)
              : wish;
      bytes =
          choice.isFull() ? delta.work.appliedTo(costs.kept()).bytes() : delta.work.mappedBytes();
      if (bytes <= SURPRISE * expectedBytes || runner.lanes(bytes, partitions) <= lanes.count()) {
        return stages.apply(choice, costs);
      }
    }
    // Nothing is written yet, and the batches bring far more work than expected.
    return compute(base, pending, choice, destination, bytes);
  }

  private Lanes lanesFor(Choice wish, long bytes) {
    return new Lanes(
        wish.isFull() ? runner.roamingLanes(bytes, partitions) : runner.lanes(bytes, partitions),
        partitions);
  }

  /** One changed row may be paired with all of a hot key's, which must not fall to one lane. */
  private long shardedBytes(State base) {
    return Plan.of(job.graph()).stations().stream()
        .map(Plan.Station::operator)
        .filter(ShardJoin.class::isInstance)
        .flatMap(shards -> base.segments(shards.set()).stream())
        .mapToLong(Segment::bytes)
        .sum();
  }

  private Costs costsOf(State state) {
    return Costs.of(state, job.identity());
  }
}
