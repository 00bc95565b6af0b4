package dev.deltaforge.formats.ingest;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Set;

/** Keys' hashes in a temporary file, which are first added and then compared. For one thread. */
public final class HashFile implements Closeable {
  /** A set of so many hashes fits the heap. */
  public static final long KEYS_IN_A_SLICE = Runtime.getRuntime().maxMemory() / 8 / 200;

  private final FileChannel file;
  private final DataOutputStream hashes;

  public HashFile() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("deltaforge-keys-", null), READ, WRITE, DELETE_ON_CLOSE);
    hashes = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
  }

  public void add(long hash) {
    try {
      hashes.writeLong(hash);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Leaves in the set only what this file lacks. */
  public void removeFrom(Set<Long> slice) {
    try {
      hashes.flush();
      var in =
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
      for (long more = file.size() / Long.BYTES; more > 0 && !slice.isEmpty(); more--) {
        slice.remove(in.readLong());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
