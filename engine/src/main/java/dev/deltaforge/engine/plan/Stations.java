package dev.deltaforge.engine.plan;

import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Numbers the operators of a plan, and puts each in the first stage after all that feed it. */
final class Stations {
  private final List<Operator> operators = new ArrayList<>();
  private final List<Flow<?>> outputs = new ArrayList<>();
  private final Set<String> names = new HashSet<>();

  /**
   * Adds an operator whose results go through the job's maps, and which may also send straight to
   * some channels. Returns its own channel.
   */
  int add(Operator operator, Flow<?> output, int... sendsTo) {
    names.add(operator.name());
    operators.add(operator);
    outputs.add(output.andStraightTo(sendsTo));
    return operators.size() - 1;
  }

  /** Adds an operator that sends straight to these channels. */
  int add(Operator operator, int... sendsTo) {
    return add(operator, Flow.straightTo(sendsTo));
  }

  /** Returns the name, numbered if another step has it. */
  String uniqueName(String wanted) {
    String name = wanted;
    for (int number = 2; !names.add(name); number++) {
      name = wanted + " " + number;
    }
    return name;
  }

  Plan finish() {
    List<List<Integer>> sendsTo = outputs.stream().map(Flow::channels).toList();
    int[] stages = new int[operators.size()];
    for (int channel = 0; channel < stages.length; channel++) {
      pushBack(channel, sendsTo, stages);
    }
    return new Plan(
        IntStream.range(0, stages.length)
            .mapToObj(i -> new Plan.Station(i, stages[i], operators.get(i), sendsTo.get(i)))
            .toList());
  }

  private void pushBack(int channel, List<List<Integer>> sendsTo, int[] stages) {
    if (stages[channel] >= Stage.LIMIT) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "The job chains more than " + Stage.LIMIT + " stages.");
    }
    for (int next : sendsTo.get(channel)) {
      if (stages[next] <= stages[channel]) {
        stages[next] = stages[channel] + 1;
        pushBack(next, sendsTo, stages);
      }
    }
  }
}
