package dev.deltaforge.engine.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.Dependencies;
import dev.deltaforge.engine.operator.Coordinator;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorStats;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.plan.PlannedStep;
import dev.deltaforge.engine.run.StageTask.TaskResult;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Three operators share a stage. The first two have a coordinator each, and the last has none. */
class CoordinatorsTest {
  private static final int STAGE = 4;

  private final Recording first = new Recording(1);
  private final Recording second = new Recording(3);
  private final List<Plan.PlanNode> planNodes =
      List.of(planNode(0, "first"), planNode(1, "second"), planNode(2, "plain"));
  private final Plan plan =
      new Plan(
          planNodes,
          List.of(
              new PlannedStep(
                  "first", planNodes.subList(0, 1), Optional.of(run -> first), List.of()),
              new PlannedStep(
                  "second", planNodes.subList(1, 2), Optional.of(run -> second), List.of()),
              new PlannedStep("plain", planNodes.subList(2, 3), Optional.empty(), List.of())));
  private final Coordinators coordinators =
      new Coordinators(plan, null, new Coordinator<String, String>() {});

  private record Idle(String name) implements Operator {
    @Override
    public Kind kind() {
      return Kind.TABLE;
    }

    @Override
    public Role role() {
      return Role.MAPS_RECORDS;
    }

    @Override
    public void run(Cursor delta, OperatorContext step) {}
  }

  /** Has work in one shard, and fails the run if it is told to. */
  private static final class Recording implements Coordinator<String, String> {
    final int ownShard;
    final List<String> results = new ArrayList<>();
    boolean applied;
    boolean configuresSenders;

    Recording(int ownShard) {
      this.ownShard = ownShard;
    }

    @Override
    public void addBusyShards(Operator operator, boolean full, BitSet busy) {
      busy.set(ownShard);
    }

    @Override
    public String configFor(Operator operator, int shard, boolean full) {
      return shard == ownShard ? "for " + operator.name() : null;
    }

    @Override
    public boolean configuresSenders() {
      return configuresSenders;
    }

    @Override
    public void accept(Operator operator, List<Addition> written, String result) {
      results.add(operator.name() + ": " + result);
    }

    @Override
    public void check() {
      if (results.contains("first: fail")) {
        throw new IllegalStateException("told to fail");
      }
    }

    @Override
    public void applyTo(StateEdit next) {
      applied = true;
    }
  }

  @Test
  void aBusyShardGetsATaskInWhichEachOperatorSeesOnlyItsOwnConfig() {
    TaskBuilder tasks =
        new TaskBuilder(
            plan,
            coordinators,
            Thresholds.DEFAULT,
            new Shards(4, 16),
            Destination.NOWHERE,
            State.EMPTY,
            false);

    List<StageTask> busy = tasks.of(STAGE, new BitSet(), false);

    assertThat(busy).extracting(StageTask::shard).containsExactly(1, 3);
    assertThat(configsIn(busy.get(0))).containsExactly("for first", null, null);
    assertThat(configsIn(busy.get(1))).containsExactly(null, "for second", null);
    assertThat(tasks.of(STAGE + 1, new BitSet(), false)).isEmpty();
  }

  @Test
  void aSenderGetsItsReceiversConfigOnlyIfThatAsksForIt() {
    var sender = new Plan.PlanNode(2, STAGE - 1, STAGE - 1, new Idle("plain"), List.of(0));
    assertThat(coordinators.configsFor(List.of(sender), 1, false)).isEmpty();

    first.configuresSenders = true;
    second.configuresSenders = true;

    assertThat(coordinators.configsFor(List.of(sender), 1, false))
        .isEqualTo(Map.of(0, "for first"));
    assertThat(coordinators.configsFor(List.of(sender), 3, false)).isEmpty();
  }

  @Test
  void allResultsAreAcceptedBeforeOneFailsTheRun() {
    List<TaskResult> results =
        List.of(result(0, "fail"), result(2, null), result(1, "late"), result(0, null));

    assertThatThrownBy(() -> coordinators.acceptAndCheck(results)).hasMessage("told to fail");

    assertThat(first.results).containsExactly("first: fail", "first: null");
    assertThat(second.results).containsExactly("second: late");
  }

  @Test
  void eachHasItsSayInTheNextState() {
    var unused = new ResultAccumulator(plan, null).applyTo(State.EMPTY, coordinators);

    assertThat(List.of(first, second)).allMatch(coordinator -> coordinator.applied);
  }

  private List<String> configsIn(StageTask task) {
    return planNodes.stream()
        .map(
            it ->
                new OperatorContext(
                    "", it.channel(), task.shardInput(), null, null, null, null, 0, null))
        .map(step -> step.config(String.class))
        .toList();
  }

  private static Plan.PlanNode planNode(int channel, String name) {
    return new Plan.PlanNode(channel, STAGE, STAGE, new Idle(name), List.of());
  }

  private static TaskResult result(int channel, String reported) {
    var step =
        new TaskResult.OfStep(channel, Digest.EMPTY, 0, Map.of(), new OperatorStats(), reported, 0);
    return new TaskResult(
        STAGE,
        0,
        List.of(step),
        Map.of(),
        1,
        Set.of(),
        List.of(),
        Map.of(),
        new Dependencies.Report(),
        0,
        0,
        0,
        0,
        0,
        null);
  }
}
