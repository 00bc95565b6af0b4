package dev.deltaforge.iceberg;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * What one writer has prepared for a table.
 *
 * @param basis the {@linkplain Decision#basisOf state of the table} that the writer saw
 * @param deleted by the name of a data file, a serialized bitmap of the positions of outdated rows
 */
record Change(String basis, List<RowFile> added, Map<String, byte[]> deleted) {
  static byte[] pack(RoaringBitmap positions) {
    positions.runOptimize();
    ByteBuffer bytes = ByteBuffer.allocate(positions.serializedSizeInBytes());
    positions.serialize(bytes);
    return bytes.array();
  }

  static RoaringBitmap unpack(byte[] bytes) throws IOException {
    var positions = new RoaringBitmap();
    positions.deserialize(ByteBuffer.wrap(bytes));
    return positions;
  }
}
