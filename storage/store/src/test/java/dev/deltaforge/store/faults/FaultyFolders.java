package dev.deltaforge.store.faults;

import static dev.deltaforge.store.io.Folders.nameOf;
import static dev.deltaforge.store.io.Folders.parentOf;

import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.zset.io.NewFile;
import java.util.Collection;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** A {@link Disk} as a file system, on which a change can be seen before it is durable. */
final class FaultyFolders extends FaultyStorage implements FolderStorage {
  FaultyFolders(Disk disk) {
    super(disk);
  }

  @Override
  public String location() {
    return "faulty://disk";
  }

  @Override
  public NewFile create(String path) {
    Node file = step(disk::newFile);
    if (!step(() -> link(path, file))) {
      throw Faults.unavailable(path + " exists, or its folder does not");
    }
    return new NewFile() {
      @Override
      public void write(byte[] bytes, int offset, int length) {
        act(() -> disk.write(file, bytes, offset, length));
      }

      @Override
      public void finish() {
        act(file::sync);
        sync(parentOf(path));
        if (step(() -> disk.root.find(path)) != file) {
          throw Faults.unavailable(path + " was deleted while it was written");
        }
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void makeRoot() {}

  @Override
  public boolean makeFolder(String folder) {
    boolean exists = step(() -> link(folder, disk.newFolder()) || disk.root.find(folder) != null);
    sync(parentOf(folder));
    return exists;
  }

  @Override
  public boolean putIfAbsent(String path, byte[] content, String known, long stamp) {
    Node file = stage(content);
    return step(
            () ->
                Optional.ofNullable(disk.root.find(known)).filter(it -> it.id == stamp).isPresent())
        && commit(path, () -> link(path, file));
  }

  @Override
  public boolean putIfAbsent(String path, byte[] content) {
    Node file = stage(content);
    return commit(path, () -> link(path, file));
  }

  private Node stage(byte[] content) {
    Node file = step(disk::newFile);
    act(
        () -> {
          disk.write(file, content, 0, content.length);
          file.sync();
        });
    return file;
  }

  @Override
  public boolean move(String from, String to) {
    return commit(
        to,
        () -> {
          Node folder = disk.root.find(from);
          return folder != null && link(to, folder) && unlink(from) != null;
        });
  }

  @Override
  public void deleteIfEmpty(String folder) {
    act(
        () -> {
          Node node = disk.root.find(folder);
          if (node != null && node.isFolder && node.children.isEmpty()) {
            unlink(folder);
          }
        });
  }

  /** Only its own {@link #create} makes files here. */
  @Override
  public boolean secure(String path) {
    return false;
  }

  @Override
  public void delete(Collection<String> paths) {
    for (String path : shuffled(paths)) {
      Node gone = step(() -> unlink(path));
      if (gone != null && gone.isFolder) {
        sync(parentOf(path));
      } else if (gone != null) {
        disk.free(gone);
      }
    }
  }

  @Override
  public void sync(String folder) {
    act(
        () -> {
          Node node = disk.root.find(folder);
          if (node != null) {
            node.sync();
          }
        });
  }

  private boolean commit(String path, BooleanSupplier change) {
    if (faults.delaysCommit()) {
      Runnable late =
          () -> {
            if (change.getAsBoolean()) {
              disk.root.find(parentOf(path)).sync();
            }
          };
      act(() -> disk.lateRequests.add(late));
      throw Faults.unavailable("The commit timed out");
    }
    boolean made = step(change::getAsBoolean);
    if (made) {
      sync(parentOf(path));
    }
    faults.reply();
    return made;
  }

  private boolean link(String path, Node node) {
    staleNames = null;
    Node folder = disk.root.find(parentOf(Folders.checkInside(path)));
    return folder != null && folder.children.putIfAbsent(nameOf(path), node) == null;
  }

  private Node unlink(String path) {
    staleNames = null;
    Node folder = disk.root.find(parentOf(path));
    return folder == null ? null : folder.children.remove(nameOf(path));
  }
}
