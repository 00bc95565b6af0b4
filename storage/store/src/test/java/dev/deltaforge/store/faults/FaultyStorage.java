package dev.deltaforge.store.faults;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.FileStatus.Kind;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.OpenFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** One process's view of a {@link Disk}. As on HDFS, a file that is deleted cannot be read on. */
public abstract class FaultyStorage implements Storage {
  final Disk disk;
  final Faults faults;
  volatile Node staleNames;

  FaultyStorage(Disk disk) {
    this.disk = disk;
    this.faults = new Faults(disk.random);
  }

  public Faults faults() {
    return faults;
  }

  /** From now on it sees the names as they are now, until it next changes or confirms something. */
  public void askDeposedServer() {
    staleNames = step(disk.root::frozen);
  }

  @Override
  public OpenFile open(String path) {
    step(() -> fileAt(path));
    return new OpenFile() {
      @Override
      public void read(long position, byte[] into, int offset, int length) {
        act(
            () -> {
              Node file = fileAt(path);
              if (position + length > file.size) {
                throw new DamagedFileException(path, "it ends before byte " + (position + length));
              }
              System.arraycopy(file.bytes, (int) position, into, offset, length);
            });
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public OptionalLong size(String path) {
    Node file = step(() -> seen(path));
    return file == null || file.isFolder ? OptionalLong.empty() : OptionalLong.of(file.size);
  }

  @Override
  public Optional<FileStatus> status(String path) {
    return Optional.ofNullable(step(() -> seen(path)))
        .map(it -> new FileStatus(it.isFolder ? Kind.FOLDER : Kind.FILE, it.size, it.id, 0));
  }

  @Override
  public List<String> list(String folder) {
    return step(
        () -> {
          Node node = seen(folder);
          return node == null ? List.of() : shuffled(node.children.keySet());
        });
  }

  @Override
  public <T> T confirm(Supplier<T> look) {
    staleNames = null;
    return look.get();
  }

  @Override
  public void close() {}

  /** Returns where a path lies on the disk. */
  String keyOf(String path) {
    return Folders.checkInside(path);
  }

  void kill() {
    faults.kill();
  }

  Node seen(String path) {
    Node stale = staleNames;
    return (stale != null ? stale : disk.root).find(keyOf(path));
  }

  private Node fileAt(String path) {
    Node file = disk.root.find(keyOf(path));
    if (file == null) {
      throw new DamagedFileException(path, "it is missing");
    }
    return file;
  }

  List<String> shuffled(Collection<String> names) {
    List<String> list = new ArrayList<>(names);
    Collections.shuffle(list, disk.random);
    return list;
  }

  <T> T step(Supplier<T> action) {
    faults.step();
    synchronized (disk) {
      faults.checkAlive();
      return action.get();
    }
  }

  void act(Runnable action) {
    step(
        () -> {
          action.run();
          return null;
        });
  }

  @Override
  public OptionalLong freeBytes() {
    return OptionalLong.empty();
  }
}
