/**
 * Reads WARC and Parquet as JSON Lines, so that one set of rules checks every format.
 *
 * <p>Record n becomes line n. A record that is skipped becomes a blank line.
 */
package dev.deltaforge.engine.ingest.convert;
