package dev.deltaforge.engine.run;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.plan.PlannedStep;
import dev.deltaforge.protocol.Explanation.Declaration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Describes a job as its author wrote it: its inputs, its named steps and its tables. Maps and
 * unions have no names and no operators, so they are only the edges between those.
 */
final class JobOutline {
  private final Map<Object, PlannedStep> planned = new IdentityHashMap<>();
  private final Map<String, Integer> inputs = new HashMap<>();
  private final Map<Node<?>, Set<Integer>> origins = new IdentityHashMap<>();
  private final List<Declaration> declarations = new ArrayList<>();

  private JobOutline(Plan plan) {
    plan.steps().forEach(step -> planned.put(step.declaration(), step));
  }

  /** Returns each declaration after those that feed it. */
  static List<Declaration> of(Graph graph, Plan plan) {
    var outline = new JobOutline(plan);
    for (var input : graph.inputs()) {
      int position = outline.add(input.name(), "input", Set.of(), outline.operatorsOf(input));
      outline.inputs.put(input.name(), position);
    }
    for (var table : graph.tables()) {
      outline.add(
          table.name(), "table", outline.originsOf(table.rows()), outline.operatorsOf(table));
    }
    return List.copyOf(outline.declarations);
  }

  /** Returns the positions of the nearest declarations that a node's rows come from. */
  private Set<Integer> originsOf(Node<?> node) {
    if (node instanceof Node.Source<?>) {
      return Set.of(inputs.get(node.name()));
    } else if (!origins.containsKey(node)) {
      origins.put(node, planned.containsKey(node) ? Set.of(addStep(node)) : feedersOf(node));
    }
    return origins.get(node);
  }

  private Set<Integer> feedersOf(Node<?> node) {
    Set<Integer> feeders = new LinkedHashSet<>();
    node.sources().forEach(source -> feeders.addAll(originsOf(source)));
    return feeders;
  }

  /** {@code costlyMap} and {@code countDistinct} each make two nodes, which are one step here. */
  private int addStep(Node<?> node) {
    String name = planned.get(node).name();
    if (node.sources().isEmpty()) {
      return add(name, "step", Set.of(), operatorsOf(node));
    } else if (isAggregate(node)) {
      Object[] parts = Stream.concat(node.sources().stream(), Stream.of(node)).toArray();
      return add(name, "step", feedersOf(node.sources().get(0)), operatorsOf(parts));
    }
    Node<?> last = node.sources().get(node.sources().size() - 1);
    while (last instanceof Node.FlatMap<?, ?> map) {
      last = map.from();
    }
    boolean costly = last instanceof Node.Costly<?, ?, ?>;
    boolean distinct =
        node instanceof Node.Reduce<?, ?, ?>
            && last instanceof Node.Reduce<?, ?, ?>
            && last.name().equals(node.name() + " values");
    return costly || distinct
        ? add(
            costly ? planned.get(last).name() : name,
            "step",
            feedersOf(last),
            operatorsOf(last, node))
        : add(name, "step", feedersOf(node), operatorsOf(node));
  }

  /** {@code aggregate} zips reductions of the same groups, which it names after itself. */
  private static boolean isAggregate(Node<?> node) {
    return node instanceof Node.Zip<?, ?>
        && node.sources().stream()
            .allMatch(
                column ->
                    column instanceof Node.Reduce<?, ?, ?>
                        && column.name().startsWith(node.name() + ".")
                        && column.sources().get(0) == node.sources().get(0).sources().get(0));
  }

  /** A table that is the saved state of the step before it has no operator. */
  private List<String> operatorsOf(Object... declared) {
    List<String> names = new ArrayList<>();
    for (Object declaration : declared) {
      if (planned.containsKey(declaration)) {
        PlannedStep step = planned.get(declaration);
        step.planNodes().forEach(it -> it.operator().label().ifPresent(names::add));
      }
    }
    return names;
  }

  private int add(String name, String kind, Set<Integer> from, List<String> operators) {
    declarations.add(new Declaration(name, kind, List.copyOf(from), operators));
    return declarations.size() - 1;
  }
}
