package dev.deltaforge.store.faults;

import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A file or a folder, as it is seen and as it would outlast a loss of power. */
final class Node {
  final long id;
  final boolean isFolder;
  final Map<String, Node> children = new TreeMap<>();
  private final Map<String, Node> durableChildren = new TreeMap<>();
  byte[] bytes = {};
  int size;
  private int durableSize;

  Node(long id, boolean isFolder) {
    this.id = id;
    this.isFolder = isFolder;
  }

  /** Returns the node at a path below this one, or null. */
  Node find(String path) {
    Node node = this;
    for (String name : path.split("/")) {
      node = node == null || name.isEmpty() ? node : node.children.get(name);
    }
    return node;
  }

  void append(byte[] more, int offset, int length) {
    if (size + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * size));
    }
    System.arraycopy(more, offset, bytes, size, length);
    size += length;
  }

  void sync() {
    durableSize = size;
    durableChildren.clear();
    durableChildren.putAll(children);
  }

  /** Each change that was not synced stays or goes, regardless of the others. */
  void losePower(Random random, double share) {
    size = durableSize + random.nextInt(size - durableSize + 1);
    Set<String> names = new TreeSet<>(children.keySet());
    names.addAll(durableChildren.keySet());
    for (String name : names) {
      if (children.get(name) != durableChildren.get(name) && random.nextDouble() < share) {
        children.compute(name, (same, seen) -> durableChildren.get(name));
      }
    }
    sync();
    children.values().forEach(child -> child.losePower(random, share));
  }

  /** Returns the names as they are now, all durable. The files are shared. */
  Node frozen() {
    if (!isFolder) {
      return this;
    }
    Node copy = new Node(id, true);
    children.forEach((name, child) -> copy.children.put(name, child.frozen()));
    copy.sync();
    return copy;
  }

  void collectFiles(String prefix, Map<String, Node> files) {
    children.forEach(
        (name, child) -> {
          if (child.isFolder) {
            child.collectFiles(prefix + name + "/", files);
          } else {
            files.put(prefix + name, child);
          }
        });
  }
}
