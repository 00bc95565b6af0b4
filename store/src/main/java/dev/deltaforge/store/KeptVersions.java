package dev.deltaforge.store;

import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.ledger.Ledger;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Reads versions that clean-up may expire at any moment. A read takes no lock. If it finds a file
 * missing, it asks whether the version has expired, and only otherwise reports damage.
 */
record KeptVersions(Ledger ledger) {
  Version version(long number) {
    return find(number, ledger.versions()::version);
  }

  State state(long number) {
    return find(number, ledger.versions()::state);
  }

  <T> T reading(long version, Supplier<T> read) {
    try {
      return read.get();
    } catch (DamagedFileException e) {
      requireKept(version);
      throw e;
    }
  }

  <T> T atHead(Function<Version, T> work) {
    Version head = ledger.versions().head();
    while (true) {
      try {
        return work.apply(head);
      } catch (DeltaForgeException e) {
        long tried = head.number();
        head = ledger.versions().head();
        if (head.number() == tried) {
          throw e;
        }
      }
    }
  }

  List<Version> history(int limit) {
    long oldest = Math.max(1, oldest());
    long head = ledger.versions().head().number();
    List<Version> history = new ArrayList<>();
    for (long number = head; number >= oldest && number > head - limit; number--) {
      ledger.versions().version(number).ifPresent(history::add);
    }
    return history;
  }

  long oldest() {
    return ledger.upkeep().get().oldestKept();
  }

  void requireKept(long version) {
    ledger.upkeep().get().checkKept(version);
  }

  void requirePublished(long number) {
    if (!ledger.versions().has(number)) {
      long newest = ledger.versions().head().number();
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND,
          "There is no version %d; the newest is %d.".formatted(number, newest));
    }
  }

  /** Only an older version is checked for expiry beforehand, since most reads are of the newest. */
  private <T> T find(long number, LongFunction<Optional<T>> lookup) {
    requirePublished(number);
    if (ledger.versions().isSuperseded(number)) {
      ledger.upkeep().peek().checkKept(number);
    }
    return reading(
        number,
        () ->
            lookup
                .apply(number)
                .orElseThrow(
                    () -> new DamagedFileException(Folders.LOGS, "it lacks version " + number)));
  }
}
