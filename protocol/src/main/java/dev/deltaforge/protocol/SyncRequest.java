package dev.deltaforge.protocol;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * All that an operator tells a connector when syncing it.
 *
 * @param confirmed what a source's replay or reload may do, although it would refuse that
 * @param corrected the files of a folder whose present bytes stand for those that were taken
 */
public record SyncRequest(Resume choice, List<Consent> confirmed, List<String> corrected) {
  /** What a source that has stopped, or has refused a replay or reload, asks for. */
  public enum Consent {
    /** To go on without what the other system no longer has. */
    MISSING,
    /** To write over, or delete, records that may be newer. */
    OVERWRITE,
    /** To replace an ordered input by older records, and to forget all its deletes. */
    RESET_ORDER,
    /** To replay or skip what has changed since it was taken, and not what a rollback undid. */
    CHANGED;

    /** Returns the consent that a {@link #word} names. */
    public static Consent of(String word) {
      return Stream.of(values())
          .filter(it -> it.word().equals(word))
          .findAny()
          .orElseThrow(
              () ->
                  refusal(
                      "'confirm' must be missing, overwrite, reset-order or changed, but is '%s'."
                          .formatted(word)));
    }

    /** Returns the value of {@code --confirm} that gives it. */
    public String word() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  public SyncRequest {
    confirmed = confirmed.stream().distinct().sorted().toList();
    corrected = corrected.stream().distinct().sorted().toList();
    boolean retakes = choice == Resume.REPLAY || choice == Resume.RELOAD;
    if (confirmed.contains(Consent.CHANGED) && choice != Resume.REPLAY && choice != Resume.SKIP) {
      throw refusal("'confirm changed' goes with a replay or a skip.");
    } else if (!retakes
        && !(corrected.isEmpty() && confirmed.stream().allMatch(Consent.CHANGED::equals))) {
      throw refusal("'corrected', and any 'confirm' but 'changed', go with a replay or a reload.");
    }
  }

  public static SyncRequest of(Resume choice) {
    return new SyncRequest(choice, List.of(), List.of());
  }

  /** Returns this request with one more consent. */
  public SyncRequest confirming(Consent consent) {
    return new SyncRequest(
        choice, Stream.concat(confirmed.stream(), Stream.of(consent)).toList(), corrected);
  }

  private static DeltaForgeException refusal(String message) {
    return new DeltaForgeException(ErrorCode.BAD_USAGE, message);
  }
}
