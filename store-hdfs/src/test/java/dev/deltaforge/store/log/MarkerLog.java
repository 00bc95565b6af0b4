package dev.deltaforge.store.log;

import dev.deltaforge.store.io.FolderStorage;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A trial: the bucket's log, with the least that a file system needs added. */
public final class MarkerLog extends SlotLog {
  private final FolderStorage storage;
  private final ObjectLog plain;

  public MarkerLog(FolderStorage storage, String folder) {
    super(new Epochs(storage, folder), 0);
    this.storage = storage;
    plain = new ObjectLog(storage, folder, 0);
  }

  @Override
  public void create(byte[] summary, byte[] body) {
    storage.prepare(epochs.prefixOf(0));
    storage.prepare(epochs.log() + "-dropped");
    plain.create(summary, body);
  }

  @Override
  public long first() {
    return storage.confirm(plain::first);
  }

  /** A stale NameNode may lack the marker, but then it lacks a stray entry too. */
  @Override
  public <T> Optional<T> read(long number, Function<EntryFile, T> reader) {
    return plain.read(number, reader);
  }

  @Override
  public void dropBefore(long number) {
    plain.dropBefore(number);
  }

  @Override
  boolean fill(long slot, byte[] entry) {
    return (slot % Epochs.SIZE != 0 || storage.makeFolder(epochs.prefixOf(slot)))
        && plain.fill(slot, entry);
  }

  @Override
  long confirmLast(long known) {
    return storage.confirm(
        () -> {
          long last = plain.confirmLast(known);
          if (last != known) {
            List.of(epochs.log(), epochs.prefixOf(last)).forEach(storage::sync);
          }
          return last;
        });
  }

  @Override
  boolean seemsLast(long slot) {
    return plain.seemsLast(slot);
  }
}
