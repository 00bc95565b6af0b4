package dev.deltaforge.formats.json;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReplacesSurrogates;

/** Which lines are refused because they could not be kept as they are. */
enum Strictness {
  /** None. These lines are in the log, and an earlier release may have put them there. */
  ACCEPTED,
  /** As {@link #NEW}, for an input that {@link ReplacesSurrogates}. */
  NEW_WITH_ANY_KEYS,
  /** Those with a number that would become infinite, or a key that would become another. */
  NEW;

  /** A store keeps its copy of a built-in job, which may be older than the annotation. */
  private static final String DEFINED_TO_REPLACE = "dev.deltaforge.examples.webindex";

  static Strictness of(Input<?> input) {
    return input.type().isAnnotationPresent(ReplacesSurrogates.class)
            || input.type().getPackageName().equals(DEFINED_TO_REPLACE)
        ? NEW_WITH_ANY_KEYS
        : NEW;
  }
}
