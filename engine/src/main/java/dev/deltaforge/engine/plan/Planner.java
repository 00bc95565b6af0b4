package dev.deltaforge.engine.plan;

import static dev.deltaforge.engine.plan.PlanRule.optimization;
import static dev.deltaforge.engine.plan.PlanRule.strategy;
import static dev.deltaforge.engine.plan.ReducerRules.forReducer;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Walks back from the tables, and applies the rules to each of the job's declarations, once. */
final class Planner {
  /** Each may change how rows get to a step that a strategy has planned, in this order. */
  private static final List<PlanRule> ROUTING =
      List.of(
          optimization("skew path", SkewPathRule::apply),
          optimization("top-k pushdown", TopKPushdownRule::apply));

  /** Each may change where or how a step's operators run, once all steps are connected. */
  private static final List<PlanRule> SCHEDULING =
      List.of(
          optimization("run in sender's task", SenderTaskRule::apply),
          optimization("checked retractions", CheckedRetractionsRule::apply));

  /** The first that accepts a declaration plans it. */
  private final List<PlanRule> strategies;

  private final PlanNodes planNodes = new PlanNodes();
  private final Map<String, Flow<?>> inputs = new HashMap<>();
  private final Map<String, StepBuilder> tables = new HashMap<>();
  private final Map<Node<?>, Flow<?>> flows = new IdentityHashMap<>();

  /** Those that have operators, each after the steps that feed it. */
  private final List<StepBuilder> steps = new ArrayList<>();

  @SuppressWarnings("unchecked") // A class literal has no type arguments.
  private Planner(Graph graph) {
    TotalsRules totals = new TotalsRules(graph);
    strategies =
        List.of(
            strategy("change detection", Input.class, InputRule::plan),
            strategy("change detection", InputLayout.class, InputRule::planBorrowed),
            strategy("map fusion", Node.FlatMap.class, MapRule::planMap),
            strategy("map fusion", Node.Union.class, MapRule::planUnion),
            strategy("costly map", Node.Costly.class, new CostlyMapRule()::plan),
            forReducer("invertible reducer", Reducer.Invertible.class, ReducerRules::invertible),
            forReducer("ordered reducer", Reducer.Ordered.class, ReducerRules::ordered),
            forReducer("mergeable reducer", Reducer.Mergeable.class, ReducerRules::mergeable),
            strategy("arbitrary reducer", Node.ReduceWhole.class, ReducerRules::arbitrary),
            new PlanRule("totals as table", totals::planAsTable),
            strategy("totals", Node.Totals.class, totals::plan),
            strategy("join with skew buckets", Node.Join.class, JoinRule::plan),
            strategy("semi join with skew buckets", Node.SemiJoin.class, JoinRule::planSemi),
            strategy("zip", Node.Zip.class, ZipRule::plan),
            strategy("loop", Node.Loop.class, LoopRule::plan),
            strategy("saved rows", Node.Saved.class, SavedRule::plan),
            strategy("saved rows", Node.OneRow.class, SavedRule::planOneRow),
            strategy("table", Graph.Table.class, TableRule::plan));
  }

  static Plan plan(Graph graph) {
    Planner planner = new Planner(graph);
    graph
        .inputs()
        .forEach(input -> planner.inputs.put(input.name(), planner.planStep(input).output()));
    graph.borrowed().forEach(planner::planStep);
    graph.tables().forEach(planner::stepOf);
    return planner.finish();
  }

  @SuppressWarnings("unchecked") // A node's flow carries the node's own type.
  <T> Flow<T> flowOf(Node<T> node) {
    if (node instanceof Node.Source<?> source) {
      return (Flow<T>) inputs.get(source.input().name());
    } else if (!flows.containsKey(node)) {
      flows.put(node, planStep(node).output());
    }
    return (Flow<T>) flows.get(node);
  }

  /** Plans a table, if this is the first to ask. */
  StepBuilder stepOf(Graph.Table<?> table) {
    if (!tables.containsKey(table.name())) {
      tables.put(table.name(), planStep(table));
    }
    return tables.get(table.name());
  }

  private StepBuilder planStep(Object declaration) {
    StepBuilder step = new StepBuilder(declaration, this, planNodes);
    applyStrategy(step);
    ROUTING.forEach(step::apply);
    step.inputs().forEach(this::connect);
    if (!step.channels().isEmpty()) {
      steps.add(step);
    }
    return step;
  }

  private void applyStrategy(StepBuilder step) {
    for (PlanRule rule : strategies) {
      if (step.apply(rule)) {
        return;
      }
    }
    throw new IllegalStateException("No rule plans a " + step.declaration().getClass().getName());
  }

  private <K, S> void connect(KeyedInput<K, S> input) {
    flowOf(input.groups().from()).into(input.route(), input.destination());
  }

  private Plan finish() {
    planNodes.connect();
    steps.forEach(step -> SCHEDULING.forEach(step::apply));
    List<Plan.PlanNode> all = planNodes.inStages();
    return new Plan(all, steps.stream().map(step -> step.build(all)).toList());
  }
}
