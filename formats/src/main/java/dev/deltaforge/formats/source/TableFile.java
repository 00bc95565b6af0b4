package dev.deltaforge.formats.source;

import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.OpenFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;

/** A file of a lake table, by its path or URL. It never changes, so it is read in place. */
public record TableFile(String name, long size) implements Serializable {
  /** Returns a channel that fetches only the bytes that are read. */
  public SeekableByteChannel open() throws IOException {
    int slash = name.lastIndexOf('/');
    Storage folder = Storage.at(name.substring(0, slash));
    String path = name.substring(slash + 1);
    try {
      if (folder.size(path).isEmpty()) {
        throw new FileNotFoundException(
            "the table's file %s is gone, as after a vacuum or an expiry of snapshots. If it stays so, `source sync --reload` takes the table as it is now"
                .formatted(name));
      }
      return new Ranges(folder, folder.open(path), size);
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
