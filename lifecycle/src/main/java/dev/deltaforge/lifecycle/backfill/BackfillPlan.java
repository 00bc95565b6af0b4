package dev.deltaforge.lifecycle.backfill;

import dev.deltaforge.engine.cost.CostModel;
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
  private final Signatures.Found found;
  private final Map<String, SavedStep> saved = new HashMap<>();
  private final Map<PlannedStep, StepSignature> signatures = new IdentityHashMap<>();
  private final Map<PlannedStep, Decision> decisions = new IdentityHashMap<>();

  /** By the name of a step, another that is rebuilt and gets the same objects. */
  private final Map<String, String> sharesWith = new HashMap<>();

  record Decision(StateAction action, String reason) {}

  private BackfillPlan(JobCode job, State state) {
    this.plan = Plan.of(job.graph());
    this.state = state;
    SavedStep.NOTE
        .readFrom(state)
        .orElse(List.of())
        .forEach(it -> saved.put(it.signature().name(), it));
    found = Signatures.of(job);
    List<StepSignature> own = found.steps();
    // A borrowed input has no signature, so its state is never kept and never recorded.
    List<PlannedStep> declared = plan.steps().stream().filter(step -> !step.isBorrowed()).toList();
    for (int i = 0; i < own.size(); i++) {
      signatures.put(declared.get(i), own.get(i));
    }
    do {
      // The plan lists each step after those that feed it.
      for (PlannedStep step : plan.steps()) {
        decisions.put(step, decide(step));
      }
    } while (spreadOverSharedRows());
    for (PlannedStep step : plan.steps()) {
      if (decisionFor(step).action == StateAction.KEEP) {
        rebuiltFrom(step).ifPresent(decision -> decisions.put(step, decision));
      }
    }
  }

  /** Returns whether more steps have to be rebuilt. See {@link SharedRows}. */
  private boolean spreadOverSharedRows() {
    int before = sharesWith.size();
    for (PlannedStep rebuilt : steps(StateAction.REBUILD)) {
      found.together().stream()
          .filter(group -> group.contains(rebuilt.name()))
          .flatMap(List::stream)
          .filter(name -> !name.equals(rebuilt.name()))
          .forEach(name -> sharesWith.putIfAbsent(name, rebuilt.name()));
    }
    return sharesWith.size() > before;
  }

  public static BackfillPlan of(JobCode job, State state) {
    return new BackfillPlan(job, state);
  }

  /** Returns whether every step can be shown to be the one that made its saved state. */
  public boolean hasSavedSignatures() {
    return plan.steps().stream()
        .allMatch(
            it ->
                signatures.containsKey(it)
                    && saved.containsKey(it.name())
                    && changeOf(it).isEmpty());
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

  /** Returns whether anything is gained over a full run. */
  public boolean keepsState() {
    return steps(StateAction.KEEP, StateAction.REPLAY, StateAction.RESIZE).stream()
        .anyMatch(step -> plan.steps().stream().anyMatch(step::feeds) || !step.isInput());
  }

  /** Returns a clause for the run's reason that names the steps that are rebuilt. */
  String summary() {
    List<String> names =
        steps(StateAction.REMAP, StateAction.RESIZE, StateAction.REBUILD).stream()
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
    return outcome.withState(
        CostlyFunctions.recordedIn(SavedStep.NOTE.savedIn(next, steps), found.functions()));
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
      return new Decision(
          fromScratch, "the job does not declare the same plan each time it is loaded");
    } else if (!step.isInput() && !step.canReplay()) {
      return new Decision(fromScratch, "a step of this kind cannot be replayed");
    } else if (!saved.containsKey(step.name())) {
      return new Decision(
          fromScratch, saved.isEmpty() ? "the store has no record of this step" : "it is new");
    }
    StepSignature old = saved.get(step.name()).signature();
    if (step.isInput() && now.layout() != old.layout()) {
      return new Decision(fromScratch, "the steps that it feeds are not the same ones");
    }
    Optional<String> change = changeOf(step).or(() -> changedFeeder(step));
    if (change.isPresent()) {
      return new Decision(fromScratch, change.get());
    } else if (sharesWith.containsKey(step.name())) {
      return new Decision(
          fromScratch,
          "it gets the same objects as '%s', and either may change them"
              .formatted(sharesWith.get(step.name())));
    } else if (now.limit() != old.limit()) {
      return new Decision(
          hasAllValues(step) ? StateAction.RESIZE : StateAction.REBUILD,
          "its limit changed from %d to %d".formatted(old.limit(), now.limit()));
    }
    return new Decision(StateAction.KEEP, "");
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

  private Optional<String> changeOf(PlannedStep step) {
    List<String> feeders =
        plan.steps().stream()
            .filter(other -> !other.isInput() && other.feeds(step))
            .map(PlannedStep::name)
            .toList();
    return signatures.get(step).differenceFrom(saved.get(step.name()).signature(), feeders);
  }

  /** A change to an input's own code is in the signatures of the steps that it feeds. */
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

  /**
   * With top-k pushdown, a top-k saves only its first few values, and the step that feeds it reads
   * its cutoffs.
   */
  private boolean hasAllValues(PlannedStep step) {
    return plan.planNodes().stream()
        .filter(planNode -> !step.has(planNode.channel()))
        .flatMap(planNode -> planNode.operator().sets().stream())
        .noneMatch(step::owns);
  }
}
