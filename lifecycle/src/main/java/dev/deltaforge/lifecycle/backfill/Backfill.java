package dev.deltaforge.lifecycle.backfill;

import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.operator.BackfillScope;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.plan.PlannedStep;
import dev.deltaforge.engine.run.BackfillRun;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.OperatorBackfill;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.model.State;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs a job on state that another job made, in two parts. The first turns that state into what the
 * new job would have made of the same input: it keeps the sets of unchanged steps, and fills the
 * others from the nearest saved state upstream. The second is an ordinary run on the pending
 * batches. Nothing is published in between.
 */
public record Backfill(Start start, Function<Start, RunResult> rest) {
  /** Pending batches of this share of the kept input may cost another full run to apply. */
  private static final double LARGE_SHARE = 0.25;

  /** Returns how a run after a change of the job will begin, and why. */
  public static ModeChoice foresee(BackfillPlan plan, ModeChoice requested) {
    return new ModeChoice(
        plan.keepsState() ? Mode.INCREMENTAL : Mode.FULL,
        requested.reason() + "; " + plan.summary());
  }

  public RunResult run() {
    Run run = start.run();
    State base = start.state();
    ModeChoice requested = start.choice();
    PendingInput pending = PendingInput.of(start.batches());
    pending.checkDeclaredIn(run.job().graph());
    BackfillPlan plan = BackfillPlan.of(run.job(), base);
    ModeChoice choice = foresee(plan, requested);
    if (choice.isFull()) {
      return runFrom(base, choice);
    } else if (requested.isOpen() && wouldMapMuchTwice(plan, base, pending)) {
      String why = "; every input must be mapped again, and much is pending";
      return runFrom(base, ModeChoice.full(requested.reason() + why));
    }
    int earlier = run.irreplaceable().size();
    boolean hasPending = !pending.operations().isEmpty();
    RunResult backfilled = null;
    String why;
    try {
      backfilled = backfill(plan, base, choice);
      Optional<PlannedStep> stale = plan.staleStepIn(backfilled.state());
      if (stale.isEmpty()) {
        ModeChoice next = new ModeChoice(requested.mode(), "the pending batches were applied");
        return hasPending ? runFrom(backfilled.state(), next).after(backfilled) : backfilled;
      }
      // The records' new hashes would vouch for rows that this step never got.
      why =
          "; the job is non-deterministic, as the same records now give '%s' other rows"
              .formatted(stale.get().name());
    } catch (DeltaForgeException e) {
      if (!hasPending
          || e.code().blame() != ErrorCode.Blame.JOB
          || (backfilled != null && !concernsOldRows(e))) {
        throw e;
      }
      // The pending batches may correct or delete the very rows that the code fails on.
      why = "; it failed on the input as it was before the pending batches";
    }
    // Keep what costly maps answered in the failed attempt, so that they are not called again.
    List<Addition> paidFor = run.irreplaceable().subList(earlier, run.irreplaceable().size());
    State withAnswers = new StateEdit(base).addAll(paidFor).finish();
    return runFrom(withAnswers, ModeChoice.full(requested.reason() + why));
  }

  private RunResult runFrom(State state, ModeChoice choice) {
    return rest.apply(start.with(state).with(choice));
  }

  private boolean wouldMapMuchTwice(BackfillPlan plan, State base, PendingInput pending) {
    return plan.steps(StateAction.REMAP).size() == start.job().graph().storedInputs().size()
        && pending.bytes() > LARGE_SHARE * CostModel.inputBytesIn(base);
  }

  private RunResult backfill(BackfillPlan plan, State base, ModeChoice choice) {
    BackfillRun replays = new BackfillRun(plan.plan(), replaysOf(plan, base));
    return plan.recordedIn(
        replays.run(start.run(), base, keptOf(base, plan), choice, start.destination()));
  }

  /** Returns what each operator has to do in the backfill, by its channel. */
  private static Map<Integer, OperatorBackfill> replaysOf(BackfillPlan plan, State base) {
    Map<Integer, OperatorBackfill> byChannel = new HashMap<>();
    BitSet empty = new BitSet();
    for (PlannedStep step : plan.steps(StateAction.REBUILD)) {
      step.planNodes().forEach(planNode -> empty.set(planNode.channel()));
    }
    for (PlannedStep step : plan.steps(StateAction.REBUILD)) {
      OperatorBackfill nothing =
          new OperatorBackfill(new BackfillScope(empty, Set.of(), false), List.of());
      step.planNodes().forEach(planNode -> byChannel.put(planNode.channel(), nothing));
    }
    for (PlannedStep input : plan.steps(StateAction.REMAP)) {
      byChannel.put(
          input.main().channel(),
          new OperatorBackfill(new BackfillScope(empty, Set.of(), true), List.of()));
    }
    for (PlannedStep step : plan.steps(StateAction.REPLAY)) {
      for (Plan.PlanNode planNode : step.planNodes()) {
        if (planNode.sendsTo().stream().anyMatch(empty::get)) {
          Operator operator = planNode.operator();
          Set<String> kept =
              operator.sets().stream().filter(plan::keeps).collect(Collectors.toSet());
          byChannel.put(
              planNode.channel(),
              new OperatorBackfill(
                  new BackfillScope(empty, kept, false), base.segments(operator.set())));
        }
      }
    }
    return byChannel;
  }

  /**
   * Returns whether an incremental run failed as it retracted rows, which a full run never does.
   */
  private static boolean concernsOldRows(DeltaForgeException failure) {
    return failure instanceof PoisonRecordException poison
        ? poison.records().stream().anyMatch(FailedRecord::retraction)
        : failure.code() == ErrorCode.NON_DETERMINISTIC;
  }

  private static State keptOf(State base, BackfillPlan plan) {
    StateEdit kept = new StateEdit(StateEdit.inputOf(base));
    base.sets().keySet().stream()
        .filter(plan::keeps)
        .forEach(set -> kept.add(set, base.segments(set)));
    for (PlannedStep step : plan.steps(StateAction.KEEP, StateAction.REPLAY)) {
      step.planNodes().forEach(planNode -> planNode.operator().copyNotes(base, kept));
    }
    return plan.modules().keptIn(kept.finish());
  }
}
