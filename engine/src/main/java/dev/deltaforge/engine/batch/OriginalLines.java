package dev.deltaforge.engine.batch;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.ServiceLoader;

/** Reads lines of a part's original in ascending order, and checks each. For one thread. */
final class OriginalLines implements AutoCloseable {
  /** From the engine's own class loader, since a task's thread may have the job's. */
  private static final OriginalFormat FORMAT =
      ServiceLoader.load(OriginalFormat.class, OriginalFormat.class.getClassLoader())
          .findFirst()
          .orElse(null);

  /** A larger array is used only once. */
  static final int LONG_LINE_BYTES = 1 << 20;

  private final SegmentReader reader;
  private final Part.Original kept;
  private InputStream original;
  private long position;
  private byte[] usual = {};

  OriginalLines(SegmentReader reader, Part.Original kept) {
    this.reader = reader;
    this.kept = kept;
  }

  OriginalFormat format() {
    if (FORMAT == null) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Cannot read the batch's file %s without DeltaForge's formats on the class path."
              .formatted(kept.file()));
    }
    return FORMAT;
  }

  /**
   * Returns the line whose place and checksum come next in {@code row}, with a line feed and
   * padding. It leaves the line feed out of what it reads, as the file's last line may have none.
   * The next call may reuse the array.
   */
  byte[] read(RowReader row) {
    long start = row.readLong();
    int length = (int) row.readLong();
    long checksum = row.readLong();
    int room = length + 1 + OriginalFormat.PADDING;
    if (usual.length < room && room <= LONG_LINE_BYTES) {
      usual = new byte[Math.min(2 * room, LONG_LINE_BYTES)];
    }
    byte[] bytes = room <= usual.length ? usual : new byte[room];
    try {
      if (original == null) {
        original = format().open(new Counted(reader), kept);
      }
      original.skipNBytes(start - position);
      position = start + original.readNBytes(bytes, 0, length);
    } catch (IOException e) {
      throw damaged("it cannot be unpacked (" + e.getMessage() + ")");
    }
    if (PartLayout.checksum(bytes, 0, length) != checksum) {
      throw damaged("the line at byte " + start + " is not what was accepted");
    }
    bytes[length] = '\n';
    return bytes;
  }

  @Override
  public void close() {
    try {
      if (original != null) {
        original.close();
      }
    } catch (IOException e) {
      throw damaged(e.getMessage());
    }
  }

  /** Adds what is read to the bytes that the task reports. */
  private record Counted(SegmentReader reader) implements FileIO {
    @Override
    public NewFile create(String path) {
      return reader.files().create(path);
    }

    @Override
    public OpenFile open(String path) {
      OpenFile file = reader.files().open(path);
      return new OpenFile() {
        @Override
        public void read(long position, byte[] into, int offset, int length) {
          file.read(position, into, offset, length);
          reader.count(length);
        }

        @Override
        public void close() {
          file.close();
        }
      };
    }
  }

  private DamagedFileException damaged(String problem) {
    return new DamagedFileException(kept.file(), problem);
  }
}
