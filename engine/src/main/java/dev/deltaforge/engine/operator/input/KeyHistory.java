package dev.deltaforge.engine.operator.input;

import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.input.QuarantineNote;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.Objects;

/**
 * Replays the pending log for one key, which at any moment has no record, a live one, or a
 * quarantined one. These are all the rules of quarantine, and their result does not depend on how
 * batches are grouped into runs:
 *
 * <ul>
 *   <li>A quarantine or a release applies only if the key has the fingerprint that it names.
 *   <li>An upsert with the fingerprint that the key has changes nothing, so a record that is sent
 *       again stays quarantined. Any other upsert is live, and replaces whatever was there. So is a
 *       noise marker, which has that fingerprint but stands for another record.
 *   <li>A delete, or a snapshot that does not mention the key, removes the record in either state.
 * </ul>
 */
public final class KeyHistory {
  private static final HexFormat HEX = HexFormat.of();

  private final Deque<PendingOperations.Event> events;
  private String fingerprint;
  private QuarantineNote note;
  private int lastPart = -1;

  /** Starts with no record. The key is in hexadecimal. */
  public KeyHistory(PendingOperations operations, String key) {
    events = new ArrayDeque<>(operations.eventsOf(key));
  }

  /** Returns a routed key without its partition, in hexadecimal. */
  public static String keyOf(byte[] row, int keyEnd) {
    return HEX.formatHex(row, Partitions.PREFIX, keyEnd);
  }

  /** Returns the fingerprint that starts at {@code from}, in hexadecimal. */
  public static String fingerprintAt(byte[] row, int from) {
    return HEX.formatHex(row, from, from + PartLayout.FINGERPRINT);
  }

  /** Starts from the key's row of the records or the fingerprints. */
  public void startLive(Cursor row, int keyEnd) {
    fingerprint = fingerprintAt(row.row(), keyEnd);
  }

  /** Starts from the key's row of the quarantined records. */
  public void startQuarantined(Cursor row, int keyEnd) {
    startLive(row, keyEnd);
    note = QuarantineNote.of(row);
  }

  /** Takes the key's next line: an upsert with this fingerprint, or a delete if that is null. */
  public void line(int part, String upserted, boolean isNoise) {
    advanceTo(part);
    lastPart = part;
    become(upserted);
    note = isNoise ? null : note;
  }

  /** Applies what follows the key's last line. */
  public void finish() {
    advanceTo(Integer.MAX_VALUE);
  }

  /** Returns the fingerprint of the key's record, or null if it has none. */
  public String fingerprint() {
    return fingerprint;
  }

  /** Returns why the record is quarantined, or null if it is not. */
  public QuarantineNote note() {
    return note;
  }

  private void advanceTo(int part) {
    while (!events.isEmpty() && events.peek().partsBefore() <= part) {
      PendingOperations.Event event = events.poll();
      if (event instanceof PendingOperations.Snapshot snapshot && lastPart < snapshot.firstPart()) {
        become(null);
      } else if (event instanceof PendingOperations.Mark mark
          && mark.fingerprint().equals(fingerprint)) {
        boolean repeatsQuarantine = note != null && mark.note() != null;
        note = repeatsQuarantine ? note : mark.note();
      }
    }
  }

  private void become(String next) {
    if (!Objects.equals(next, fingerprint)) {
      fingerprint = next;
      note = null;
    }
  }
}
