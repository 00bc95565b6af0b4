package dev.deltaforge.formats.source;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.OpenFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;

/**
 * A file of a lake table. It never changes, so it is read in place.
 *
 * <p>The table's writers choose its name, and must not make a server read what they could not read
 * themselves. So it lies in the table's folder, and is reached through no symbolic link.
 *
 * @param table the path or URL of that folder
 * @param name the file's own path or URL
 */
public record TableFile(String table, String name, long size) implements Serializable {
  /** Refuses a file outside the table's folder. */
  public TableFile {
    if (!name.startsWith(table + "/") || (name + "/").indexOf("/../", table.length()) >= 0) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The table at %s names the file %s, and only files in a table's own folder are read. Nothing was taken. Rewrite the table's files into that folder, or follow a deep copy."
              .formatted(table, name));
    }
  }

  /** Returns a channel that fetches only the bytes that are read. */
  public SeekableByteChannel open() throws IOException {
    Storage folder = Storage.ofFiles(table);
    String path = name.substring(table.length()).replaceFirst("^/+", "");
    try {
      if (folder.size(path).orElse(-1) != size) {
        throw new FileNotFoundException(
            "the table's file %s is gone, as after a vacuum or an expiry of snapshots, or has another size. If it stays so, `source sync --reload` takes the table as it is now"
                .formatted(name));
      }
      OpenFile file =
          table.contains("://") ? folder.open(path) : new UnlinkedFiles(table).open("./" + path);
      return new Ranges(folder, file, size);
    } catch (IOException | RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  private static final class Ranges implements ReadOnlyChannel {
    private final Storage folder;
    private final OpenFile file;
    private final long size;
    private long position;
    private boolean isOpen = true;

    Ranges(Storage folder, OpenFile file, long size) {
      this.folder = folder;
      this.file = file;
      this.size = size;
    }

    @Override
    public int read(ByteBuffer into) {
      if (position >= size) {
        return -1;
      }
      byte[] bytes = new byte[(int) Math.min(into.remaining(), size - position)];
      file.read(position, bytes, 0, bytes.length);
      into.put(bytes);
      position += bytes.length;
      return bytes.length;
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public SeekableByteChannel position(long to) {
      position = to;
      return this;
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public boolean isOpen() {
      return isOpen;
    }

    @Override
    public void close() {
      if (isOpen) {
        isOpen = false;
        try (folder) {
          file.close();
        }
      }
    }
  }
}
