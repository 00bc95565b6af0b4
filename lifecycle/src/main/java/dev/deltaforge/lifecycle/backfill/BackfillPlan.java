package dev.deltaforge.lifecycle.backfill;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.input.SentRows;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.operator.costly.AnswerLookup;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.plan.PlannedStep;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides what becomes of each step's state when a changed job takes over from the old one, and
 * why.
 */
public final class BackfillPlan {
  private static final int MAX_NAMES = 8;

  private final Plan plan;
  private final State state;
  private final ModuleChanges modules;
  private final Map<String, SavedStep> saved = new HashMap<>();
  private final Map<PlannedStep, StepSignature> signatures = new IdentityHashMap<>();
  private final Map<PlannedStep, Decision> decisions = new IdentityHashMap<>();

  record Decision(StateAction action, String reason) {}

  private BackfillPlan(JobCode job, State state) {
    this.plan = Plan.of(job.graph());
    this.state = state;
    modules = new ModuleChanges(job, state);
    SavedStep.NOTE
        .readFrom(state)
        .orElse(List.of())
        .forEach(it -> saved.put(it.signature().name(), it));
    // The plan lists each step after those that feed it.
    for (PlannedStep step : plan.steps()) {
      // A borrowed input has no signature, so its state is never kept and never recorded.
      if (!step.isBorrowed()) {
        signatures.put(step, StepSignature.of(step, plan, job));
      }
      decisions.put(step, decide(step));
    }
    for (PlannedStep step : plan.steps()) {
      if (decisionFor(step).action == StateAction.KEEP) {
        rebuiltFrom(step).ifPresent(decision -> decisions.put(step, decision));
      }
    }
  }

  public static BackfillPlan of(JobCode job, State state) {
    return new BackfillPlan(job, state);
  }

  ModuleChanges modules() {
    return modules;
  }

  /** Returns the simple name of the module that declares a step. */
  String moduleOf(PlannedStep step) {
    return step.isBorrowed()
        ? ""
        : ModuleChanges.simpleNameOf(signatures.get(step).origin().module());
  }

  Plan plan() {
    return plan;
  }

  public List<PlannedStep> steps(StateAction first, StateAction... others) {
    Set<StateAction> actions = EnumSet.of(first, others);
    return plan.steps().stream()
        .filter(step -> actions.contains(decisionFor(step).action))
        .toList();
  }

  /** Returns whether a derived set stays as it is. */
  boolean keeps(String set) {
    return plan.steps().stream().anyMatch(it -> decisionFor(it).action.keepsSets() && it.owns(set));
  }

