/**
 * Rows as readers see them, and back: {@link dev.deltaforge.store.text.RowJson} renders a row's
 * bytes as JSON, and {@link dev.deltaforge.store.text.FieldText} encodes a field that is given as
 * text. Both go by the table's shape, and need none of the job's classes.
 */
package dev.deltaforge.store.text;
