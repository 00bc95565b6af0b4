package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.store.metadata.SourceMarks;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The marks that give {@link Turns} to a source that is no folder. They cost a file for each batch,
 * so they begin only once another source has the same input.
 */
record TurnMarks(Intake intake, BooleanSupplier isShared) {
  /** Its first step is the first one that is marked. */
  static final String BEGUN = "/turns";

  /** Until a replay or reload has read to the end, has the step after which it began. */
  static final String REWOUND = "/rewound";

  /** Returns the last step all of whose records the input has, when it reflects this one. */
  static long wholeUpTo(long step, SourceMarks marks) {
    return SourceMarks.valueIn(marks.history(REWOUND), step).map(Long::parseLong).orElse(step);
  }

  /** Returns the marks of the next batch. */
  Map<String, String> ofBatch(boolean hasRecords) {
    Map<String, String> all = new HashMap<>();
    if (intake.markHistory(BEGUN).isEmpty()) {
      if (!isShared.getAsBoolean()) {
        return all;
      }
      all.put(BEGUN, "true");
    }
    if (hasRecords) {
      all.put(FolderMarks.LAST, new Place(intake.nextStep(), 0).text());
    }
    intake
        .rewind()
        .ifPresent(
            rewind -> {
              all.put(REWOUND, intake.mark(REWOUND).orElse(Long.toString(rewind.step())));
              if (intake.reloads()) {
                all.put(FolderMarks.RELOAD, Long.toString(intake.nextStep()));
              }
            });
    return all;
  }

  /** Returns the marks that a read has yet to save when it has come to its end. */
  Map<String, String> ofEnd() {
    return intake.mark(REWOUND).isPresent() ? Map.of(REWOUND, "") : Map.of();
  }
}
