package dev.deltaforge.engine.operator.costly;

import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;
import java.util.Map;

/**
 * Saves an answer for each arriving value that has none. It receives rows of a key and its value,
 * sends nothing, and keeps no derived state. If the function fails, it saves the answers that it
 * has and reports the failure to its {@link CostlyCoordinator}, so that those calls are not wasted.
 *
 * @param answers the set of the map's saved answers
 */
public record CallOperator<V, A>(String name, CostlyMap<V, A> map, String answers)
    implements Operator {
  @Override
  public Kind kind() {
    return Kind.COSTLY;
  }

  @Override
  public Placement placement() {
    return Placement.EXTERNAL;
  }

  /**
   * The tasks of a wave share the map's concurrency, which bounds a cluster's calls without a lock.
   */
  @Override
  public Map<String, Integer> callLimits() {
    return Map.of(map.name(), map.limits().concurrency());
  }

  @Override
  public List<String> sets() {
    return List.of(answers, AnswerSets.unused(answers));
  }

  /** It has no results to give again. A later use of the map only waits for it. */
  @Override
  public boolean canReplay() {
    return true;
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    GroupCursor values = new GroupCursor(delta, AnswerSets.KEYS.shape());
    if (context.isDryRun()) {
      // It could not keep an answer, and so makes no call.
      context.forEachKey(values, () -> {});
      return;
    }
    ZSetCursor saved = context.saved(answers);
    ZSetCursor unused = context.saved(AnswerSets.unused(answers));
    SetWriter usedAgain = context.changes(AnswerSets.unused(answers));
    int threads = Math.max(1, map.limits().concurrency() / context.shardInput().tasksAtOnce());
    try (CallBatcher calls =
        new CallBatcher(map, threads, context.changes(answers), context::mayCall)) {
      context.forEachKey(
          values,
          () -> {
            if (!values.next() || values.weight() < 0) {
              return;
            }
            if (!values.in(saved).next()) {
              calls.add(values);
            } else if (values.in(unused).next()) {
              usedAgain.add(unused.row(), unused.length(), -1);
            }
          });
      calls.finish(context);
    }
  }
}
