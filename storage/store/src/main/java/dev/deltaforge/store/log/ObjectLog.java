package dev.deltaforge.store.log;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A commit log in a bucket, where a file that can be seen is durable, and every read is current.
 * qa/model/objects.pml is its model.
 *
 * <p>A late writer can fill a deleted slot again. So an epoch is dropped by first creating a
 * marker, and whatever a slot shows counts only if no marker is found <em>afterwards</em>. Markers
 * are empty, and stay for ever.
 */
final class ObjectLog extends SlotLog {
  private final Storage objects;

  ObjectLog(Storage objects, String prefix, long leastHead, IdentityGuard guard) {
    super(new Epochs(objects, prefix), leastHead, guard);
    this.objects = objects;
  }

  @Override
  public void create(byte[] summary, byte[] body) {
    objects.putIfAbsent(epochs.path(0), EntryFile.encode(0, 0, summary, body));
  }

  @Override
  public long first() {
    for (int listings = 0; listings < Epochs.LISTINGS; listings++) {
      for (long epoch : epochs.listed()) {
        if (!isDropped(epoch)) {
          return epoch;
        }
      }
    }
    throw epochs.noEntries();
  }

  @Override
  public <T> Optional<T> read(long number, Function<EntryFile, T> reader) {
    T found;
    try (EntryFile entry = new EntryFile(objects, epochs.path(number), number)) {
      found = reader.apply(entry);
    } catch (RuntimeException e) {
      // A late writer's entry may also be one that the reader cannot make sense of. And a backup
      // has no markers for what its original had dropped.
      if (isDropped(number) || (e instanceof DamagedFileException && number < first())) {
        return Optional.empty();
      }
      throw e;
    }
    return isDropped(number) ? Optional.empty() : Optional.of(found);
  }

  /** Markers are made oldest first, so the dropped entries are always the log's beginning. */
  @Override
  public void dropBefore(long number) {
    for (long epoch : epochs.before(number)) {
      epochs.checkFilledOnce(epoch);
      objects.putIfAbsent(markerOf(epoch), new byte[0]);
      objects.delete(List.of(epochs.prefixOf(epoch)));
    }
  }

  /** Every slot of a deleted store is free again, even the one that its seal took. */
  @Override
  boolean fill(long slot, byte[] entry) {
    if (!objects.putIfAbsent(epochs.path(slot), entry)) {
      return false;
    }
    String charter = Folders.parentOf(epochs.log()) + LogStore.CHARTER;
    List<Boolean> found = objects.each(List.of(markerOf(slot), charter), this::exists);
    if (!found.get(1)) {
      guard.stopUnlessInPlace();
    }
    return !found.get(0);
  }

  /** A listing only says where to start. */
  @Override
  long confirmLast(long known) {
    long slot = known;
    for (int listings = 0; listings <= Epochs.LISTINGS; listings++, slot = epochs.lastListed()) {
      if (slot < 0) {
        continue;
      }
      while (exists(epochs.path(slot + 1))) {
        slot++;
      }
      if (existsWithout(slot, markerOf(slot + 1))) {
        return slot;
      }
    }
    // Another store at this place has its logs under another prefix.
    guard.check();
    throw epochs.noLastEntry();
  }

  /** These looks are in no order, so a drop that falls between them is seen only the next time. */
  @Override
  boolean seemsLast(long slot) {
    return existsWithout(slot, epochs.path(slot + 1), markerOf(slot + 1));
  }

  /** Takes one round trip. The look at the slot itself notices a deleted store. */
  private boolean existsWithout(long slot, String... others) {
    List<String> paths = Stream.concat(Stream.of(others), Stream.of(epochs.path(slot))).toList();
    return objects.each(paths, this::exists).indexOf(true) == others.length;
  }

  private boolean isDropped(long slot) {
    return exists(markerOf(slot));
  }

  private String markerOf(long slot) {
    return epochs.log() + "-dropped/" + Epochs.epochOf(slot);
  }

  private boolean exists(String path) {
    return objects.size(path).isPresent();
  }
}
