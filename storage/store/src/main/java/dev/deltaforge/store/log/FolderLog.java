package dev.deltaforge.store.log;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Folders;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * A commit log on a file system, where each epoch is a folder.
 *
 * <p>Invariant: a slot is filled at most once, ever. An epoch goes whole, and only after the one
 * before it. And an epoch is born only by a rename out of the one before it, so once it is gone,
 * nobody can bring it back.
 *
 * <p>That holds only while the folder is the same. So each confirmation, and each commit that wins,
 * sees that the last confirmed slot still holds its file. That is also the condition of each write.
 */
final class FolderLog extends SlotLog {
  private final FolderStorage storage;

  private final AtomicReference<Seen> anchor = new AtomicReference<>(new Seen(-1, 0));

  /** A filled slot, as it was seen. */
  record Seen(long number, long stamp) {}

  FolderLog(FolderStorage storage, String folder, long leastHead, IdentityGuard guard) {
    super(new Epochs(storage, folder), leastHead, guard);
    this.storage = storage;
  }

  @Override
  public void create(byte[] summary, byte[] body) {
    storage.makeFolder(epochs.log());
    storage.makeFolder(epochs.prefixOf(0));
    storage.putIfAbsent(epochs.path(0), EntryFile.encode(0, 0, summary, body));
  }

  @Override
  public long first() {
    return storage.confirm(epochs::listed).get(0);
  }

  @Override
  public <T> Optional<T> read(long number, Function<EntryFile, T> reader) {
    try (EntryFile entry = new EntryFile(storage, epochs.path(number), number)) {
      remember(number, entry.writer());
      return Optional.of(reader.apply(entry));
    } catch (DamagedFileException e) {
      if (first() > number) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public void dropBefore(long number) {
    checkSameLog();
    for (long epoch : epochs.before(number)) {
      epochs.checkFilledOnce(epoch);
      storage.delete(List.of(epochs.prefixOf(epoch)), guard::checkCheaply);
    }
  }

  @Override
  public void expectAppend() {
    long slot = knownHead() + 1;
    if (slot % Epochs.SIZE != 0) {
      storage.expectPut(epochs.path(slot), EntryFile.start());
    }
  }

  @Override
  public void leaveWitness(long number) {
    putInSameLog(epochs.newWitnessOf(number), new byte[0]);
  }

  private boolean putInSameLog(String path, byte[] content) {
    Seen known = anchor.get();
    return storage.putIfAbsent(path, content, epochs.path(known.number), known.stamp);
  }

  /** On a local disk a link can land in an epoch that is being dropped at that very moment. */
  @Override
  boolean fill(long slot, byte[] entry) {
    boolean filled =
        slot % Epochs.SIZE == 0 ? startEpoch(slot, entry) : putInSameLog(epochs.path(slot), entry);
    OptionalLong stamp = filled ? stampOf(slot) : OptionalLong.empty();
    if (stamp.isPresent()) {
      // The process may have slept since it last looked.
      checkSameLogAfterFilling(slot);
      moveAnchor(new Seen(slot, stamp.getAsLong()));
    }
    return stamp.isPresent();
  }

  /**
   * Another tool's copy of the store has our staged file too, perhaps only just begun. If that copy
   * has taken the path, its file has become the entry. Nobody can have read that, or built on it.
   */
  private void checkSameLogAfterFilling(long slot) {
    try {
      checkSameLog();
    } catch (DeltaForgeException e) {
      String path = epochs.path(slot);
      if (storage.size(path).orElse(Long.MAX_VALUE) <= EntryFile.start().length) {
        storage.delete(List.of(path));
      }
      throw e;
    }
  }

  /**
   * Finds the last entry, has the storage make it durable, and checks that it is still the same.
   */
  @Override
  long confirmLast(long known) {
    Seen seen;
    do {
      seen = storage.confirm(() -> last(known, true));
    } while (seen.number > known && !stampOf(seen.number).equals(OptionalLong.of(seen.stamp)));
    if (!seen.equals(anchor.get())) {
      checkSameLog();
      moveAnchor(seen);
    }
    return seen.number;
  }

  @Override
  public void checkSameLog() {
    super.checkSameLog();
    Seen known = anchor.get();
    OptionalLong stamp = known.number < 0 ? OptionalLong.empty() : stampOf(known.number);
    if (stamp.isEmpty()) {
      guard.checkCheaply();
    } else if (stamp.getAsLong() != known.stamp) {
      // It may only have been repaired from a backup.
      guard.check();
      checkSameHistory();
    }
  }

  private void moveAnchor(Seen seen) {
    anchor.updateAndGet(known -> known.number <= seen.number ? seen : known);
  }

  @Override
  boolean seemsLast(long slot) {
    Seen known = anchor.get();
    return known.number == slot
        && stampOf(slot + 1).isEmpty()
        && stampOf(slot).equals(OptionalLong.of(known.stamp));
  }

  /** Finds the last filled slot, and has it synced. {@code durable} is one known before, or -1. */
  Seen last(long durable) {
    return last(durable, false);
  }

  /** {@code isCheckedAgain} says that the caller looks again at any slot after that one. */
  private Seen last(long durable, boolean isCheckedAgain) {
    long slot = durable;
    for (int listings = 0; listings <= Epochs.LISTINGS; listings++, slot = epochs.lastListed()) {
      if (slot < 0) {
        continue;
      }
      OptionalLong stamp = OptionalLong.empty();
      // A first look has just listed the log, and so has seen each entry that is older than the
      // look.
      for (OptionalLong next; durable >= 0 && (next = stampOf(slot + 1)).isPresent(); slot++) {
        stamp = next;
      }
      // If this slot is still there, then the next was missing because it is empty, not dropped.
      if (stamp.isEmpty() || slot <= durable || !isCheckedAgain) {
        stamp = stampOf(slot);
      }
      if (stamp.isPresent()) {
        // An entry's writer had confirmed all before it, so only the last needs a sync.
        if (slot != durable) {
          storage.sync(slot % Epochs.SIZE == 0 ? epochs.log() : epochs.prefixOf(slot));
        }
        return new Seen(slot, stamp.getAsLong());
      }
    }
    throw epochs.noLastEntry();
  }

  private boolean startEpoch(long slot, byte[] entry) {
    String staged = epochs.prefixOf(slot - 1) + "/." + Folders.uniqueName(slot);
    try {
      return storage.makeFolder(staged)
          && putInSameLog(staged + "/" + slot, entry)
          && storage.move(staged, epochs.prefixOf(slot));
    } catch (DiskFullException e) {
      storage.delete(List.of(staged));
      throw e;
    }
  }

  private OptionalLong stampOf(long slot) {
    return storage.lastingStamp(epochs.path(slot));
  }
}
