/**
 * Reads WARC and Parquet for the encoder that reads JSON Lines, so that one set of rules checks
 * every format. {@link WarcPages} hands it each record's fields, and {@link ParquetLines} turns
 * each row into a line. That is JSON only for the values that lack their field's own type.
 *
 * <p>Record n counts as line n, and a record that is skipped as a blank line.
 */
package dev.deltaforge.formats.convert;
