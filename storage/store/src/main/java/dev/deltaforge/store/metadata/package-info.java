/**
 * What the store's logs record: accepted batches, published versions, and how far clean-up has
 * come. These classes decide what is true; {@code clean} only deletes what they have let go.
 *
 * <p>{@link dev.deltaforge.store.metadata.StoreLogs} opens the four logs: {@link
 * dev.deltaforge.store.metadata.BatchLog}, {@link dev.deltaforge.store.metadata.VersionLog}, the
 * retention log, whose value is a {@link dev.deltaforge.store.metadata.RetentionState}, and the
 * deployment log.
 *
 * <p>Two words recur:
 *
 * <ul>
 *   <li>A <em>fence</em> is a number in a log that only grows, and tells clean-up what it may
 *       delete. Versions below the <em>version fence</em> have expired. Uploads that began before
 *       the <em>upload fence</em> can no longer be accepted.
 *   <li>An old entry of the batch log is <em>archived</em> once its batches' ids are copied into
 *       {@link dev.deltaforge.store.metadata.ArchivedIds}. The entry can then be deleted, and a
 *       repeat of one of its batches is still known for a duplicate.
 * </ul>
 */
package dev.deltaforge.store.metadata;