  /** Returns a kept step to which an input, mapped again, no longer sends the rows that it did. */
  Optional<PlannedStep> staleStepIn(State backfilled) {
    long[] ids = plan.channelIds();
    for (PlannedStep remapped : steps(StateAction.REMAP)) {
      if (remapped.declaration() instanceof Input<?> input) {
        SentRows before = SentRows.in(state, input.name());
        SentRows now = SentRows.in(backfilled, input.name());
        for (PlannedStep kept : steps(StateAction.KEEP, StateAction.REPLAY)) {
          if (kept.planNodes().stream()
              .anyMatch(it -> before.to(ids[it.channel()]) != now.to(ids[it.channel()]))) {
            return Optional.of(kept);
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Returns whether anything is gained over a full run. */
  public boolean keepsState() {
    return steps(StateAction.KEEP, StateAction.REPLAY).stream()
        .anyMatch(step -> plan.steps().stream().anyMatch(step::feeds) || !step.isInput());
  }

  /** Returns a clause for the run's reason that names the steps that are rebuilt. */
  String summary() {
    List<String> names =
        steps(StateAction.REMAP, StateAction.REBUILD).stream()
            .map(step -> "'" + step.name() + "'")
            .toList();
    if (!keepsState()) {
      return "no step can keep its state";
    } else if (names.isEmpty()) {
      return "every step keeps its state";
    }
    return "%d of %d steps are rebuilt (%s%s)"
        .formatted(
            names.size(),
            plan.steps().size(),
            String.join(", ", names.subList(0, Math.min(MAX_NAMES, names.size()))),
            names.size() > MAX_NAMES ? ", and others" : "");
  }

  /** Adds the steps' signatures, and what each step cost, to the state in a run's result. */
  public RunResult recordedIn(RunResult outcome) {
    State next = outcome.state();
    List<SavedStep> steps = new ArrayList<>();
    for (PlannedStep step : plan.steps().stream().filter(signatures::containsKey).toList()) {
      SavedStep old = saved.get(step.name());
      if (old != null && decisionFor(step).action != StateAction.REBUILD) {
        steps.add(new SavedStep(signatures.get(step), old.cpuS(), old.inputBytes()));
      } else {
        long nanos =
            step.planNodes().stream().mapToLong(it -> outcome.cpuNanosOf(it.channel())).sum();
        steps.add(new SavedStep(signatures.get(step), nanos / 1e9, CostModel.inputBytesIn(next)));
      }
    }
    return outcome.withState(SavedStep.NOTE.savedIn(next, steps));
  }

  Decision decisionFor(PlannedStep step) {
    return decisions.get(step);
  }

  State state() {
    return state;
  }

  /** Returns the old job's steps, by name. */
  Map<String, SavedStep> saved() {
    return saved;
  }

  private Decision decide(PlannedStep step) {
    StateAction fromScratch = step.isInput() ? StateAction.REMAP : StateAction.REBUILD;
    StepSignature now = signatures.get(step);
    Optional<String> ofAnswers = changeOfAnswers(step);
    if (ofAnswers.isPresent()) {
      return new Decision(fromScratch, ofAnswers.get());
    } else if (now == null) {
      return new Decision(fromScratch, "it is an input of another job");
    } else if (!step.isInput() && !step.canReplay()) {
      return new Decision(fromScratch, "a step of this kind cannot be replayed");
    } else if (!saved.containsKey(step.name())) {
      return new Decision(
          fromScratch, saved.isEmpty() ? "the store has no record of this step" : "it is new");
    }
    return modules
        .reasonForStepsOf(now.origin().module())
        .or(() -> changedFeeder(step))
        .or(() -> changeOf(step))
        .map(why -> new Decision(fromScratch, why))
        .orElse(new Decision(StateAction.KEEP, ""));
  }

  /** Returns why a costly map's step cannot keep its state, even if its signature is unchanged. */
  private Optional<String> changeOfAnswers(PlannedStep step) {
    for (Plan.PlanNode planNode : step.planNodes()) {
      if (planNode.operator() instanceof AnswerLookup<?> answer) {
        if (state.segments(answer.answers()).isEmpty()) {
          return Optional.of("this version of the map has no answers, so every value is asked for");
        } else if (state.digest(answer.replaced()).rows() > 0) {
          // Only an incremental run retracts these from the steps after it.
          return Optional.of("another job has published other answers meanwhile");
        }
      }
    }
    return Optional.empty();
  }

  /** Returns how a step of an unchanged module differs from the one that made its state. */
  private Optional<String> changeOf(PlannedStep step) {
    StepSignature now = signatures.get(step);
    StepSignature old = saved.get(step.name()).signature();
    if (!now.origin().equals(old.origin())) {
      return Optional.of("another step had its name");
    } else if (now.declared() != old.declared()) {
      return Optional.of("define() has declared it with other values");
    } else if (now.layout() == old.layout()) {
      return Optional.empty();
    }
    return Optional.of(
        step.isInput()
            ? "the steps that it feeds are not the same ones"
            : "the steps that feed it have other names");
  }

  /** An input is mapped again for any step that needs it, which changes none of its rows. */
  private Optional<String> changedFeeder(PlannedStep step) {
    return plan.steps().stream()
        .filter(
            other ->
                !other.isInput() && other.feeds(step) && !decisionFor(other).action.keepsSets())
        .findFirst()
        .map(other -> "it is fed by '%s'".formatted(other.name()));
  }

  private Optional<Decision> rebuiltFrom(PlannedStep step) {
    return steps(StateAction.REBUILD).stream()
        .filter(step::feeds)
        .findFirst()
        .map(
            fed ->
                new Decision(
                    step.isInput() ? StateAction.REMAP : StateAction.REPLAY,
                    "it feeds '%s'".formatted(fed.name())));
  }
}
