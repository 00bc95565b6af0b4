package dev.deltaforge.engine.ingest.part;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.engine.ingest.json.LineReader;
import dev.deltaforge.engine.ingest.stream.FileStream;
import dev.deltaforge.engine.ingest.stream.Packing;
import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.model.Part;
import java.io.IOException;
import java.io.InputStream;

/** Reads lines of a part's original in ascending order, and checks each. For one thread. */
final class OriginalLines implements AutoCloseable {
  private final FileSystem files;
  private final Part.Original kept;
  private InputStream original;
  private long position;

  OriginalLines(FileSystem files, Part.Original kept) {
    this.files = files;
    this.kept = kept;
  }

  /**
   * Returns the line whose place and checksum come next in {@code row}, with a line feed and
   * padding. It leaves the line feed out of what it reads, as the file's last line may have none.
   */
  byte[] read(RowReader row) {
    long start = row.readLong();
    int length = (int) row.readLong();
    long checksum = row.readLong();
    byte[] bytes = new byte[length + 1 + LineReader.PADDING];
    try {
      if (original == null) {
        original = open();
      }
      original.skipNBytes(start - position);
      position = start + original.readNBytes(bytes, 0, length);
    } catch (IOException e) {
      throw damaged("it cannot be unpacked (" + e.getMessage() + ")");
    }
    if (Parts.checksum(bytes, 0, length) != checksum) {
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

  private InputStream open() throws IOException {
    FileStream bytes = new FileStream(files, kept.file(), kept.start() + kept.size());
    bytes.skipNBytes(kept.start());
    // An upload that is kept inside a file of ours is an archive, and so must be read from its
    // start.
    return Packing.ofName(kept.file()).unpackAccepted(kept.start() > 0 ? bytes.eagerly() : bytes);
  }

  private DamagedFileException damaged(String problem) {
    return new DamagedFileException(kept.file(), problem);
  }
}
