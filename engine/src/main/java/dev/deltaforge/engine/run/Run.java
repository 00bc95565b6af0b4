package dev.deltaforge.engine.run;

import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.cost.Costs;
import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.merge.Merger;
import dev.deltaforge.engine.operator.Findings;
import dev.deltaforge.engine.operator.join.ShardJoin;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.report.Tracker;
import dev.deltaforge.engine.reuse.Drift;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.state.Addition;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.Sets;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.sorted.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Computes the state that follows from a state and pending batches. Publishes nothing.
 *
 * @param newAnswers collects what costly maps answer, so that a failed run need not waste it
 */
public record Run(
    Runner runner,
    JobCode job,
    int partitions,
    long salt,
    Supplier<Schemas> schemas,
    Tracker tracker,
    List<Addition> newAnswers) {
  public static Run on(Store store, Runner runner, JobCode job, Tracker tracker) {
    long salt = ByteBuffer.wrap(store.secret()).getLong();
    return new Run(
        runner, job, store.partitions(), salt, () -> Schemas.in(store), tracker, new ArrayList<>());
  }

  public Merger merger() {
    return new Merger(runner, job, partitions, tracker);
  }

  /** Returns the audited outcome, whose files are durable. */
  public Outcome compute(State base, Pending pending, Choice wish, Destination destination) {
    pending.checkDeclaredIn(job.graph());
    if (wish.jobChanged()) {
      return new Rebuild(this, destination).compute(base, pending, wish);
    }
    Drift.lookAt(job, base);
    boolean readsAll = wish.isFull() || !pending.replaced().isEmpty();
    long bytes =
        readsAll
            ? pending.bytes() + costsOf(base).kept().bytes()
            : Forecast.bytesOf(pending, base, runner.thresholds()) + shardedBytes(base);
    return compute(base, pending, wish, destination, Width.first(runner, partitions, wish, bytes));
  }

  /** Starts again on more lanes if the changes need them. Until the maps, nothing is written. */
  private Outcome compute(
      State base, Pending pending, Choice wish, Destination destination, Width width) {
    Lanes lanes = width.lanes();
    Costs costs = costsOf(base);
    Tasks tasks =
        new Tasks(
            Plan.of(job.graph()),
            runner.thresholds(),
            lanes,
            pending,
            pending.byLane(runner, lanes, base),
            destination,
            base,
            schemasFor(base, pending),
            salt,
            wish.isFull());
    Choice choice = wish;
    Optional<Width> wider;
    Outcome.Prelude givenUp;
    CallingStage calls = new CallingStage(tasks.plan(), runner.slots(), newAnswers);
    try (Stages stages = new Stages(tasks, runner.open(job, lanes.count()), tracker, calls)) {
      wider = width.widenedFor(choice, likelyBytes(stages.findChangedKeys(), pending));
      if (wider.isEmpty()) {
        Findings delta = stages.fetchChanges();
        if (wish.isOpen()) {
          choice = new Switch(costs, delta, Sets.recordsIn(base)).choose(stages::sample);
        }
        long bytes =
            choice.isFull() ? delta.work.appliedTo(costs.kept()).bytes() : delta.work.mappedBytes();
        wider = width.widenedFor(choice, bytes);
      }
      if (wider.isEmpty()) {
        UnaryOperator<Outcome> recorder =
            choice.isFull() ? new Rebuild(this, destination).stepRecorder() : outcome -> outcome;
        return recorder.apply(stages.apply(choice, costs));
      }
      givenUp = stages.givenUp();
    }
    return compute(base, pending, choice, destination, wider.get()).after(givenUp);
  }

  Schemas schemasFor(State base, Pending pending) {
    Schemas now = schemas.get();
    for (InputLayout input : job.graph().storedInputs()) {
      if (pending.parts().containsKey(input.name())
          || !base.segments(Sets.records(input.name())).isEmpty()) {
        now.checkKeyOf(input);
      }
    }
    return now;
  }

  /** Estimates what the maps will read, if the changed lines are as long as the average line. */
  private static long likelyBytes(Findings keys, Pending pending) {
    double changedShare = (double) (keys.born + keys.edited) / Math.max(1, pending.lines());
    return keys.work.old().bytes() + Math.round(changedShare * pending.bytes());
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
