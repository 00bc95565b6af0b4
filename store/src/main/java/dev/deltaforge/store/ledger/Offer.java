package dev.deltaforge.store.ledger;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.Batch;
import java.util.Optional;
import java.util.Set;

/**
 * A batch that waits for its place in the log.
 *
 * @param upload the folder of its files
 * @param snapshot what the log keeps of it, if it is a snapshot
 * @param lender the snapshot whose files it names too, if it does
 */
record Offer(
    String upload, Batch batch, Optional<KeptSnapshot> snapshot, Optional<KeptSnapshot> lender) {

  /** Returns the files that a batch names outside its own upload. */
  static Set<String> borrowedBy(Batch batch, String upload) {
    Set<String> files = BatchCodec.filesOf(batch);
    files.removeIf(file -> Folders.parentOf(file).equals(upload));
    return files;
  }

  static Offer of(FileSystem files, String upload, Batch batch, Optional<KeptSnapshot> lender) {
    return new Offer(
        upload,
        batch,
        batch.snapshot() ? Optional.of(KeptSnapshot.write(files, upload, batch)) : Optional.empty(),
        lender);
  }

  /** Says that clean-up may have taken files of a batch, which was therefore not accepted. */
  static DeltaForgeException refusal(Batch batch) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        """
        Cannot accept batch '%s': its upload was given up as abandoned, or a newer snapshot has \
        replaced files that it meant to reuse. None of it was accepted. Submit it again."""
            .formatted(batch.id()));
  }

  /**
   * Returns whether clean-up must still spare all its files, given the log's fence and snapshot.
   */
  boolean isIntact(long uploadFence, KeptSnapshot newest) {
    return Folders.numberIn(upload) >= uploadFence
        && lender.map(lent -> lent.equals(newest)).orElse(true);
  }
}
