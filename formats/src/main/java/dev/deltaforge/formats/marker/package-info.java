/**
 * Finds the lines of an upload whose records the store has already, so that their bodies need not
 * be written.
 *
 * <p>Every answer is about one published version, the <em>basis</em>, which never changes. So no
 * cache here can go stale, and "no" is always a safe answer. Start at {@link
 * dev.deltaforge.formats.marker.Marking}.
 */
package dev.deltaforge.formats.marker;
