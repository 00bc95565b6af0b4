/**
 * Reads WARC and Parquet for the encoder that reads JSON Lines, so that one set of rules checks
 * every format. {@link WarcPages} hands it each record's fields, and {@link ParquetLines} turns
 * each row into a line. That is JSON only for the values that lack their field's own type.
 *
 * <p>Record n counts as line n, and a record that is skipped as a blank line.
 *
 * <p>In a web archive, a fetch has <i>failed</i> if its status is 5xx, 407, 408, 412, 416, 421,
 * 425, 429 or 499, or if its response is unusable: garbled, partial, a script's piece of HTML, or
 * refused by the input's checks. A challenge, a rate limit or a redirect to itself is no failure if
 * the same file soon has another answer for that URL. A page that the crawler cut at its size limit
 * is read as far as it goes. Text is decoded by its byte order mark, else its {@code Content-Type},
 * else its {@code <meta>}, else the crawler's note, else as UTF-8 if that mostly fits, and else by
 * a guess (journal/web-archives.md).
 *
 * <p>Up to 20 title rows above a CSV header are skipped. {@code ""} is an empty text, unless every
 * cell is quoted. Parquet's durations and times must be in microseconds, and a damaged page without
 * a checksum may pass unnoticed.
 */
package dev.deltaforge.formats.convert;
