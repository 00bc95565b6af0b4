package dev.deltaforge.store;

import dev.deltaforge.store.metadata.RetentionState;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * What an operator has said about a {@link Retention}. For each rule that is left out, the store's
 * own applies, which is what its servers were last told.
 */
public record RetentionOptions(OptionalInt versions, Optional<Duration> age) {
  public static final RetentionOptions NONE =
      new RetentionOptions(OptionalInt.empty(), Optional.empty());

  /** The default count alone may span only seconds, which is no time to undo a mistake. */
  private static final Duration AGE_WITHOUT_A_RULE = Duration.ofHours(1);

  public static RetentionOptions of(Retention retention) {
    return new RetentionOptions(OptionalInt.of(retention.versions()), Optional.of(retention.age()));
  }

  Retention over(RetentionState state) {
    RetentionState.Policy saved = state.policyOrDefault();
    if (state.policy() == null && equals(NONE)) {
      return new Retention(saved.versions(), AGE_WITHOUT_A_RULE);
    }
    return new Retention(
        versions.orElse(saved.versions()), age.orElse(Duration.ofMillis(saved.ageMillis())));
  }
}
