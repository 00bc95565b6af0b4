package dev.deltaforge.connect.intake;

import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Resume;
import java.util.Locale;

/**
 * What a folder's source does with a file that has the content of a file taken under another name.
 * To take a copy would undo newer values, and to skip new data would lose it. The two look the
 * same, so only the operator can choose.
 */
enum RepeatPolicy {
  STOP,
  TAKE,
  SKIP;

  static final String OPTION = "repeats";

  static RepeatPolicy of(ConnectorSpec spec) {
    return valueOf(spec.options().getOrDefault(OPTION, "stop").toUpperCase(Locale.ROOT));
  }

  /** The choice for one sync overrides the source's option. */
  RepeatPolicy unless(Resume choice) {
    return choice == Resume.REPLAY ? TAKE : choice == Resume.SKIP ? SKIP : this;
  }
}
