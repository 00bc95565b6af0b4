package dev.deltaforge.engine.run;

import dev.deltaforge.engine.cost.Costs;
import dev.deltaforge.engine.cost.Work;
import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.operator.Findings;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.report.Progress;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.store.model.State;
import java.util.List;

/** Computes the state that follows from a state and pending batches. Publishes nothing. */
public record Run(Runner runner, JobCode job, int partitions, long salt, Progress progress) {
  /** A run starts again on more lanes if it finds this many times the work that it expected. */
  private static final int SURPRISE = 4;

  /** Returns the audited outcome, whose files are durable. */
  public Outcome compute(State base, Pending pending, Choice wish, Destination destination) {
    pending.checkDeclaredIn(job.graph());
    boolean readsAll = wish.isFull() || !pending.replaced().isEmpty();
    long bytes = pending.bytes() + (readsAll ? costsOf(base).kept().bytes() : 0);
    return compute(base, pending, wish, destination, bytes);
  }

  private Outcome compute(
      State base, Pending pending, Choice wish, Destination destination, long expectedBytes) {
    Plan plan = Plan.of(job.graph());
    int count =
        wish.isFull()
            ? runner.roamingLanes(expectedBytes, partitions)
            : runner.lanes(expectedBytes, partitions);
    Lanes lanes = new Lanes(count, partitions);
    Ledger ledger = new Ledger(plan);
    Costs costs = costsOf(base);
    Tasks tasks = new Tasks(plan, lanes, pending, destination, base, salt, wish.isFull());
    Choice choice;
    long bytes;
    try (Workflow workflow = runner.open(job, lanes.count())) {
      runStages(Plan.SCAN, Plan.FETCH, tasks, workflow, ledger);
      choice = wish.isOpen() ? choose(costs, tasks, workflow, ledger) : wish;
      Work delta = ledger.changes().work;
      bytes = choice.isFull() ? delta.appliedTo(costs.kept()).bytes() : delta.mappedBytes();
      if (bytes <= SURPRISE * expectedBytes || runner.lanes(bytes, partitions) <= lanes.count()) {
        runStages(Plan.MAP, plan.lastStage(), tasks.following(choice), workflow, ledger);
        State start = choice.isFull() ? StateEdit.inputOf(base) : base;
        State next = ledger.applyTo(start);
        Audit.checkState(plan, ledger, start, next);
        State taught = ledger.teach(costs, choice).savedIn(next);
        return new Outcome(start, taught, choice, ledger, workflow.counts());
      }
    }
    // Nothing is written before the maps, and the batches were small beside the work they bring.
    return compute(base, pending, choice, destination, bytes);
  }

  private static Choice choose(Costs costs, Tasks tasks, Workflow workflow, Ledger ledger) {
    Findings delta = ledger.changes();
    return new Switch(costs, delta, Outcome.recordsOf(tasks.base()))
        .choose(
            () ->
                Sample.take(
                    workflow,
                    tasks.of(Plan.MAP, ledger.lanesSentTo(Plan.MAP)),
                    delta.changedRecords()));
  }

  private void runStages(int first, int last, Tasks tasks, Workflow workflow, Ledger ledger) {
    for (int stage = first; stage <= last; stage++) {
      runStage(stage, tasks.of(stage, ledger.lanesSentTo(stage)), tasks.plan(), workflow, ledger);
      Audit.checkExchange(tasks.plan(), stage, ledger);
    }
  }

  private void runStage(
      int stage, List<StageTask> tasks, Plan plan, Workflow workflow, Ledger ledger) {
    if (!tasks.isEmpty()) {
      progress.stageBegins(stage, plan.lastStage() + 1, plan.nameOf(stage));
      long start = System.nanoTime();
      List<TaskResult> results =
          workflow.run(new Stage<>(stage, plan.nameOf(stage), plan.stagesAfter(stage), tasks));
      Audit.checkOneResultEach(tasks, results);
      ledger.enter(stage, results, System.nanoTime() - start);
    }
  }

  private Costs costsOf(State state) {
    return Costs.of(state, job.identity());
  }
}
