package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.lifecycle.deploy.DeploymentCatchUp;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds what one store has been given since its history parted from another's. Uses no clock. */
public final class Divergence {
  private Divergence() {}

  /**
   * Describes each batch, and each change of job or connector, that a restored store lacks, as it
   * is found, so that one damaged log does not hide the other.
   */
  public static void findLacking(Store old, Store restored, Consumer<String> lacking) {
    try {
      List<Receipt> batches = lacking(old, restored);
      batches.forEach(it -> lacking.accept("batch '" + it.id() + "'"));
      // A log that has lost its end stops short of the newest version.
      long published = Damage.unlessDamaged(() -> old.head().inputVersion()).orElse(0L);
      if (published > Math.max(old.accepted(), restored.accepted())) {
        lacking.accept("the batches after input version " + old.accepted());
      } else if (batches.isEmpty() && old.history().hasLostVersionAfter(restored)) {
        lacking.accept("whatever its damaged newest version had");
      }
    } finally {
      findLackingChanges(old, restored, lacking);
    }
  }

  /**
   * Describes the old store's newest version, if readers who have seen it would get an older one
   * from a restored store that has all its batches.
   */
  public static Optional<String> newerVersion(Store old, Store restored) {
    return Damage.unlessDamaged(old::head)
        .filter(
            seen ->
                seen.number() > restored.head().number()
                    || sentAmong(restored.receiptsAfter(restored.head().inputVersion())).stream()
                        .limit(1)
                        .flatMap(pending -> old.acceptedAs(pending.id()).stream())
                        .anyMatch(number -> number <= seen.inputVersion()))
        .map(seen -> "a version as new as " + seen.number());
  }

  static void findLackingChanges(Store old, Store restored, Consumer<String> lacking) {
    new DeploymentCatchUp(old, restored).missing().ifPresent(lacking);
    findLackingConnectors(old, restored, lacking);
  }

  static void findLackingConnectors(Store old, Store restored, Consumer<String> lacking) {
    if (!restored.succession().succeeds(old)) {
      var theirs = old.consumers().registry().specs();
      var own = restored.consumers().registry().specs();
      Stream.concat(theirs.keySet().stream(), own.keySet().stream())
          .distinct()
          .filter(key -> !Objects.equals(theirs.get(key), own.get(key)))
          .forEach(key -> lacking.accept("a change to the connector " + key));
    }
  }

  /** Stores that are no copies of one another can be compared only by their batches' ids. */
  static List<Receipt> lacking(Store store, Store other) {
    boolean areRelated = store.id().equals(other.id());
    return sentAmong(
        store.history().notSharedWith(other).stream()
            .filter(it -> areRelated || other.receiptOf(it.id()).isEmpty()));
  }

  /** Leaves out automatic quarantines, since any run may make some. Oldest first. */
  static List<Receipt> sentAmong(Stream<Receipt> receipts) {
    return receipts
        .filter(it -> !AutoQuarantine.isAutomatic(it))
        .sorted(Comparator.comparingLong(Receipt::number))
        .toList();
  }
}
