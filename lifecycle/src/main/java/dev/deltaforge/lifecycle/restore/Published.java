package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Optional;

/**
 * What the old store had published when a replay began. That is as far as the replay may publish.
 *
 * @param versions those that it keeps and can read, newest first
 */
record Published(long inputVersion, List<Version> versions) {
  /** Without the version log, only clean-up's progress tells what was published. */
  static Published by(Store old) {
    long swept = old.history().surelyPublished();
    List<Version> versions =
        Damage.unlessDamaged(() -> old.kept().history(Integer.MAX_VALUE))
            .or(() -> Damage.unlessDamaged(() -> old.kept().history(1)))
            .orElse(List.of());
    return new Published(
        versions.stream().mapToLong(Version::inputVersion).reduce(swept, Math::max), versions);
  }

  boolean has(Receipt receipt) {
    return receipt.number() <= inputVersion;
  }

  /** Returns the newest version that ends at this input version. */
  Optional<Version> versionAt(long input) {
    return versions.stream().filter(it -> it.inputVersion() == input).findFirst();
  }

  /**
   * Returns whether an automatic quarantine counted, which it does only if its own run published.
   */
  boolean counted(Receipt quarantine) {
    return has(quarantine)
        && versions.stream()
            .filter(
                it ->
                    it.inputVersionBefore() < quarantine.number()
                        && quarantine.number() <= it.inputVersion())
            .allMatch(it -> AutoQuarantine.isOfJob(quarantine, it.job()));
  }
}
