package dev.deltaforge.engine.run;

import dev.deltaforge.engine.operator.Findings;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.store.model.State;
import java.util.Locale;

/** Chooses between an incremental and a full run, once the real delta is known. */
final class Switch {
  private static final double CROSSOVER = 0.25;

  private Switch() {}

  static Choice choose(Findings changes, State base) {
    long records = Outcome.recordsOf(base);
    long changed = changes.born + changes.died + changes.edited;
    double churn = (double) changed / Math.max(1, records);
    return new Choice(
        churn > CROSSOVER ? Mode.FULL : Mode.INCREMENTAL,
        String.format(
            Locale.ROOT, "%,d of %,d records changed (%.2f%%)", changed, records, 100 * churn));
  }
}
