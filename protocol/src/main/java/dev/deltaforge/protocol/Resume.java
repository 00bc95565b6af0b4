package dev.deltaforge.protocol;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What an operator tells a connector when syncing it. */
public enum Resume {
  /** Go on from where it is. */
  NONE,
  /** A source takes again what a rollback undid. */
  REPLAY,
  /** A source goes on without what a rollback undid. */
  SKIP,
  /** Start over: a sink loads all its tables, and a source takes all that there is. */
  RELOAD;

  /** Returns the choice whose flag is given, and refuses more than one. */
  public static Resume of(Predicate<Resume> isGiven) {
    List<Resume> given = Stream.of(values()).filter(it -> it != NONE && isGiven.test(it)).toList();
    if (given.size() > 1) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Choose only one of %s and %s.".formatted(given.get(0).flag(), given.get(1).flag()));
    }
    return given.isEmpty() ? NONE : given.get(0);
  }

  /** Returns the name of its flag in an HTTP request. */
  public String flag() {
    return name().toLowerCase(Locale.ROOT);
  }
}
