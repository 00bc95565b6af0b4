package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.formats.ingest.ContentNotes;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.SourceMove;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The batches that two stores have accepted since their histories parted. Automatic quarantines are
 * left out, since any run may make some, and a replay repeats only those that counted.
 *
 * @param related whether one is a copy of the other. Other stores hash the same lines differently,
 *     so that only their ids can be compared
 */
public record Divergence(List<Receipt> ofOld, List<Receipt> ofRestored, boolean related) {
  /** The content of the empty batch that stands for one which the operator has left out. */
  static final String SKIPPED = "skipped";

  /** The content of a quarantine that a replay makes in place of the old store's automatic one. */
  static final String QUARANTINED = "quarantine-by-replay";

  public static Divergence between(Store old, Store restored) {
    return new Divergence(
        since(old, restored), since(restored, old), old.id().equals(restored.id()));
  }

  /** Returns the old store's batches that the restored one lacks, or has out of their order. */
  public List<Receipt> missing() {
    Map<String, Receipt> restored = new HashMap<>();
    ofRestored.forEach(receipt -> restored.put(receipt.id(), receipt));
    List<Receipt> missing = new ArrayList<>();
    long last = 0;
    for (Receipt original : ofOld) {
      Receipt repeat = restored.get(original.id());
      if (repeat != null && repeat.number() > last && repeats(repeat, original)) {
        last = repeat.number();
      } else {
        missing.add(original);
      }
    }
    return missing;
  }

  /** Returns the first batch of the restored store that is not the old store's next, if any. */
  Optional<Receipt> firstOwnBatch() {
    return IntStream.range(0, ofRestored.size())
        .filter(i -> i >= ofOld.size() || !repeats(ofRestored.get(i), ofOld.get(i)))
        .mapToObj(ofRestored::get)
        .findFirst();
  }

  private boolean repeats(Receipt repeat, Receipt original) {
    return repeat.id().equals(original.id())
        && (!related || isSkipped(repeat) || effectOf(repeat).equals(effectOf(original)));
  }

  /** A rollback names its version by numbers, and each store has its own. */
  private static String effectOf(Receipt receipt) {
    return RollbackTarget.of(receipt)
        .map(target -> "rollback")
        .orElse(receipt.input() + " " + ContentNotes.without(receipt.content()));
  }

  /** Returns whether the old store has lost the ids of some batches that followed its backup. */
  static boolean hasLostIds(Store old, Store backup) {
    long later = old.accepted() - backup.accepted();
    return old.history().notSharedWith(backup).size() < later;
  }

  static boolean isSkipped(Receipt receipt) {
    return receipt.content().equals(SKIPPED);
  }

  static boolean isAutomatic(Receipt receipt) {
    return AutoQuarantine.isAutomatic(receipt) || receipt.content().equals(QUARANTINED);
  }

  private static List<Receipt> since(Store store, Store other) {
    return store.history().notSharedWith(other).stream()
        .filter(receipt -> !isAutomatic(receipt) && !isRestoredPosition(receipt))
        .toList();
  }

  static boolean isRestoredPosition(Receipt receipt) {
    return receipt.content().equals(SourceMove.ALONE)
        && receipt.id().startsWith(SourceMove.RESTORED);
  }
}
