package dev.deltaforge.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Remembers, for each key, the tag that the store gave to the record that was last sent. It is a
 * hash table in one file, so its size costs no memory.
 *
 * <p>Nothing rests on what it holds: a tag is worthless with any other record than its own, and the
 * store checks every tag. So it is never synced, and processes share it without locks.
 *
 * <p>The file is a header with the salt, and then a power of two of buckets. A slot holds the first
 * 16 bytes of a handle, and a tag. A slot whose key belongs in another bucket is free, so the table
 * doubles by appending a copy of itself.
 */
final class TagCache implements AutoCloseable {
  static final int TAG = 16;

  private static final int SALT = 32;
  private static final int SLOT = 32;
  private static final int BUCKET = 32 * SLOT;
  private static final int HEADER = BUCKET;
  private static final long MOST_BUCKETS = 1L << 26;

  /** Keeps the threads of one process from losing each other's updates. */
  private static final Object WRITING = new Object();

  private final FileChannel file;
  private final ByteBuffer bucket = ByteBuffer.allocate(BUCKET);
  private byte[] salt;
  private long buckets;

  private TagCache(FileChannel file) {
    this.file = file;
  }

  /** Opens an input's cache, which starts afresh if it is missing or its header is damaged. */
  static TagCache open(Path folder, String input) throws IOException {
    String name =
        HexFormat.of().formatHex(RecordHasher.sha256().digest(input.getBytes(UTF_8)), 0, 8);
    Path path = Files.createDirectories(folder).resolve(name + ".tags");
    TagCache cache = new TagCache(FileChannel.open(path, CREATE, READ, WRITE));
    try {
      cache.readHeader();
      return cache;
    } catch (IOException e) {
      cache.close();
      throw e;
    }
  }

  byte[] salt() {
    return salt;
  }

  /** Returns the tag of the record with this handle, or null. */
  byte[] find(byte[] handle) throws IOException {
    ByteBuffer wanted = ByteBuffer.wrap(handle);
    int slot = load(wanted.getLong(0));
    return slot >= 0 && bucket.getLong(slot + Long.BYTES) == wanted.getLong(Long.BYTES)
        ? Arrays.copyOfRange(bucket.array(), slot + SLOT - TAG, slot + SLOT)
        : null;
  }

  /** Applies a server's updates: lines with a handle and its tag, or a handle alone to forget. */
  void update(BufferedReader lines) throws IOException {
    synchronized (WRITING) {
      countBuckets();
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        apply(HexFormat.of().parseHex(line));
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void apply(byte[] update) throws IOException {
    long key = ByteBuffer.wrap(update).getLong();
    int slot = load(key);
    ByteBuffer entry = ByteBuffer.allocate(SLOT);
    if (update.length > RecordHasher.HANDLE && key != 0) {
      entry.put(update, 0, SLOT - TAG).put(update, RecordHasher.HANDLE, TAG).flip();
      while (slot < 0 && (slot = freeSlot(key)) < 0 && buckets < MOST_BUCKETS) {
        grow();
        slot = load(key);
      }
    }
    if (slot >= 0) {
      file.write(entry, positionOf(key) + slot);
    }
  }

  /** Reads a key's bucket, and returns where the key is in it, or -1. */
  private int load(long key) throws IOException {
    read(positionOf(key));
    for (int slot = 0; slot < BUCKET && key != 0; slot += SLOT) {
      if (bucket.getLong(slot) == key) {
        return slot;
      }
    }
    return -1;
  }

  private int freeSlot(long key) {
    for (int slot = 0; slot < BUCKET; slot += SLOT) {
      long other = bucket.getLong(slot);
      if (other == 0 || positionOf(other) != positionOf(key) || isRepeated(slot)) {
        return slot;
      }
    }
    return -1;
  }

  /** A damaged bucket may be full of one key, which no doubling would spread. */
  private boolean isRepeated(int slot) {
    return slot > 0 && bucket.getLong(slot) == bucket.getLong(slot - SLOT);
  }

  private long positionOf(long key) {
    return HEADER + (key & (buckets - 1)) * BUCKET;
  }

  private void grow() throws IOException {
    for (long number = 0; number < buckets; number++) {
      read(HEADER + number * BUCKET);
      file.write(bucket, HEADER + (buckets + number) * BUCKET);
    }
    buckets *= 2;
  }

  /** Fills the buffer, with zeros beyond the end of the file. */
  private void read(long position) throws IOException {
    int count = Math.max(0, file.read(bucket.clear(), position));
    Arrays.fill(bucket.clear().array(), count, BUCKET, (byte) 0);
  }

  /** The salt is followed by its hash, since a salt that damage has zeroed would be no secret. */
  private void readHeader() throws IOException {
    synchronized (WRITING) {
      read(0);
      salt = Arrays.copyOf(bucket.array(), SALT);
      byte[] check = Arrays.copyOfRange(bucket.array(), SALT, 2 * SALT);
      if (!Arrays.equals(check, RecordHasher.sha256().digest(salt))) {
        new SecureRandom().nextBytes(salt);
        ByteBuffer header = ByteBuffer.allocate(HEADER + BUCKET);
        header.put(salt).put(RecordHasher.sha256().digest(salt));
        file.truncate(0).write(header.clear(), 0);
      }
      countBuckets();
    }
  }

  private void countBuckets() throws IOException {
    buckets = Long.highestOneBit(Math.max(1, (file.size() - HEADER) / BUCKET));
  }
}
