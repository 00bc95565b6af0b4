package dev.deltaforge.store.faults;

import static dev.deltaforge.store.io.Folders.nameOf;
import static dev.deltaforge.store.io.Folders.parentOf;

import dev.deltaforge.zset.io.NewFile;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A {@link Disk} with the semantics of S3. It has no folders and no rename. A file appears whole
 * and durable when it is finished, even under a prefix that was deleted, and a prefix goes file by
 * file.
 */
final class FaultyBucket extends FaultyStorage {
  private final String prefix;

  FaultyBucket(Disk disk, String prefix) {
    super(disk);
    this.prefix = prefix;
  }

  @Override
  public String location() {
    return "bucket://" + disk.bucket + prefix;
  }

  /** A bucket has no stale views. */
  @Override
  public void askDeposedServer() {}

  @Override
  public NewFile create(String path) {
    Node file = step(disk::newFile);
    return new NewFile() {
      @Override
      public void write(byte[] bytes, int offset, int length) {
        act(() -> disk.write(file, bytes, offset, length));
      }

      @Override
      public void finish() {
        if (!step(() -> put(path, file))) {
          throw Faults.unavailable(path + " exists");
        }
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public boolean putIfAbsent(String path, byte[] content) {
    Node file = step(disk::newFile);
    act(() -> disk.write(file, content, 0, content.length));
    if (faults.delaysCommit()) {
      act(() -> disk.lateRequests.add(() -> put(path, file)));
      throw Faults.unavailable("The commit timed out");
    }
    boolean made = step(() -> put(path, file));
    act(faults::reply);
    return made && !faults.repeatsPut();
  }

  @Override
  public void delete(Collection<String> paths) {
    for (String path : shuffled(paths)) {
      shuffled(step(() -> keysAt(path))).forEach(key -> act(() -> remove(key)));
    }
  }

  @Override
  String keyOf(String path) {
    return prefix + "/" + super.keyOf(path);
  }

  private Collection<String> keysAt(String path) {
    Node node = seen(path);
    if (node == null || !node.isFolder) {
      return List.of(keyOf(path));
    }
    Map<String, Node> files = new TreeMap<>();
    node.collectFiles(keyOf(path) + "/", files);
    return files.keySet();
  }

  private boolean put(String path, Node file) {
    Node parent = disk.root;
    for (String name : parentOf(keyOf(path)).split("/", -1)) {
      if (!name.isEmpty()) {
        Node child = parent.children.computeIfAbsent(name, absent -> disk.newFolder());
        parent.sync();
        parent = child;
      }
    }
    boolean isNew = parent.children.putIfAbsent(nameOf(path), file) == null;
    file.sync();
    parent.sync();
    return isNew;
  }

  /** A prefix exists only while a file lies under it. */
  private void remove(String key) {
    Node node = disk.root.find(key);
    if (node != null && node != disk.root && node.children.isEmpty()) {
      Node parent = disk.root.find(parentOf(key));
      disk.free(parent.children.remove(nameOf(key)));
      parent.sync();
      remove(parentOf(key));
    }
  }
}
