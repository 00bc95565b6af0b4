package dev.deltaforge.engine.operator.input;

import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.input.DeclaredOrder;
import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.input.QuarantineNote;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;

/**
 * Replays the pending log for one key, which at any moment has no record, a live one, or a
 * quarantined one. These are all the rules of quarantine, and their result does not depend on how
 * batches are grouped into runs:
 *
 * <ul>
 *   <li>A quarantine or a release applies only if it names the key's record or its last line, which
 *       differ after noise. An empty fingerprint names any record.
 *   <li>An upsert replaces whatever was there, and is live unless it repeats the key's last line in
 *       the fields of the live job. So a record that is sent again stays quarantined.
 *   <li>A delete, or a snapshot that does not mention the key, removes the record in either state.
 * </ul>
 */
public final class KeyHistory {
  private static final HexFormat HEX = HexFormat.of();

  private final Deque<PendingOperations.Event> events;
  private String fingerprint;

  /** The first half of the fingerprint of the key's last line, as that was sent. */
  private long sent;

  private QuarantineNote note;
  private int lastPart = -1;

  /** Starts with no record. The key is in hexadecimal, and its order gives {@code sent}. */
  public KeyHistory(PendingOperations operations, String key, long sent) {
    this.sent = sent;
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

  /**
   * Takes the line that has just won: an upsert with this fingerprint, or a delete if that is null.
   */
  public void line(int part, String upserted, DeclaredOrder.Key order) {
    advanceTo(part);
    lastPart = part;
    note = note != null && upserted != null && order.repeatsLastLine() ? note : null;
    fingerprint = upserted;
    sent = order.sent();
  }

  /** Applies what follows the key's last line. */
  public void finish() {
    advanceTo(Integer.MAX_VALUE);
  }

  /** Returns the fingerprint of the key's record, or null if it has none. */
  public String fingerprint() {
    return fingerprint;
  }

  /** Returns what names the key's record also after a repeat of its last line, if it has one. */
  public List<String> names() {
    return fingerprint == null
        ? List.of()
        : fingerprint.startsWith(HEX.toHexDigits(sent))
            ? List.of(fingerprint)
            : List.of(fingerprint, HEX.toHexDigits(sent));
  }

  /** Returns why the record is quarantined, or null if it is not. */
  public QuarantineNote note() {
    return note;
  }

  private void advanceTo(int part) {
    while (!events.isEmpty() && events.peek().partsBefore() <= part) {
      PendingOperations.Event event = events.poll();
      if (event instanceof PendingOperations.Snapshot snapshot && lastPart < snapshot.firstPart()) {
        note = null;
        fingerprint = null;
        sent = 0;
      } else if (event instanceof PendingOperations.Mark mark && isNamedBy(mark.fingerprint())) {
        boolean repeatsQuarantine = note != null && mark.note() != null;
        note = repeatsQuarantine ? note : mark.note();
      }
    }
  }

  private boolean isNamedBy(String name) {
    return fingerprint != null
        && (name.isEmpty() || name.equals(fingerprint) || name.startsWith(HEX.toHexDigits(sent)));
  }
}
