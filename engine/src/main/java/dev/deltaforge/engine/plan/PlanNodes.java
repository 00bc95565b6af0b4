package dev.deltaforge.engine.plan;

import dev.deltaforge.engine.operator.OneRow;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.errors.UnfitJobException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Numbers the operators of a plan, and puts each in the first stage that it can have. */
final class PlanNodes {
  private final List<Operator> operators = new ArrayList<>();
  private final List<Flow<?>> outputs = new ArrayList<>();
  private final Set<String> names = new HashSet<>();
  private final Set<Integer> withSenders = new HashSet<>();
  private final Map<Integer, Integer> runBySender = new HashMap<>();
  private List<List<Integer>> sendsTo;

  /** Adds an operator whose rows go to {@code output}, and returns its channel. */
  int add(Operator operator, Flow<?> output) {
    operators.add(operator);
    outputs.add(output);
    return operators.size() - 1;
  }

  void replace(int channel, Operator operator) {
    operators.set(channel, operator);
  }

  /** Replaces an operator by one that also sends straight to one more channel. */
  void replace(int sender, Operator operator, int channel) {
    operators.set(sender, operator);
    outputs.set(sender, outputs.get(sender).andStraightTo(channel));
  }

  Operator operator(int channel) {
    return operators.get(channel);
  }

  /** Keeps {@link #uniqueName} from giving out this name. */
  void reserve(String name) {
    names.add(name);
  }

  /** Returns the name, numbered if another step has it. */
  String uniqueName(String wanted) {
    String name = wanted;
    for (int number = 2; !names.add(name); number++) {
      name = wanted + " " + number;
    }
    return name;
  }

  /** Follows the flows to their channels, once all operators are added. */
  void connect() {
    sendsTo = outputs.stream().map(Flow::channels).toList();
  }

  List<Integer> sendersOf(int channel) {
    return IntStream.range(0, sendsTo.size())
        .filter(sender -> sendsTo.get(sender).contains(channel))
        .boxed()
        .toList();
  }

  /** Puts an operator into the stage of the last that sends to it. */
  void runWithSenders(int channel) {
    withSenders.add(channel);
  }

  /** Lets a sender's tasks run an operator, which also keeps its own, later stage. */
  void letSenderRun(int channel, int sender) {
    runBySender.put(channel, sender);
  }

  List<Plan.PlanNode> inStages() {
    int[] levels = new int[operators.size()];
    // The rounds of a few loops are too many to recurse over.
    Deque<Integer> moved = new ArrayDeque<>(IntStream.range(0, levels.length).boxed().toList());
    while (!moved.isEmpty()) {
      pushBack(moved.pop(), levels, moved);
    }
    // What nothing sends to would come first, when no file may be written yet.
    int afterMaps =
        IntStream.range(0, levels.length)
            .filter(it -> operators.get(it).role() == Operator.Role.MAPS_RECORDS)
            .map(it -> levelAfter(levels[it], 0))
            .max()
            .orElse(0);
    for (int channel = 0; channel < levels.length; channel++) {
      if (operators.get(channel) instanceof OneRow) {
        levels[channel] = afterMaps;
        moved.push(channel);
      }
    }
    while (!moved.isEmpty()) {
      pushBack(moved.pop(), levels, moved);
    }
    List<Integer> used = Arrays.stream(levels).distinct().sorted().boxed().toList();
    if (used.size() > Stage.LIMIT) {
      throw new UnfitJobException(
          "The job chains more than "
              + Stage.LIMIT
              + " stages, and cannot run. Each join or reducer in a row takes up to three, and each round of a loop one. Split it into jobs of which one reads the other's export.");
    }
    int[] stages = Arrays.stream(levels).map(used::indexOf).toArray();
    return IntStream.range(0, stages.length)
        .mapToObj(
            i ->
                new Plan.PlanNode(
                    i,
                    stages[i],
                    stages[runBySender.getOrDefault(i, i)],
                    operators.get(i),
                    sendsTo.get(i)))
        .toList();
  }

  /**
   * Levels come in threes: one for most operators, then one for skew paths, one for external ones.
   */
  private void pushBack(int channel, int[] levels, Deque<Integer> moved) {
    for (int next : sendsTo.get(channel)) {
      int placeInThree =
          switch (operators.get(next).placement()) {
            case AFTER_SENDERS, WITH_SENDERS, ROW_BY_ROW -> 0;
            case SKEW_PATH -> 1;
            case EXTERNAL -> 2;
          };
      int level =
          withSenders.contains(next) ? levels[channel] : levelAfter(levels[channel], placeInThree);
      if (levels[next] < level) {
        levels[next] = level;
        moved.push(next);
      }
    }
  }

  private static int levelAfter(int level, int placeInThree) {
    return level + 1 + Math.floorMod(placeInThree - level - 1, 3);
  }
}
