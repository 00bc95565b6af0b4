package dev.deltaforge.store.ledger;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.Batch;
import java.util.Optional;
import java.util.Set;

/**
 * A batch that waits for its place in the log.
 *
 * @param upload its own folder
 * @param adopted other uploads whose files it names, which no batch may have named before
 * @param lender the snapshot whose files it names again, which must still be the newest
 * @param snapshot what the log keeps of it, if it is a snapshot
 * @param lastPlace the highest number that it may get
 */
record Offer(
    Batch batch,
    String upload,
    Set<String> adopted,
    Optional<KeptSnapshot> lender,
    Optional<KeptSnapshot> snapshot,
    long lastPlace) {

  /** Says that clean-up may take files of a batch, which was therefore not accepted. */
  static DeltaForgeException refusal(Batch batch) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        """
        Cannot accept batch '%s': some of its files were given up as abandoned, belong to another \
        batch, or are of a snapshot that has been replaced. None of it was accepted. Upload it again."""
            .formatted(batch.id()));
  }

  /** Returns whether clean-up must still spare all its files, given what the log says. */
  boolean isIntact(long uploadFence, Set<String> unclaimed, KeptSnapshot newest) {
    return Folders.numberIn(upload) >= uploadFence
        && adopted.stream().allMatch(other -> Folders.numberIn(other) >= uploadFence)
        && unclaimed.containsAll(adopted)
        && lender.map(lent -> lent.equals(newest)).orElse(true);
  }
}
