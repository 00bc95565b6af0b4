/**
 * Takes batches in: checks every line, writes the lines as parts, and has the store accept them.
 *
 * <p>A batch is accepted whole or not at all, and a refusal names its first bad line. Neither that
 * line nor the batch's content depends on compression, on the cuts between files, or on threads.
 *
 * <p>{@link Ingest} is the entry point. {@link FileSubmission} takes files by their locations,
 * {@link UploadReader} takes what clients send, and {@link StagedAcceptance} commits that. {@link
 * Ingestions} picks the job and the schema, and {@link BatchIngestion} follows one batch from
 * parsing to the log. {@link InboxClaim} takes over files that are already in the store's inbox,
 * {@link ParseTask} parses files on a cluster, and {@link SnapshotGuard} refuses a snapshot that
 * would delete most of its input.
 *
 * <p>Files of the inbox are taken by a rename only where that is safe, and otherwise copied. On a
 * local disk that needs Linux, which tells of open writers, the mount of {@code uploads/}, files
 * that only the store's user can write, and no server. On HDFS it needs {@code
 * dfs.datanode.synconclose}.
 *
 * <p>An order value that is over a day ahead is refused, because it would freeze its key. An
 * ordered input remembers its deletes until a snapshot resets the order.
 */
package dev.deltaforge.formats.ingest;
