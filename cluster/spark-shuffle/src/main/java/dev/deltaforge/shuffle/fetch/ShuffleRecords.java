package dev.deltaforge.shuffle.fetch;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The records of a map output. The checksum also covers the partition, so that a damaged index
 * cannot hand a task the records of another.
 *
 * <pre>
 * record = size (4), CRC32C of the partition and the bytes (4), the bytes
 * </pre>
 */
public final class ShuffleRecords {
  public static final int HEADER_BYTES = 8;

  private ShuffleRecords() {}

  public static void write(int partition, byte[] bytes, DataOutput out) throws IOException {
    out.writeInt(bytes.length);
    out.writeInt(checksum(partition, bytes));
    out.write(bytes);
  }

  /** Returns the next record's bytes, or throws if they are not those that were written. */
  static byte[] read(int partition, DataInput in, long bytesLeft) throws IOException {
    int size = in.readInt();
    int expected = in.readInt();
    if (size < 0 || size > bytesLeft - HEADER_BYTES) {
      throw new IOException("a record of the shuffle has a damaged size");
    }
    byte[] bytes = new byte[size];
    in.readFully(bytes);
    if (checksum(partition, bytes) != expected) {
      throw new IOException("a record of the shuffle fails its checksum");
    }
    return bytes;
  }

  private static int checksum(int partition, byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, partition));
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
