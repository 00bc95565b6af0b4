package dev.deltaforge.store.io;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.NoRoom;
import dev.deltaforge.guard.OwnPaths;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.SyncFailedException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Files on a local disk. None is a {@code FileChannel}, which an interrupt of one thread would
 * close for all.
 */
final class LocalFiles {
  private static final long NEARLY_FULL_BYTES = 1 << 20;

  private LocalFiles() {}

  /** Makes the names in a folder durable. A folder that is gone has none. */
  static void syncFolder(Path folder) throws IOException {
    try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(OwnPaths.mark(folder))) {
      channel.force(true);
    } catch (NoSuchFileException gone) {
      // Whoever deleted it synced its parent.
    }
  }

  static DeltaForgeException failure(String action, Path path, IOException cause) {
    String message =
        "Cannot %s %s (%s). What the store held is intact.".formatted(action, path, cause);
    return isFull(path, cause)
        ? new DiskFullException(message, cause)
        : new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            message + " Check the disk and its permissions, then try again.",
            cause);
  }

  /** Of a failed sync Java does not give the system's message. */
  private static boolean isFull(Path path, IOException cause) {
    return cause instanceof SyncFailedException
        ? path.getParent().toFile().getUsableSpace() < NEARLY_FULL_BYTES
        : NoRoom.explains(cause);
  }

  /** A file being written. It has no buffer: writers bring whole chunks. */
  static final class Writer implements NewFile {
    private final Path path;
    private final FileOutputStream out;

    Writer(Path path) {
      this.path = path;
      try {
        out = new FileOutputStream(Files.createFile(path).toFile(), true);
      } catch (IOException e) {
        throw failure("create", path, e);
      }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      try {
        out.write(bytes, offset, length);
      } catch (IOException e) {
        throw failure("write", path, e);
      }
    }

    @Override
    public void finish() {
      try (out) {
        out.getFD().sync();
        syncFolder(path.getParent());
        if (!Files.exists(OwnPaths.mark(path))) {
          throw new NoSuchFileException(path.toString(), null, "deleted while it was written");
        }
      } catch (IOException e) {
        throw failure("finish", path, e);
      }
    }

    @Override
    public void close() {
      try {
        out.close();
      } catch (IOException e) {
        throw failure("close", path, e);
      }
    }
  }

  /** Opens a file for reading. */
  interface Opener {
    RandomAccessFile open(Path path) throws FileNotFoundException;
  }

  /**
   * A finished file. Callers pass over damage, or delete what has it. So a failure to open the file
   * is never damage, and a failure to read it only if that repeats.
   */
  static final class Reader implements OpenFile {
    private static final int READS = 3;

    private final String name;
    private final Path path;
    private final RandomAccessFile in;

    Reader(String name, Path path) {
      this(name, path, it -> new RandomAccessFile(it.toFile(), "r"));
    }

    Reader(String name, Path path, Opener opener) {
      this.name = name;
      this.path = path;
      try {
        in = opener.open(path);
      } catch (FileNotFoundException e) {
        // The same exception reports a lack of permission or of file descriptors.
        throw Files.notExists(path)
            ? new DamagedFileException(name, "it is missing")
            : failure("open", path, e);
      }
    }

    @Override
    public synchronized void read(long position, byte[] into, int offset, int length) {
      for (int reads = 1; ; reads++) {
        try {
          in.seek(position);
          in.readFully(into, offset, length);
          return;
        } catch (EOFException e) {
          throw new DamagedFileException(name, "it ends before byte " + (position + length));
        } catch (IOException e) {
          if (!"Input/output error".equals(e.getMessage())) {
            throw failure("read", path, e);
          } else if (reads == READS) {
            throw new DamagedFileException(name, "the disk cannot read byte " + position);
          }
        }
      }
    }

    @Override
    public synchronized void close() {
      try {
        in.close();
      } catch (IOException e) {
        throw failure("close", path, e);
      }
    }
  }
}
