package dev.deltaforge.store;

import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.ledger.Ledger;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.time.Clock;
import java.time.Duration;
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
public final class KeptVersions {
  private final Ledger ledger;
  private final Clock clock;

  KeptVersions(Ledger ledger, Clock clock) {
    this.ledger = ledger;
    this.clock = clock;
  }

  Version version(long number) {
    return find(number, ledger.versions()::version);
  }

  State state(long number) {
    return find(number, ledger.versions()::state);
  }

  /** Runs a read of a version's files, and throws {@code EXPIRED} if clean-up took one. */
  public <T> T reading(long version, Supplier<T> read) {
    try {
      return read.get();
    } catch (DamagedFileException e) {
      require(version);
      throw e;
    }
  }

  /** As {@link #reading}, for a read so long that the version is pinned meanwhile. */
  public <T> T holding(long version, Supplier<T> read) {
    requirePublished(version);
    try (RenewingPin unused = new RenewingPin(new Pin(ledger.upkeep(), clock, version))) {
      return reading(version, read);
    }
  }

  /**
   * Keeps a version from expiring, or throws {@code NOT_FOUND} or {@code EXPIRED}. This writes to
   * the store.
   */
  public Pin pin(long version, Duration lease) {
    requirePublished(version);
    Pin pin = new Pin(ledger.upkeep(), clock, version);
    pin.renew(lease);
    return pin;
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

  /** Returns at most {@code limit} of them, newest first, and never the empty version 0. */
  public List<Version> history(int limit) {
    long oldest = Math.max(1, oldest());
    long head = ledger.versions().head().number();
    List<Version> history = new ArrayList<>();
    for (long number = head; number >= oldest && number > head - limit; number--) {
      ledger.versions().version(number).ifPresent(history::add);
    }
    return history;
  }

  /** Returns the confirmed number of the oldest version that has not expired. */
  public long oldest() {
    return ledger.upkeep().get().oldestKept();
  }

  /** Throws {@code EXPIRED} if clean-up has taken the version, which explains a missing file. */
  public void require(long version) {
    ledger.upkeep().get().checkKept(version);
  }

  private void requirePublished(long number) {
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
