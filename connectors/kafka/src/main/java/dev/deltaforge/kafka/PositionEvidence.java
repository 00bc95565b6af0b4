package dev.deltaforge.kafka;

import java.util.HashMap;
import java.util.Map;

/**
 * What a position says besides its offsets. Whatever is absent proves nothing.
 *
 * @param caughtUpMillis when the source last lacked no tombstone, or 0 if that is unknown
 * @param newestMillis the latest time of a message up to then, which a fast clock puts ahead of it
 * @param retentionMillis the least retention of tombstones that it has seen since. A setting that
 *     is raised later brings back none
 * @param isMirror whether the input was empty when the source began to read this topic, and each
 *     message has had a key
 * @param owesProof whether a slow first read has yet to show that it missed no tombstone
 * @param hasStrays whether a message lay elsewhere than Java's producer would now put its key
 * @param mayLackStart whether it began as plain records, which need not begin at the first offset
 * @param firstRead how far the read that fills the input has come
 * @param elections the {@link Leaders#elections} when that read began, or -1
 */
record PositionEvidence(
    long caughtUpMillis,
    long newestMillis,
    long retentionMillis,
    boolean isMirror,
    boolean owesProof,
    boolean hasStrays,
    boolean mayLackStart,
    FirstRead firstRead,
    long elections) {
  /** The retention of a topic that is not compacted. */
  static final long FOREVER = Long.MAX_VALUE;

  private static final String CAUGHT_UP = "caught_up";
  private static final String RETENTION = "retention_ms";
  private static final String NEWEST = "newest";
  private static final String ELECTIONS = "elections";

  /** Format 8 had "mirror", also after messages without a key. */
  private static final String MIRROR = "keyed_mirror";

  private static final String OWES_PROOF = "owes_proof";
  private static final String STRAYS = "strays";
  private static final String LACKS_START = "lacks_start";
  private static final String FIRST_READ = "first_read";

  /** A first read may take many batches and processes, and any gap in it may be of any age. */
  enum FirstRead {
    WITHOUT_GAP,
    WITH_GAP,
    ENDED
  }

  static PositionEvidence in(Map<String, String> position) {
    return new PositionEvidence(
        Long.parseLong(position.getOrDefault(CAUGHT_UP, "0")),
        Long.parseLong(position.getOrDefault(NEWEST, "0")),
        Long.parseLong(position.getOrDefault(RETENTION, "" + FOREVER)),
        position.containsKey(MIRROR),
        position.containsKey(OWES_PROOF),
        position.containsKey(STRAYS),
        position.containsKey(LACKS_START),
        FirstRead.valueOf(position.getOrDefault(FIRST_READ, FirstRead.ENDED.name())),
        Long.parseLong(position.getOrDefault(ELECTIONS, "-1")));
  }

  static boolean areAbsentFrom(Map<String, String> position) {
    return !position.containsKey(CAUGHT_UP);
  }

  Map<String, String> addedTo(Map<String, String> position) {
    Map<String, String> all = new HashMap<>(position);
    all.put(CAUGHT_UP, Long.toString(caughtUpMillis));
    all.compute(RETENTION, (key, old) -> retentionMillis == FOREVER ? null : "" + retentionMillis);
    all.compute(MIRROR, (key, old) -> isMirror ? "true" : null);
    all.compute(OWES_PROOF, (key, old) -> owesProof ? "true" : null);
    all.compute(STRAYS, (key, old) -> hasStrays ? "true" : null);
    all.compute(LACKS_START, (key, old) -> mayLackStart ? "true" : null);
    all.compute(FIRST_READ, (key, old) -> firstRead == FirstRead.ENDED ? null : firstRead.name());
    all.compute(NEWEST, (key, old) -> newestMillis > caughtUpMillis ? "" + newestMillis : null);
    all.compute(ELECTIONS, (key, old) -> elections < 0 ? null : "" + elections);
    return all;
  }
}
