package dev.deltaforge.kafka;

import java.util.HashMap;
import java.util.Map;

/**
 * What a position says besides its offsets. Whatever is absent proves nothing.
 *
 * @param caughtUpMillis when the source last lacked no tombstone, or 0 if that is unknown
 * @param retentionMillis the least retention of tombstones that it has seen since. A setting that
 *     is raised later brings back none
 * @param isMirror whether it began with an empty input, and has left out nothing
 * @param owesProof whether it has passed compacted offsets since it last showed that it lacks no
 *     tombstone
 * @param lacksStart whether messages had expired before its first read, and nobody was told
 * @param era the step at which the operator last accepted lost tombstones, or 0. The {@link
 *     TakenKeys} of earlier steps no longer count
 */
record Notes(
    long caughtUpMillis,
    long retentionMillis,
    boolean isMirror,
    boolean owesProof,
    boolean lacksStart,
    long era) {
  private static final String CAUGHT_UP = "caught_up";
  private static final String RETENTION = "retention_ms";
  private static final String MIRROR = "mirror";
  private static final String OWES_PROOF = "owes_proof";
  private static final String LACKS_START = "lacks_start";
  private static final String ERA = "era";

  static Notes in(Map<String, String> position) {
    return new Notes(
        Long.parseLong(position.getOrDefault(CAUGHT_UP, "0")),
        Long.parseLong(position.getOrDefault(RETENTION, "" + Retention.FOREVER)),
        position.containsKey(MIRROR),
        position.containsKey(OWES_PROOF),
        position.containsKey(LACKS_START),
        Long.parseLong(position.getOrDefault(ERA, "0")));
  }

  Notes withRetention(long millis) {
    return new Notes(caughtUpMillis, millis, isMirror, owesProof, lacksStart, era);
  }

  Map<String, String> addedTo(Map<String, String> position) {
    Map<String, String> all = new HashMap<>(position);
    all.put(CAUGHT_UP, Long.toString(caughtUpMillis));
    all.compute(
        RETENTION,
        (key, old) -> retentionMillis == Retention.FOREVER ? null : "" + retentionMillis);
    all.compute(ERA, (key, old) -> era == 0 ? null : "" + era);
    Map.of(MIRROR, isMirror, OWES_PROOF, owesProof, LACKS_START, lacksStart)
        .forEach((flag, isSet) -> all.compute(flag, (key, old) -> isSet ? "true" : null));
    return all;
  }
}
