package dev.deltaforge.engine.plan;

import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.TableWriter;

/**
 * Spares a table the lookup of each row that it retracts, if only inputs' maps feed it. A mapper
 * fails its run unless an old record gives the hash of the very rows that it gave before. No other
 * operator saves such a hash, so only the lookup shows a function after it that has changed its
 * mind.
 */
final class CheckedRetractionsRule {
  private CheckedRetractionsRule() {}

  static void apply(StepBuilder step) {
    PlanNodes planNodes = step.planNodes();
    for (int channel : step.channels()) {
      if (planNodes.operator(channel) instanceof TableWriter writer
          && planNodes.sendersOf(channel).stream()
              .allMatch(sender -> planNodes.operator(sender).kind() == Operator.Kind.MAP)) {
        planNodes.replace(channel, writer.trustingRetractions());
        step.applied(
            "Only maps feed '%s', and these check what they retract, so no row is looked up in it.",
            writer.name());
      }
    }
  }
}
