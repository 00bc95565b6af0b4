package dev.deltaforge.engine.plan;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.Coordinator;
import dev.deltaforge.engine.operator.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One of a job's declarations, while the rules make a {@link PlannedStep} of it. */
final class StepBuilder {
  private final Object declaration;
  private final Planner planner;
  private final PlanNodes planNodes;
  private final Flow<?> output = new Flow<>();
  private final List<Integer> channels = new ArrayList<>();
  private final List<KeyedInput<?, ?>> inputs = new ArrayList<>();
  private final List<RuleNote> notes = new ArrayList<>();
  private Optional<Coordinator.Factory> coordinator = Optional.empty();
  private PlanRule rule;

  StepBuilder(Object declaration, Planner planner, PlanNodes planNodes) {
    this.declaration = declaration;
    this.planner = planner;
    this.planNodes = planNodes;
  }

  /** Lets a rule work on the step, and returns what that returns. The notes get its name. */
  boolean apply(PlanRule next) {
    PlanRule outer = rule;
    rule = next;
    boolean result = next.body().test(this);
    rule = outer;
    return result;
  }

  /** Returns an {@code Input}, a borrowed {@code InputLayout}, a {@code Node} or a table. */
  Object declaration() {
    return declaration;
  }

  /** Returns where the step's own rows go. */
  @SuppressWarnings("unchecked") // A rule asks for the type that its declaration yields.
  <T> Flow<T> output() {
    return (Flow<T>) output;
  }

  /** Returns the flow of a node above it, and plans that node if this is the first to ask. */
  <T> Flow<T> flowOf(Node<T> node) {
    return planner.flowOf(node);
  }

  /** Returns the channel of a table's writer, and plans the table if this is the first to ask. */
  int writerOf(Graph.Table<?> table) {
    return planner.stepOf(table).channels().get(0);
  }

  /** Returns the name, numbered if another operator has it. */
  String uniqueName(String wanted) {
    return planNodes.uniqueName(wanted);
  }

  /**
   * Adds an operator whose results go through the job's maps, and which may also send straight to
   * some channels. Returns its own channel.
   */
  int add(Operator operator, Flow<?> results, int... sendsTo) {
    // Saved state goes by a step's name, which an input that is only borrowed must not change.
    if (!(declaration instanceof InputLayout)) {
      planNodes.reserve(operator.name());
    }
    int channel = planNodes.add(operator, results.andStraightTo(sendsTo));
    channels.add(channel);
    return channel;
  }

  /** Adds an operator that sends straight to these channels. */
  int add(Operator operator, int... sendsTo) {
    return add(operator, Flow.straightTo(), sendsTo);
  }

  /** Returns the channels of its operators, in the order in which they were added. */
  List<Integer> channels() {
    return channels;
  }

  PlanNodes planNodes() {
    return planNodes;
  }

  /** Sends the rows of the groups into a channel, routed by their key. */
  <K, S> void feed(Node.Grouped<K, S> groups, ChannelSinks.Value<S> value, int channel) {
    String name = planNodes.operator(channel).name();
    inputs.add(
        new KeyedInput<>(
            groups, value, ChannelSinks.keyed(name, groups, value, channel), List.of(channel)));
  }

  /** Returns what {@link #feed} was given. An optimization may edit the list. */
  List<KeyedInput<?, ?>> inputs() {
    return inputs;
  }

  void coordinatedBy(Coordinator.Factory factory) {
    coordinator = Optional.of(factory);
  }

  /** Records why a rule applied. The reason is a template, as for {@link String#format}. */
  void applied(String reason, Object... values) {
    notes.add(new RuleNote(rule.name(), true, reason, List.of(values)));
  }

  /** Records why an optimization did not apply. */
  void skipped(String reason, Object... values) {
    notes.add(new RuleNote(rule.name(), false, reason, List.of(values)));
  }

  PlannedStep build(List<Plan.PlanNode> all) {
    return new PlannedStep(
        declaration, channels.stream().map(all::get).toList(), coordinator, List.copyOf(notes));
  }
}
