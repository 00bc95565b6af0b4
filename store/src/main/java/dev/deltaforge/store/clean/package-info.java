/**
 * Finds and deletes the files that nothing can name any more.
 *
 * <p>Each judgement rests on confirmed entries, and stays true for ever. So any number of cleaners
 * may work at once, stop anywhere, or sleep for a day between judging and deleting.
 */
package dev.deltaforge.store.clean;
