/**
 * Finds and deletes the files that nothing can name any more. There is one sweep for each kind of
 * folder: {@link dev.deltaforge.store.clean.DraftSweep} for the files of versions, {@link
 * dev.deltaforge.store.clean.UploadSweep} for those of batches, and {@link
 * dev.deltaforge.store.clean.IdSweep} for archived batch ids.
 *
 * <p>Each judgement rests on confirmed entries, and stays true for ever. So any number of cleaners
 * may work at once, stop anywhere, or sleep for a day between judging and deleting.
 *
 * <p>Only what the store has named {@code <number>-<13 random characters>} is deleted, and never a
 * link's target. A task can outlive its run, so a draft is searched again after 16 versions, after
 * 256, and so on. The files of a killed upload stay for a day.
 */
package dev.deltaforge.store.clean;
