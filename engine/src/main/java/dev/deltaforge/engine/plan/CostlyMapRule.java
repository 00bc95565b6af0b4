package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.costly.ValueKey;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.operator.costly.AnswerLookup;
import dev.deltaforge.engine.operator.costly.CallOperator;
import dev.deltaforge.engine.operator.costly.CostlyCoordinator;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import java.util.HashMap;
import java.util.Map;

/** Gives each use of a costly map its two operators and their coordinator. */
final class CostlyMapRule {
  /** By set of answers, the operators that must wait for the last one that adds to it. */
  private final Map<String, Flow<?>> waitingFor = new HashMap<>();

  <S, V, A> void plan(StepBuilder step, Node.Costly<S, V, A> costly) {
    // First, so that all the uses before this one are planned, and the waits form no cycle.
    Flow<S> rows = step.flowOf(costly.from());
    String name = costly.map().name();
    String set = AnswerSets.of(name, CostlyVersions.of(costly.map()));
    Flow<Pair<ValueKey, A>> answers = step.output();
    String lookupName = step.uniqueName(name + " (answers)");
    int lookup =
        step.add(new AnswerLookup<>(lookupName, set, costly.map().answers(), answers), answers);
    Flow<?> waiting = new Flow<>();
    int call =
        step.add(new CallOperator<>(step.uniqueName(name), costly.map(), set), waiting, lookup);
    // Two uses of one map take turns, or each would get its own answer for a value that both have.
    Flow<?> earlier = waitingFor.put(set, waiting);
    if (earlier != null) {
      earlier.into(context -> (row, weight) -> {}, call);
    }
    step.coordinatedBy(CostlyCoordinator::new);
    rows.into(feed(costly, call, lookup), call, lookup);
    step.applied(
        "'%s' is called only for values that have no saved answer, in a stage without speculative attempts.%s",
        name,
        earlier == null
            ? ""
            : " It waits for the earlier use of this map, whose answers it shares.");
  }

  /**
   * Sends each value's key to be counted, and the key with the value to the operator that calls the
   * function.
   */
  private static <S, V> Sink.Factory<S> feed(Node.Costly<S, V, ?> costly, int call, int lookup) {
    return context -> {
      RowWriter out = new RowWriter().telling(SavedRecords::check);
      return (row, weight) -> {
        V value = costly.value().apply(row);
        AnswerSets.KEYS.write(
            OperatorContext.begin(out), ValueKey.of(costly.map().values(), value));
        context.route(out, out.length());
        context.send(lookup, out, weight);
        costly.map().values().write(out, value);
        context.send(call, out, weight);
      };
    };
  }
}
