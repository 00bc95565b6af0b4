package dev.deltaforge.engine.run;

import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.engine.job.JobCode;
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
public record Run(Runner runner, JobCode job, int partitions, Progress progress) {
  /** Kept input is compressed by about this factor. */
  private static final int COMPRESSION = 3;

  /** Returns the audited outcome, whose files are durable. */
  public Outcome compute(State base, Pending pending, Choice wish, Destination destination) {
    Plan plan = Plan.of(job.graph());
    Lanes lanes = lanesFor(base, pending, wish);
    Ledger ledger = new Ledger(plan);
    Choice choice = wish;
    Tasks tasks = new Tasks(plan, lanes, pending, destination, base, choice.isFull());
    try (Workflow workflow = runner.open(job, lanes.count())) {
      for (int stage = 0; stage <= plan.lastStage(); stage++) {
        if (stage == Plan.MAP && choice.isOpen()) {
          choice = Switch.choose(ledger.changes(), base);
          tasks = new Tasks(plan, lanes, pending, destination, base, choice.isFull());
        }
        runStage(stage, tasks.of(stage, ledger.lanesSentTo(stage)), plan, workflow, ledger);
        Audit.checkExchange(plan, stage, ledger);
      }
      State start = choice.isFull() ? StateEdit.inputOf(base) : base;
      State next = ledger.applyTo(start);
      Audit.checkState(plan, ledger, start, next);
      return new Outcome(next, choice, ledger, workflow.counts());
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

  private Lanes lanesFor(State base, Pending pending, Choice wish) {
    boolean readsAll = wish.isFull() || !pending.replaced().isEmpty();
    long kept = readsAll ? COMPRESSION * StateEdit.bytesOf(StateEdit.inputOf(base)) : 0;
    return new Lanes(runner.lanes(pending.bytes() + kept, partitions), partitions);
  }
}
