package dev.deltaforge.store.log;

import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.Storage;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Entries numbered from 0, which any number of processes read and append to. Thread-safe.
 *
 * <p>Invariant: an entry is read or built upon only once it is confirmed, that is, known to be
 * durable. So no process ever acts on an entry that a loss of power or a failover could take back.
 */
public final class Log {
  /** How often a commit with an unknown outcome is tried before the caller is told. */
  private static final int ATTEMPTS = 3;

  private final Storage storage;
  private final Slots slots;
  private final SharedStep<Void, Long> barriers = new SharedStep<>(waiting -> confirm());
  private final AtomicLong confirmed = new AtomicLong(-1);

  /** How a commit ended. */
  public enum Outcome {
    WON,
    LOST,
    /** The slot was filled and has been dropped since, so nobody can tell by whom. */
    FORGOTTEN
  }

  public Log(Storage storage, String folder) {
    this.storage = storage;
    this.slots = new Slots(storage, folder);
  }

  /** Makes a log with its entry 0, in a folder that no other process knows yet. */
  public static void create(Storage storage, String folder, byte[] summary, byte[] body) {
    new Slots(storage, folder).create(EntryFile.encode(0, 0, summary, body));
  }

  /** Returns the first slot that {@link #dropBefore} would spare. */
  public static long firstSpared(long slot) {
    return Slots.epochOf(slot);
  }

  /**
   * Returns the last entry's number: at least any that was confirmed, anywhere, before the call.
   */
  public long head() {
    return barriers.join(null);
  }

  /** As {@link #head}, but starts at once, beside any other call, as another process would. */
  public long headUnshared() {
    return confirm();
  }

  /**
   * Returns a confirmed number, and syncs only if it sees something new. So it is cheap to poll,
   * but during a failover of the storage it may miss the newest entries.
   */
  public long peek() {
    long known = knownHead();
    return known >= 0 && slots.seemsLast(known) ? known : head();
  }

  /** Returns the last number that this process has confirmed, or -1. Costs nothing. */
  public long knownHead() {
    return confirmed.get();
  }

  /** Reads a confirmed entry, unless it has been dropped. */
  public <T> Optional<T> read(long number, Function<EntryFile, T> reader) {
    try (EntryFile entry = new EntryFile(storage, slots.path(number), number)) {
      return Optional.of(reader.apply(entry));
    } catch (DamagedFileException e) {
      if (storage.confirm(() -> slots.isDropped(number))) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /**
   * Tries to fill the slot after a confirmed entry. If this throws, the outcome is unknown: the
   * entry may yet appear, so nothing that it names may be deleted.
   */
  public Outcome append(long number, byte[] summary, byte[] body) {
    return append(EntryFile.FORMAT, number, summary, body);
  }

  Outcome append(int format, long number, byte[] summary, byte[] body) {
    if (number - 1 > knownHead() && number - 1 > head()) {
      throw new IllegalArgumentException("There is no entry before " + slots.path(number));
    }
    long writer = UUID.randomUUID().getLeastSignificantBits();
    byte[] entry = EntryFile.encode(format, number, writer, summary, body);
    DeltaForgeException failure = null;
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      try {
        // On a local disk a link can land in an epoch that is being dropped at that very moment.
        if (slots.fill(number, entry) && storage.stamp(slots.path(number)).isPresent()) {
          confirmed.accumulateAndGet(number, Math::max);
          return Outcome.WON;
        }
      } catch (DeltaForgeException e) {
        failure = e;
      }
      if (head() >= number) {
        return read(number, found -> found.writer() == writer ? Outcome.WON : Outcome.LOST)
            .orElse(Outcome.FORGOTTEN);
      }
    }
    throw failure != null
        ? failure
        : new DamagedFileException(slots.path(number), "the slot is empty, yet cannot be filled");
  }

  /** Deletes old entries, but none from {@code number} on, which must be confirmed. */
  public void dropBefore(long number) {
    slots.dropBefore(number);
  }

  /**
   * Finds the last entry, has the storage make it durable, and checks that it is still the same.
   */
  private long confirm() {
    long known = confirmed.get();
    Slots.Seen seen;
    do {
      seen = storage.confirm(() -> slots.last(known));
    } while (seen.number() > known && !slots.stillHolds(seen));
    if (seen.number() < known) {
      throw new DeltaForgeException(
          ErrorCode.DAMAGED_FILE,
          "The log entry %s was confirmed and has vanished. Restore the store's directory."
              .formatted(slots.path(known)));
    }
    return confirmed.accumulateAndGet(seen.number(), Math::max);
  }
}
