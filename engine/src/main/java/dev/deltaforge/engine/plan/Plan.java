package dev.deltaforge.engine.plan;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.input.SourceCoordinator;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.operator.Coordinator;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Operator.Role;
import dev.deltaforge.engine.operator.input.InputCoordinator;
import dev.deltaforge.engine.operator.skew.SkewedKeys;
import dev.deltaforge.engine.shuffle.Channel;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A job's operators, by the number of the channel that leads to each.
 *
 * @param steps the same operators, grouped by the declaration that they carry out
 */
public record Plan(List<PlanNode> planNodes, List<PlannedStep> steps) {
  /**
   * An operator in its place, with the channels that it sends to.
   *
   * @param nearStage the stage whose tasks may run it on the rows that they make for it: its own,
   *     or its only sender's
   */
  public record PlanNode(
      int channel, int stage, int nearStage, Operator operator, List<Integer> sendsTo)
      implements Channel {
    @Override
    public Kind kindFrom(int sendingStage) {
      if (sendingStage == stage) {
        return Kind.SAME_SHARD;
      }
      return sendingStage == nearStage ? Kind.EITHER : Kind.SHUFFLE;
    }

    @Override
    public Optional<HashAggregate> newHashAggregate(int mostKeys) {
      return operator.newHashAggregate(mostKeys);
    }

    @Override
    public Cursor combine(Cursor rows) {
      return operator.combine(rows);
    }

    @Override
    public Optional<ListKey> listKey() {
      return operator.listKey();
    }
  }

  /**
   * Returns the graph's plan. It never changes, so all runs and tasks of a loaded job share one.
   */
  public static Plan of(Graph graph) {
    return graph.loader() instanceof JobLoader job
        ? job.planOf(graph, Plan.class, Plan::build)
        : build(graph);
  }

  /** Throws if the graph can have no plan. */
  public static void check(Graph graph) {
    build(graph);
  }

  /** Returns the hot keys that a state lists, whichever job has saved it. */
  public static List<String> hotKeysIn(State state) {
    return SkewedKeys.textsIn(state);
  }

  private static Plan build(Graph graph) {
    // The planner asks a job's own reducers for their codecs, limits and zeros.
    try (var unused = ContextLoader.set(graph.loader())) {
      return Planner.plan(graph);
    }
  }

  /** Starts the coordinator that the steps of the graph's inputs share. */
  public static SourceCoordinator<?, ?> startSource(
      Graph graph, Coordinator.Context run, PendingInput pending) {
    return new InputCoordinator(run, graph.storedInputs(), pending);
  }

  /** Returns a hash for each channel, which stays the same when other steps come and go. */
  public long[] channelIds() {
    return planNodes.stream()
        .map(planNode -> planNode.operator().kind() + " " + planNode.operator().name())
        .mapToLong(Hashing.xxh3_64()::hashCharsToLong)
        .toArray();
  }

  public int lastStage() {
    return planNodes.stream().mapToInt(PlanNode::stage).max().orElseThrow();
  }

  /** Returns the earliest role among a stage's operators. */
  public Role roleOf(int stage) {
    return inStage(stage).stream()
        .map(planNode -> planNode.operator().role())
        .min(Comparator.naturalOrder())
        .orElse(Role.PROPAGATES);
  }

  /** Returns the stages that have a role, in order. */
  public List<Integer> stagesOf(Role role) {
    return IntStream.rangeClosed(0, lastStage()).filter(it -> roleOf(it) == role).boxed().toList();
  }

  /** Returns the one stage that runs the maps of all inputs. */
  public int mapStage() {
    return stagesOf(Role.MAPS_RECORDS).get(0);
  }

  /**
   * Returns the stage that small writes are deferred to: the last one that nearly every run
   * executes.
   */
  public int savingStage() {
    return planNodes.stream().mapToInt(PlanNode::nearStage).max().orElseThrow();
  }

  public List<PlanNode> inStage(int stage) {
    return planNodes.stream().filter(planNode -> planNode.stage() == stage).toList();
  }

  /** Returns the operators that a stage's tasks may run, each after those that feed it. */
  public List<PlanNode> runBy(int stage) {
    return planNodes.stream()
        .filter(planNode -> planNode.stage() == stage || planNode.nearStage() == stage)
        .sorted(Comparator.comparing(planNode -> planNode.operator().placement()))
        .toList();
  }

  /** Returns the later stages that a stage sends to. */
  public List<Integer> stagesAfter(int stage) {
    return inStage(stage).stream()
        .flatMap(planNode -> planNode.sendsTo().stream())
        .map(channel -> planNodes.get(channel).stage())
        .filter(later -> later > stage)
        .distinct()
        .sorted()
        .toList();
  }

  /** Names a stage by its operators. */
  public String nameOf(int stage) {
    return inStage(stage).stream()
        .flatMap(planNode -> planNode.operator().label().stream())
        .collect(Collectors.joining(", "));
  }
}
