/**
 * The operators that find an input's changed records and map them, in this order:
 *
 * <ol>
 *   <li>{@link PendingScan} reads the keys and fingerprints of the pending batches.
 *   <li>{@link ChangeDetector} takes the winning line of each key, and drops it if nothing has
 *       changed.
 *   <li>{@link BodyFetch} reads the bodies of the lines that are left.
 *   <li>{@link Mapper} keeps the new records, and maps them and the old ones. Beside it, {@link
 *       QuarantineWriter} keeps those that are quarantined, and {@link OrderWriter} keeps the
 *       order.
 * </ol>
 *
 * <p>So an unchanged line runs none of the job's code, and its body is never shuffled. A {@link
 * BulkLoad} skips the first two steps. {@link InputCoordinator} is the driver's part of all of
 * them.
 */
package dev.deltaforge.engine.operator.input;
