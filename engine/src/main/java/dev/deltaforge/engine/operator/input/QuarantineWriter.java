package dev.deltaforge.engine.operator.input;

import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.engine.state.Sets;
import dev.deltaforge.store.sorted.Cursor;
import java.util.List;

/** Saves the change to an input's quarantined records, which the {@link Sieve} has worked out. */
public record QuarantineWriter(String input) implements Operator {
  @Override
  public String name() {
    return "quarantine " + input;
  }

  @Override
  public Kind kind() {
    return Kind.DELTA;
  }

  @Override
  public boolean isReported() {
    return false;
  }

  @Override
  public String set() {
    return Sets.quarantined(input);
  }

  @Override
  public List<String> mirror() {
    return sets();
  }

  @Override
  public void run(Cursor change, Step step) {
    while (change.next()) {
      step.changes(set()).add(change);
    }
  }
}
