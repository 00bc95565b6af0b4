package dev.deltaforge.kafka;

import dev.deltaforge.kafka.PayloadReader.Payload;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Finds two rows that have one key for a while, as a deferrable key of PostgreSQL allows within a
 * transaction. The older row's delete then follows the newer row's create, and would delete that.
 *
 * <p>Updates of keys are marked, so they are followed across batches. Inserts are followed only
 * within a batch, since their marks would grow with the table.
 */
final class SharedKeys {
  private static final String MOVES = "moves in ";
  private static final String UNKNOWN = "?";

  private final Marks marks;
  private final Map<String, String> inserts = new HashMap<>();

  /**
   * An event's part in its transaction.
   *
   * @param place its position in the database's log
   * @param row a hash of each column of a create's new row or another event's old row, or empty if
   *     it has none
   */
  record Step(
      String transaction, long place, String key, boolean creates, boolean moves, String row) {
    /** Returns null for an event outside PostgreSQL's transactions. */
    static Step of(ChangeEvent event, byte[] key, boolean hasOldRow) throws IOException {
      String transaction = event.sourceText("txId");
      String place = event.sourceText("lsn");
      if (!event.mayBePostgres()
          || event.operation().equals("r")
          || transaction.isEmpty()
          || place.isEmpty()) {
        return null;
      }
      boolean creates = event.operation().equals("c");
      Payload row = creates ? event.after() : hasOldRow ? event.before() : null;
      return new Step(
          transaction,
          Long.parseLong(place),
          UUID.nameUUIDFromBytes(key).toString(),
          creates,
          event.changesKey(),
          row == null ? "" : hashesOf(row, creates || event.provesFullIdentity()));
    }

    private static String hashesOf(Payload row, boolean isWhole) throws IOException {
      var hashes = new StringJoiner(",");
      for (Map.Entry<String, JsonSpan> it : row.value().fields().entrySet()) {
        boolean isReal = isWhole || !row.type().child(it.getKey()).mayBeFiller(it.getValue());
        hashes.add(isReal ? Long.toString(it.getValue().checksum(), 36) : UNKNOWN);
      }
      return hashes.toString();
    }

    /** Rows from before and after a change of the table's columns are not compared. */
    private boolean differsFrom(String otherRow) {
      String[] own = row.split(",", -1);
      String[] other = otherRow.split(",", -1);
      return own.length == other.length
          && IntStream.range(0, own.length)
              .anyMatch(i -> !own[i].equals(UNKNOWN) && !own[i].equals(other[i]));
    }
  }

  SharedKeys(Marks marks) {
    this.marks = marks;
  }

  /** Notes a step, and returns whether it may be about another row than its key's last create. */
  boolean mayMeanOlderRow(Step step) {
    String transaction = MOVES + step.transaction;
    String name = transaction + " to " + step.key;
    if (step.creates) {
      String create = step.place + " " + step.row;
      if (step.moves) {
        marks.set(transaction);
        marks.put(name, create);
      } else {
        inserts.put(name, create);
      }
      return false;
    }
    String create = inserts.remove(name);
    boolean wasMoved = create == null && marks.has(transaction) && marks.has(name);
    if (wasMoved) {
      create = marks.get(name);
      marks.put(name, "");
    }
    if (create == null || step.row.isEmpty()) {
      return false;
    }
    String[] placeAndRow = create.split(" ", -1);
    // After a crash Debezium sends earlier events again. Equal rows that are shifted look just like
    // one row that moves twice.
    return step.place > Long.parseLong(placeAndRow[0])
        && (step.differsFrom(placeAndRow[1]) || (wasMoved && step.moves));
  }
}
