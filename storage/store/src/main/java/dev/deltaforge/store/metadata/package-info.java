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
 *
 * <p>The upload fence also bounds <i>adoption</i>: a batch may name uploads that any process
 * staged, if they are not behind the fence and no earlier entry names them. Its entry claims them
 * until the batch is published. The <i>offer fence</i> bars no adoption, and the <i>basis fence</i>
 * refuses markers on older versions.
 *
 * <p>Schema versions and batches are in different logs. So a writer commits a claim to the
 * deployment log before it offers the first batch of a schema version. Whoever retires that version
 * moves the offer fence past all open claims, searches the receipts, and commits only if the
 * schemas are unchanged. A racing batch is then found, or is behind the fence, or spoils that
 * commit, or loses its claim.
 */
package dev.deltaforge.store.metadata;
