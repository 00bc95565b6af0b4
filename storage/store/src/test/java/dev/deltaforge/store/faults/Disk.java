package dev.deltaforge.store.faults;

import dev.deltaforge.errors.DiskFullException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** What all processes share, and the faults that strike all of them. Its monitor guards all. */
public final class Disk {
  final Random random;
  final Node root;

  /** Its name, if it behaves as S3 does; or null for a file system. */
  final String bucket;

  final List<Runnable> lateRequests = new ArrayList<>();
  private final List<FaultyStorage> processes = new ArrayList<>();
  private long nodes;
  private long room = Long.MAX_VALUE;

  public Disk(long seed) {
    this(seed, new Node(0, true), null);
  }

  /** Returns an empty {@linkplain FaultyBucket bucket}. */
  public static Disk bucket(String name, long seed) {
    return new Disk(seed, new Node(0, true), name);
  }

  private Disk(long seed, Node root, String bucket) {
    this.bucket = bucket;
    this.random = new Random(seed);
    this.root = root;
  }

  /**
   * Returns another disk with the same finished files, which saves a test from writing them again.
   */
  public synchronized Disk fork(long seed) {
    return copyAs(bucket, seed);
  }

  /** Returns a bucket of this name with the same finished files. */
  public synchronized Disk copyAs(String name, long seed) {
    Disk fork = new Disk(seed, root.frozen(), name);
    fork.nodes = nodes;
    return fork;
  }

  /** Returns the view of a new process, which behaves well until it is told otherwise. */
  public synchronized FaultyStorage connect() {
    FaultyStorage process = bucket == null ? new FaultyFolders(this) : new FaultyBucket(this, "");
    processes.add(process);
    return process;
  }

  /** Kills every process, and undoes a random part of all that was not synced. */
  public void losePower() {
    losePower(0.5);
  }

  /** Kills every process, and undoes this share of the names that were not synced. */
  public synchronized void losePower(double share) {
    processes.forEach(FaultyStorage::kill);
    processes.clear();
    lateRequests.clear();
    root.losePower(random, share);
  }

  /** Carries out the commits whose senders were told long ago that they had timed out. */
  public synchronized void deliverLateRequests() {
    lateRequests.forEach(Runnable::run);
    lateRequests.clear();
  }

  /** Makes the disk full after so many more bytes. */
  public synchronized void leaveRoomFor(long bytes) {
    room = bytes;
  }

  /** Flips one random bit of a file. */
  public synchronized void flipBit(String path) {
    flipBit(path, random.nextInt(root.find(path).size));
  }

  /** Flips a random bit in one byte of a file. */
  public synchronized void flipBit(String path, int position) {
    root.find(path).bytes[position] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  /** Returns the size of each file by its path, in order. */
  public synchronized Map<String, Integer> files() {
    Map<String, Node> files = new TreeMap<>();
    root.collectFiles("", files);
    Map<String, Integer> sizes = new TreeMap<>();
    files.forEach((path, file) -> sizes.put(path, file.size));
    return sizes;
  }

  Node newFile() {
    return new Node(++nodes, false);
  }

  Node newFolder() {
    return new Node(++nodes, true);
  }

  /** Gives back the room of a file that was deleted. */
  synchronized void free(Node file) {
    room = Math.max(room, room + file.size);
  }

  /** Writes as much as there is room for, and throws if that is not all. */
  void write(Node file, byte[] bytes, int offset, int length) {
    int fitting = (int) Math.min(room, length);
    file.append(bytes, offset, fitting);
    room -= fitting;
    if (fitting < length) {
      throw new DiskFullException("Cannot write.", null);
    }
  }
}
