package dev.deltaforge.spark.hdfs;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.spark.hdfs.HedgedWrites.Then;
import dev.deltaforge.store.io.NewFile;
import java.io.IOException;
import org.apache.hadoop.fs.Options;

/** A new file. Its first 4 MiB are held back, so that their write can be hedged. */
final class HdfsWriter implements NewFile {
  private static final int SMALL_BYTES = 4 << 20;

  private final Hdfs hdfs;
  private final HedgedWrites hedged;
  private final String path;
  private RowWriter held = new RowWriter();
  private SyncedFile large;

  HdfsWriter(Hdfs hdfs, HedgedWrites hedged, String path) {
    this.hdfs = hdfs;
    this.hedged = hedged;
    this.path = path;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (large == null && length <= SMALL_BYTES - held.length()) {
      held.writeBytes(bytes, offset, offset + length);
      return;
    }
    int first = large == null ? SMALL_BYTES - held.length() : 0;
    try {
      if (large == null) {
        held.writeBytes(bytes, offset, offset + first);
        large = hedged.writeInTurn(path, held.bytes(), held.length(), Then.WRITE_ON);
        held = null;
      }
      large.write(bytes, offset + first, length - first);
    } catch (IOException e) {
      throw hdfs.failure("write", path, e);
    }
  }

  @Override
  public void finish() {
    try {
      String written;
      if (large == null) {
        written = hedged.writeInTurn(path, held.bytes(), held.length(), Then.FINISH).path();
      } else {
        large.finish();
        written = large.path();
      }
      if (!written.equals(path)) {
        // The slow first attempt loses its file, or finds the name taken: it cannot harm this one.
        hdfs.rename(written, path, Options.Rename.OVERWRITE);
      }
    } catch (IOException e) {
      throw hdfs.failure("finish", path, e);
    }
  }

  @Override
  public void close() {
    if (large != null) {
      large.abandon();
    }
  }
}
