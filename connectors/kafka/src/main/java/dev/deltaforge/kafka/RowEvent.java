package dev.deltaforge.kafka;

/**
 * What an event says about its row, for {@link RowHistory}. The key and the rows are hashes, those
 * of rows over the declared columns.
 *
 * @param before is {@link #NO_ROW} for an insert, and null if the event does not say
 * @param after of a snapshot's row may be only the start of the hash that a change would give
 * @param place in the database's log: PostgreSQL's LSN, and elsewhere the change's time. A repeated
 *     event has the same one, so an event with a higher one than all before it is new
 * @param transaction is 0 if unknown
 * @param millis when the change was committed, or when a snapshot read the row
 * @param mayBeFiller whether the key looks like what Debezium sends for columns that it lacks, and
 *     the old row does not show the full identity
 */
record RowEvent(
    String key,
    String before,
    String after,
    boolean isSnapshot,
    boolean isPostgres,
    long place,
    long transaction,
    long millis,
    boolean mayBeFiller) {
  static final String NO_ROW = "-";
}
