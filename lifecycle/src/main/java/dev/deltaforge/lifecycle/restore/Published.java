package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.engine.input.OrderRestarts;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.check.Precedent;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.lifecycle.quarantine.VoidQuarantines;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.ReplayNotes;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * What the old store had published when a replay began. That is as far as the replay may publish.
 *
 * @param versions those that it keeps and can read, newest first
 * @param inherited what a store that was itself replayed has yet to repeat of its own original
 */
record Published(
    Store old, long ownInputVersion, List<Version> versions, Optional<Precedent> inherited) {
  /** Without the version log, only clean-up's progress tells what was published. */
  static Published by(Store old) {
    long swept = old.history().surelyPublished();
    List<Version> versions =
        Damage.unlessDamaged(() -> old.kept().history(Integer.MAX_VALUE))
            .or(() -> Damage.unlessDamaged(() -> old.kept().history(1)))
            .orElse(List.of());
    long own = versions.stream().mapToLong(Version::inputVersion).reduce(swept, Math::max);
    return new Published(
        old,
        own,
        versions,
        versions.isEmpty()
            ? Precedent.savedIn(old).filter(it -> it.inputVersion() >= own)
            : Precedent.after(versions.get(0), old));
  }

  long inputVersion() {
    return inherited.map(Precedent::inputVersion).orElse(ownInputVersion);
  }

  boolean has(Receipt receipt) {
    return receipt.number() <= inputVersion();
  }

  /** Adds what is known of the newest version that ends at an input version of the old store. */
  Precedent describe(Precedent bare, long input) {
    return inherited
        .filter(it -> it.inputVersion() == input)
        .map(bare::describedAs)
        .or(() -> versionAt(input).map(it -> bare.describedBy(it, old, liveJob())))
        .orElse(bare);
  }

  /** Returns the newest version that ends at an input version. */
  Optional<Version> versionAt(long input) {
    return versions.stream().filter(it -> it.inputVersion() == input).findFirst();
  }

  /**
   * Returns whether kept versions show one job from before a batch until a later one was applied.
   */
  boolean surelyKeptItsJob(long first, long last) {
    Set<String> jobs = new HashSet<>();
    for (Version version : versions) {
      if (version.inputVersionBefore() < last) {
        jobs.add(version.job());
      }
      if (version.inputVersion() < first) {
        return jobs.size() == 1 && version.number() >= old.kept().oldest();
      }
    }
    return false;
  }

  /** The newest version's state knows them. Its notes have a copy, which lags after a crash. */
  OrderRestarts orderRestarts() {
    ReplayNotes notes = old.history().replayNotes();
    ReplayNotes.Change last = notes.last();
    LongFunction<State> copyOf = version -> notes.at(version).state();
    long applied = Math.max(last.inputVersion(), old.history().surelyPublished());
    return unlessLost(old::head)
        .filter(head -> head.number() >= last.version())
        .flatMap(any -> unlessLost(() -> orderRestartsIn(old)))
        .orElseGet(
            () ->
                OrderRestarts.of(
                    last.state(),
                    copyOf,
                    unlessLost(() -> old.batches(applied, old.accepted())).orElse(List.of())));
  }

  static OrderRestarts orderRestartsIn(Store store) {
    return store.atHead(
        head ->
            OrderRestarts.of(
                store.state(head.number()),
                store::state,
                store.batches(head.inputVersion(), store.accepted())));
  }

  private static <T> Optional<T> unlessLost(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (DeltaForgeException e) {
      // A log that has lost entries names what clean-up has taken.
      if (e.code() != ErrorCode.EXPIRED) {
        Damage.require(e);
      }
      return Optional.empty();
    }
  }

  private String liveJob() {
    return inherited.map(Precedent::job).orElse(versions.get(0).job());
  }

  /**
   * Returns those of some automatic quarantines that counted: their own run must have published.
   */
  Set<Receipt> countedAmong(List<Receipt> quarantines) {
    if (quarantines.isEmpty()) {
      return Set.of();
    }
    return quarantines.stream()
        .filter(it -> it.number() <= ownInputVersion && !isPublishedByAnotherJob(it))
        .filter(VoidQuarantines.withoutEffectOn(versions, old).negate())
        .collect(Collectors.toSet());
  }

  private boolean isPublishedByAnotherJob(Receipt quarantine) {
    long number = quarantine.number();
    return versions.stream()
        .filter(it -> it.inputVersionBefore() < number && number <= it.inputVersion())
        .anyMatch(it -> !AutoQuarantine.isOfJob(quarantine, it.job()));
  }
}
