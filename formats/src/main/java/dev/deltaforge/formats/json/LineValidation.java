package dev.deltaforge.formats.json;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReplacesSurrogates;
import java.lang.annotation.Annotation;

/** Which lines are refused because they could not be kept as they are. */
enum LineValidation {
  /** None. These lines are in the log, and an earlier release may have put them there. */
  ACCEPTED,
  /** As {@link #NEW}, for an input that {@link ReplacesSurrogates}. */
  NEW_WITH_ANY_KEYS,
  /** Those with a number that would become infinite, or a key that would become another. */
  NEW;

  /** A store keeps its copy of a built-in job, which may be older than its annotations. */
  private static final String MARKED_BY_DEFINITION = "dev.deltaforge.examples.webindex";

  static LineValidation of(Input<?> input) {
    return isMarked(input, ReplacesSurrogates.class) ? NEW_WITH_ANY_KEYS : NEW;
  }

  static boolean isMarked(Input<?> input, Class<? extends Annotation> mark) {
    return input.type().isAnnotationPresent(mark)
        || input.type().getPackageName().equals(MARKED_BY_DEFINITION);
  }
}
