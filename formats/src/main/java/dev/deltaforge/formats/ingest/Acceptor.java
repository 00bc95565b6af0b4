package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.metadata.UploadContext;
import dev.deltaforge.store.model.Part;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The process that judges uploads against the store and commits them, which is usually the leader.
 * Any process may read an upload for it. Thread-safe, and every call is safe to repeat.
 */
public interface Acceptor {
  /**
   * What an upload is told as it begins.
   *
   * @param heapBytes the acceptor's, which decides how large a record may be
   */
  record Ticket(UploadContext outlook, long heapBytes) {}

  /**
   * Lines that are checked and durable, and are to become a batch.
   *
   * @param batch has no locations
   * @param files their parts all lie in one file of the store
   * @param reader a random name of the process that wrote the file
   * @param holders for each of the files' parts the hosts that have it, or else empty
   */
  record Handover(
      JointBatch batch,
      UploadContext outlook,
      List<StagedBatch> files,
      String reader,
      List<Set<String>> holders) {
    static List<FilePosition> positionsOf(List<StagedBatch> files) {
      return files.stream().flatMap(it -> it.lines().parts().stream()).map(Part::position).toList();
    }
  }

  /** Begins an upload. One of {@link #accept(Handover)} and {@link #end} should follow. */
  Ticket begin(String id);

  /**
   * Returns whether an upload is sure never to be accepted, after this failure of its handover.
   * {@code OVERLOADED} does not show that: it may be the answer of a proxy, or to a second copy of
   * the call.
   */
  static boolean rulesOut(DeltaForgeException failure) {
    return BatchAttempt.isRefusal(failure) || failure instanceof SendAgainException;
  }

  /** Accepts an upload, or throws. */
  Submitted accept(Handover upload);

  /** Accepts staged files, a list for each of the batch's shares. */
  Submitted accept(JointBatch batch, List<List<StagedBatch>> files);

  /** Makes a refusal durable, unless its id has been accepted. Then it returns that receipt. */
  Optional<Receipt> refuse(Refusal refusal);

  /** Says that no run need wait for an upload. This neither waits nor fails. */
  void end(UploadContext outlook);

  /**
   * As {@link #end}, for an upload that could not be read through no fault of its sender. The
   * input's function may be the cause, so the batch's next try keeps its lines whole.
   */
  void fail(String id, UploadContext outlook);
}
