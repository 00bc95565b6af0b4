package dev.deltaforge.engine.plan;

import dev.deltaforge.api.graph.Node;

/**
 * Runs maps, filters and unions inside the operator that feeds them. They get no operator of their
 * own, and so {@code explain} does not list them.
 */
final class MapRule {
  private MapRule() {}

  static <S, T> void planMap(StepBuilder step, Node.FlatMap<S, T> map) {
    Flow<T> mapped = step.output();
    step.flowOf(map.from()).throughMap(map, mapped);
  }

  static <T> void planUnion(StepBuilder step, Node.Union<T> union) {
    Flow<T> all = step.output();
    // This recurses for each union in a row, and a lambda would take more of the stack.
    for (Node<T> part : union.parts()) {
      step.flowOf(part).into(all, all);
    }
  }
}
