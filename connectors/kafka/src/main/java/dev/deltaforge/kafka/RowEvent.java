package dev.deltaforge.kafka;

/**
 * What one of PostgreSQL's events says about its row, for {@link RowHistory}. The key and the rows
 * are hashes, those of rows over the declared columns.
 *
 * @param before is {@link #NO_ROW} for an insert, and null if the event does not say
 * @param lsn grows with each change of a key, and is the same in a repeated event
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
    long lsn,
    long transaction,
    long millis,
    boolean mayBeFiller) {
  static final String NO_ROW = "-";
}
