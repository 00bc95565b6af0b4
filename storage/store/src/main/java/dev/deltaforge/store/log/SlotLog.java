package dev.deltaforge.store.log;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A commit log with a file for each entry, as {@link Epochs} lays them out. It commits, and settles
 * unknown outcomes. A subclass sees to it that a slot which has been dropped never counts again.
 */
abstract class SlotLog implements CommitLog {
  /** How often a commit with an unknown outcome is tried before the caller is told. */
  private static final int ATTEMPTS = 3;

  final Epochs epochs;
  private final CoalescedCall<Void, Long> barriers = new CoalescedCall<>(waiting -> headUnshared());
  private final AtomicLong confirmed = new AtomicLong(-1);
  private final long leastHead;
  final IdentityGuard guard;

  /** The newest entry that this process has written or read. */
  private final AtomicReference<Witness> witness = new AtomicReference<>(new Witness(-1, 0));

  private record Witness(long slot, long writer) {}

  SlotLog(Epochs epochs, long leastHead, IdentityGuard guard) {
    this.guard = guard;
    this.epochs = epochs;
    this.leastHead = leastHead;
  }

  /** Returns true only if the entry is durable, and the first that this slot has ever had. */
  abstract boolean fill(long slot, byte[] entry);

  /**
   * Returns the last entry's number, once that is durable. {@code known} is an earlier answer, or
   * -1.
   */
  abstract long confirmLast(long known);

  /** Returns whether a confirmed entry seems to be the last, by a look that is cheap. */
  abstract boolean seemsLast(long slot);

  @Override
  public void checkSameLog() {
    guard.checkNotStopped();
  }

  final void remember(long slot, long writer) {
    witness.updateAndGet(known -> known.slot < slot ? new Witness(slot, writer) : known);
  }

  /** An earlier state of the same store has its identity, but other entries once it has grown. */
  final void checkSameHistory() {
    Witness known = witness.get();
    // An entry that was given up says nothing.
    if (known.slot >= 0
        && Damage.unlessDamaged(
                () -> read(known.slot, it -> it.writer() != known.writer).orElse(false))
            .orElse(false)) {
      throw guard.stop(
          "The log entry %s is no longer the one that was confirmed."
              .formatted(epochs.path(known.slot)));
    }
  }

  @Override
  public long head() {
    return barriers.join(null);
  }

  @Override
  public long headUnshared() {
    guard.checkNotStopped();
    long known = confirmed.get();
    long last = confirmLast(known);
    if (last < known) {
      throw guard.stop(
          "The log entry %s was confirmed and has vanished. Restore the store's directory."
              .formatted(epochs.path(known)));
    }
    if (last < leastHead) {
      throw new DamagedFileException(
          epochs.path(last + 1), "it is missing, though the backup that made this store had it");
    }
    return confirmed.accumulateAndGet(last, Math::max);
  }

  @Override
  public long peek() {
    guard.checkNotStopped();
    long known = knownHead();
    return known >= 0 && seemsLast(known) ? known : head();
  }

  @Override
  public long knownHead() {
    return confirmed.get();
  }

  @Override
  public Optional<Instant> writtenAt(long number) {
    return epochs
        .objects()
        .status(epochs.path(number))
        .map(file -> Instant.EPOCH.plusNanos(file.modifiedNanos()));
  }

  @Override
  public Outcome append(long number, byte[] summary, byte[] body) {
    if (number - 1 > knownHead() && number - 1 > head()) {
      throw new IllegalArgumentException("There is no entry before " + epochs.path(number));
    }
    long writer = UUID.randomUUID().getLeastSignificantBits();
    byte[] entry = EntryFile.encode(number, writer, summary, body);
    DeltaForgeException failure = null;
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      try {
        guard.checkNotStopped();
        if (fill(number, entry)) {
          remember(number, writer);
          confirmed.accumulateAndGet(number, Math::max);
          return Outcome.WON;
        }
      } catch (DeltaForgeException e) {
        guard.checkNotStopped();
        failure = e;
      }
      if (head() >= number) {
        return read(number, found -> found.writer() == writer ? Outcome.WON : Outcome.LOST)
            .orElse(Outcome.FORGOTTEN);
      }
    }
    throw failure != null
        ? failure
        : new DamagedFileException(epochs.path(number), "the slot is empty, yet cannot be filled");
  }

  @Override
  public void leaveWitness(long number) {
    epochs.objects().putIfAbsent(epochs.newWitnessOf(number), new byte[0]);
  }

  @Override
  public boolean hasWitness(long number) {
    return epochs.hasWitness(number);
  }

  @Override
  public void checkWitnesses(long first, long last) {
    for (long epoch = Epochs.epochOf(first); epoch <= last; epoch += Epochs.SIZE) {
      Optional<DamagedFileException> loss = epochs.lossIn(epoch, first);
      // The files of an epoch that is being dropped go in no order.
      if (loss.isPresent() && first() <= epoch) {
        guard.check();
        throw loss.get();
      }
    }
  }

  @Override
  public long firstSpared(long number) {
    return Epochs.epochOf(number);
  }
}
