package dev.deltaforge.errors;

import java.util.List;

/**
 * What {@code status} tells of a {@link FailedRecord}. Unlike that, it has a bounded size.
 *
 * @param fingerprint that of the revision which failed; null in the notes of earlier builds
 */
public record RecordAtFault(
    String input,
    String key,
    String step,
    boolean retraction,
    FailedRecord.Cause cause,
    String fingerprint) {

  /** Returns the records that a failure names, which are none for most failures. */
  public static List<RecordAtFault> in(DeltaForgeException failure) {
    if (!(failure instanceof PoisonRecordException poison)) {
      return List.of();
    }
    return poison.records().stream()
        .map(
            r ->
                new RecordAtFault(
                    r.input(), r.key(), r.step(), r.retraction(), r.cause(), r.fingerprint()))
        .toList();
  }
}
