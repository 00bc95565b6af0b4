package dev.deltaforge.engine.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.plan.PlannedStep;
import dev.deltaforge.protocol.Explanation;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Describes a plan, with what a version knows of its state and its keys. */
public final class Explainer {
  /** A pass over fewer rows than this is not worth reporting. */
  static final long COSTLY_KEY_ROWS = 10_000;

  private final JobCode job;
  private final Plan plan;
  private final Version version;
  private final State state;
  private final int partitions;

  public Explainer(Store store, JobCode job, Version version) {
    this.job = job;
    this.plan = Plan.of(job.graph());
    this.version = version;
    this.state = store.state(version.number());
    this.partitions = store.partitions();
  }

  public Explanation explain(List<Batch> pending, Phases phases) {
    ModeChoice next = ModeChoice.before(version, pending, job, Mode.AUTO);
    if (next.jobChanged()) {
      next = phases.foresee(job, state, next);
    } else if (!pending.isEmpty()) {
      next = next.orFullForZoneRules(job, state);
    }
    PendingRollback rollback = PendingRollback.of(pending);
    String reason = next.reason();
    if (rollback.toVersion().isPresent()) {
      reason += "; it first rolls the inputs back to version " + rollback.toVersion().getAsLong();
    }
    return new Explanation(
        version.number(),
        partitions,
        JobOutline.of(job.graph(), plan),
        steps(),
        rules(),
        hotKeys(),
        learned(),
        new Explanation.Next(
            next.mode(), reason, pending.size(), PendingInput.of(rollback.later()).lines()));
  }

  private List<Explanation.Step> steps() {
    return plan.planNodes().stream()
        .filter(planNode -> planNode.operator().label().isPresent())
        .sorted(Comparator.comparingInt(Plan.PlanNode::stage))
        .map(this::describe)
        .toList();
  }

  private List<Explanation.Rule> rules() {
    return plan.steps().stream()
        .sorted(Comparator.comparingInt(step -> step.main().stage()))
        .flatMap(
            step ->
                Stream.concat(
                    step.notes().stream()
                        .map(
                            note ->
                                new Explanation.Rule(
                                    step.name(), note.rule(), note.applied(), note.reason())),
                    adviceOnNoise(step)))
        .toList();
  }

  private Stream<Explanation.Rule> adviceOnNoise(PlannedStep step) {
    double idleShare = NoiseReport.of(version).idleShare();
    if (!(step.declaration() instanceof Input<?> input)
        || input.reading().isPresent()
        || idleShare <= 0.5) {
      return Stream.empty();
    }
    String advice =
        "In the last run, %.0f%% of the changed records' bytes changed no row. If those are this input's, declare what the job sees of it with Input.readAs, and such lines will not be stored."
            .formatted(100 * idleShare);
    return Stream.of(new Explanation.Rule(step.name(), "ignore noise", false, advice));
  }

  private List<Explanation.HotKey> hotKeys() {
    List<Explanation.HotKey> keys = new ArrayList<>();
    for (Plan.PlanNode planNode : plan.planNodes()) {
      String name = planNode.operator().name();
      for (Operator.HotKey hot : planNode.operator().hotKeysIn(state)) {
        keys.add(new Explanation.HotKey(name, hot.key(), hot.rows(), "spread over the partitions"));
      }
    }
    for (JsonNode stage : version.report().path("stages")) {
      for (JsonNode step : stage.path("steps")) {
        if (step.path("dearest_key_rows").asLong() >= COSTLY_KEY_ROWS) {
          keys.add(costlyKey(step));
        }
      }
    }
    keys.sort(Comparator.comparingLong(Explanation.HotKey::rows).reversed());
    return keys;
  }

  private Explanation.Learned learned() {
    CostModel costs = CostModel.of(state, job.identity());
    return new Explanation.Learned(Math.round(100 * costs.crossover()) / 100.0, costs.describe());
  }

  private static Explanation.HotKey costlyKey(JsonNode step) {
    return new Explanation.HotKey(
        step.path("name").asText(),
        step.path("dearest_key").asText(),
        step.path("dearest_key_rows").asLong(),
        Operator.Kind.ofLabel(step.path("kind").asText()).adviceOnCostlyKey());
  }

  private Explanation.Step describe(Plan.PlanNode planNode) {
    Operator operator = planNode.operator();
    return new Explanation.Step(
        operator.label().orElseThrow(),
        operator.kind().label(),
        planNode.stage(),
        planNode.sendsTo().stream()
            .flatMap(next -> plan.planNodes().get(next).operator().label().stream())
            .toList(),
        operator.kind().costOfChange(),
        operator.savedBytesIn(state));
  }
}
