package dev.deltaforge.spark.hdfs;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.io.NewFile;
import java.io.IOException;
import org.apache.hadoop.fs.Options;

/** A new file. A small one is held back until it ends, so that its write can be hedged. */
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
    try {
      if (large == null) {
        large = new SyncedFile(hdfs, path);
        large.write(held.bytes(), 0, held.length());
        held = null;
      }
      large.write(bytes, offset, length);
    } catch (IOException e) {
      throw hdfs.failure("write", path, e);
    }
  }

  @Override
  public void finish() {
    try {
      if (large != null) {
        large.finish();
        return;
      }
      String written = hedged.writeInTurn(path, held.bytes(), held.length());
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
