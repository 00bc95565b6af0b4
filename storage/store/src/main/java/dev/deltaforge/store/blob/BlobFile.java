package dev.deltaforge.store.blob;

import dev.deltaforge.zset.Digest;
import java.io.Serializable;
import java.util.Collection;
import java.util.List;

/**
 * Names the bodies that one file holds for one set, in the order of their keys. The file may hold
 * segments too. A version names it for as long as any of that version's rows points into it.
 *
 * @param id what a {@link BlobPointer} calls it; random
 * @param lastPartition inclusive
 * @param end the offset after its last body
 * @param bytes how much of the file its bodies take, live or dead
 * @param live the bodies that the version's rows point to
 * @param dictionary what some of its bodies were compressed with, or null
 */
public record BlobFile(
    long id,
    String file,
    int firstPartition,
    int lastPartition,
    long end,
    long bytes,
    BlobUsage live,
    BlobDictionary dictionary)
    implements Serializable {
  public static long bytesOf(Collection<BlobFile> files) {
    return files.stream().mapToLong(BlobFile::bytes).sum();
  }

  public static BlobUsage usageOf(Collection<BlobFile> files) {
    return files.stream().map(BlobFile::live).reduce(BlobUsage.NONE, BlobUsage::plus);
  }

  /** Returns the paths that reading it needs. */
  public List<String> paths() {
    return dictionary == null ? List.of(file) : List.of(file, dictionary.file());
  }

  /** Returns whether it may hold bodies of a partition from {@code first} to {@code last}. */
  public boolean overlaps(int first, int last) {
    return firstPartition <= last && first <= lastPartition;
  }

  /** Returns the same bodies, in a copy of the file. */
  public BlobFile inFile(String path) {
    return new BlobFile(id, path, firstPartition, lastPartition, end, bytes, live, dictionary);
  }

  /** Returns the same file, after the rows that {@code released} sums up were retracted. */
  public BlobFile without(BlobUsage released) {
    return new BlobFile(
        id, file, firstPartition, lastPartition, end, bytes, live.minus(released), dictionary);
  }

  /**
   * A reference count for a blob file, with hashes that prove it right. Like a {@link Digest} it is
   * a sum over rows, so it returns to {@link #NONE} only if exactly the rows that were added have
   * been retracted.
   *
   * @param bytes how much of the file those bodies take
   * @param pointersHash the hash of the rows as the set stores them, with pointers
   * @param recordsHash the hash that the same rows would have with their bodies inline
   */
  public record BlobUsage(long bodies, long bytes, long pointersHash, long recordsHash)
      implements Serializable {
    public static final BlobUsage NONE = new BlobUsage(0, 0, 0, 0);

    /** Returns the usage of one row that ends in a pointer. */
    public static BlobUsage of(byte[] row, int length) {
      BlobPointer pointer = BlobPointer.in(row, length);
      return new BlobUsage(
          1, pointer.storedSize(), Digest.hashOf(row, length), pointer.recordHash());
    }

    public BlobUsage plus(BlobUsage other) {
      return add(other, 1);
    }

    public BlobUsage minus(BlobUsage other) {
      return add(other, -1);
    }

    /**
     * Turns the digest of a set that has these rows into that of the same set with bodies inline.
     */
    public Digest inline(Digest stored) {
      return stored.plus(new Digest(0, recordsHash - pointersHash));
    }

    private BlobUsage add(BlobUsage other, int sign) {
      return new BlobUsage(
          bodies + sign * other.bodies,
          bytes + sign * other.bytes,
          pointersHash + sign * other.pointersHash,
          recordsHash + sign * other.recordsHash);
    }
  }
}
