package dev.deltaforge.store.ledger;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The summary of an entry of the batch log. Its body holds the batches themselves.
 *
 * @param accepted how many batches the log holds, up to and with this entry
 * @param receipts the batches that this entry adds, in order
 * @param uploadFence no later entry accepts an upload whose name has a number below this one
 * @param snapshots the newest snapshot batch of each input, up to and with this entry
 * @param claimed further uploads that are needed until these batches are published, and no longer:
 *     those that they adopt, and those of the snapshots that they replace
 */
public record BatchEntry(
    long accepted,
    List<Receipt> receipts,
    long uploadFence,
    Map<String, KeptSnapshot> snapshots,
    Set<String> claimed) {
  static final BatchEntry FIRST = new BatchEntry(0, List.of(), 0, Map.of(), Set.of());

  /** Returns every upload that it speaks of. */
  public Set<String> uploads() {
    Set<String> uploads = new HashSet<>(claimed);
    receipts.forEach(receipt -> uploads.add(receipt.upload()));
    snapshots.values().forEach(snapshot -> uploads.addAll(snapshot.uploads()));
    return uploads;
  }

  /** Returns how many batches the log held before this entry. */
  public long acceptedBefore() {
    return accepted - receipts.size();
  }
}
