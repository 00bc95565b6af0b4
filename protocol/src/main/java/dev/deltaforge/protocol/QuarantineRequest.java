package dev.deltaforge.protocol;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;

/**
 * An operator's request to quarantine records, or to release them.
 *
 * @param id the id of the batch to accept. The same request under the same id is a duplicate.
 * @param input may be left out if the job has only one
 * @param keys the fields of each record's key, as text, one key after another
 * @param fingerprint names the revision of the one record that is meant; by default the batch names
 *     the one that each key has now
 * @param reason is kept with a quarantined record
 */
public record QuarantineRequest(
    String id,
    Optional<String> input,
    List<String> keys,
    Optional<String> fingerprint,
    String reason) {
  private static final int LONGEST_REASON = 1000;

  public QuarantineRequest {
    Submission.checkId(id);
    fingerprint = fingerprint.map(hex -> hex.toLowerCase(Locale.ROOT));
    require(
        fingerprint.stream().allMatch(hex -> hex.matches("[0-9a-f]{32}")),
        "A fingerprint has 32 hexadecimal digits.");
    require(
        reason.length() <= LONGEST_REASON,
        "A reason has at most " + LONGEST_REASON + " characters.");
  }

  /** Returns a request for the present revisions of these keys, under a new id. */
  public static QuarantineRequest of(String input, List<String> keys) {
    return new QuarantineRequest(
        UUID.randomUUID().toString(), Optional.of(input), keys, Optional.empty(), "");
  }

  /** Refuses a request of which this is not true. */
  public static void require(boolean holds, String message) {
    if (!holds) {
      throw new BatchRefusedException(ErrorCode.BAD_USAGE, message + " Nothing was accepted.");
    }
  }
}
