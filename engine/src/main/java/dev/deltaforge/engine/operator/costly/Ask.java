package dev.deltaforge.engine.operator.costly;

import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.operator.Group;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.engine.state.AnswerSets;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.SetCursor;
import java.util.List;

/**
 * Saves an answer for each arriving value that has none. It receives rows of a key and its value,
 * sends nothing, and keeps no derived state. If the function fails, it saves the answers that it
 * has and reports the failure in its findings, so that those calls are not wasted.
 *
 * @param answers the set of the map's saved answers
 */
public record Ask<V, A>(String name, CostlyMap<V, A> map, String answers) implements Operator {
  @Override
  public Kind kind() {
    return Kind.COSTLY;
  }

  @Override
  public Placement placement() {
    return Placement.CALLING;
  }

  @Override
  public List<String> sets() {
    return List.of(answers, AnswerSets.unused(answers));
  }

  @Override
  public void run(Cursor delta, Step step) {
    Group values = new Group(delta, AnswerSets.KEYS.shape());
    int tasks = step.assignment().callingTasks();
    if (tasks == 0) {
      step.forEachKey(values, () -> {});
      return;
    }
    SetCursor saved = step.saved(answers);
    SetCursor unused = step.saved(AnswerSets.unused(answers));
    SetWriter usedAgain = step.changes(AnswerSets.unused(answers));
    int threads = Math.max(1, map.limits().concurrency() / tasks);
    try (Calls<V, A> calls = new Calls<>(map, threads, step.changes(answers))) {
      step.forEachKey(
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
      calls.finish(step.findings());
    }
  }
}
