package dev.deltaforge.engine.input;

import static dev.deltaforge.engine.batch.PartLayout.FINGERPRINT;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.store.blob.BlobDictionary.DictionaryCodec;
import dev.deltaforge.store.blob.PackedBody;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Compresses a record's body before it crosses the network, and as its {@link InputStore} will keep
 * it. A page then travels at a third of its size, and is compressed only once. For one thread.
 *
 * <p>Such a row has, after its key: a tag, the fingerprint, the body's size (4 bytes), and the
 * packed body. No record has the tag as its fingerprint, which is a secret hash.
 */
public final class BodyPacker {
  private static final byte[] TAG = Arrays.copyOf(new byte[] {1}, FINGERPRINT);

  /** A larger body is not worth the heap for two more copies. */
  private static final int MOST_BYTES = 1 << 20;

  private final OperatorContext context;
  private final InputStore.Config config;
  private final PackedBody body = new PackedBody();
  private DictionaryCodec codec;

  public BodyPacker(OperatorContext context, InputStore.Config config) {
    this.context = context;
    this.config = config;
  }

  /** Packs the record that ends a row, if it is large enough for a blob file. */
  public void pack(RowWriter row, int fingerprintStart) {
    int headEnd = fingerprintStart + FINGERPRINT;
    int size = row.length() - headEnd;
    if (size < context.thresholds().blobs().leastBytes() || size > MOST_BYTES) {
      return;
    }
    if (codec == null) {
      codec = config.codecForNewBodies(context.reader().files());
    }
    body.pack(codec, row, headEnd);
    row.truncate(headEnd).writeBytes(row.bytes(), fingerprintStart, headEnd);
    System.arraycopy(TAG, 0, row.bytes(), fingerprintStart, FINGERPRINT);
    row.writeFixed(size, Integer.BYTES);
    body.appendTo(row);
  }

  public static boolean hasPacked(GroupCursor change) {
    int keyEnd = change.key().length();
    return change.length() > keyEnd + FINGERPRINT
        && Arrays.equals(change.row(), keyEnd, keyEnd + FINGERPRINT, TAG, 0, FINGERPRINT);
  }

  /** Makes {@code record} the one in the group's row, and {@code body} its packed body. */
  static void unpack(GroupCursor change, DictionaryCodec codec, PackedBody body, RowWriter record) {
    byte[] row = change.row();
    int keyEnd = change.key().length();
    int sizeAt = keyEnd + 2 * FINGERPRINT;
    record.truncate(0).writeBytes(row, 0, keyEnd);
    record.writeBytes(row, keyEnd + FINGERPRINT, sizeAt);
    int size = ByteBuffer.wrap(row).getInt(sizeAt);
    body.unpack(codec, row, sizeAt + Integer.BYTES, change.length(), size, record);
  }
}
