package dev.deltaforge.engine.operator.input;

import static dev.deltaforge.engine.batch.PartLayout.FINGERPRINT;
import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.store.blob.BlobDictionary.DictionaryCodec;
import dev.deltaforge.store.blob.PackedBody;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Sends records to the {@link Mapper} compressed. A page is then copied, sorted, spilled and sent
 * at a third of its size or less. For one thread.
 *
 * <p>Such a row is the routed key and a tag in place of a fingerprint. No record has a tag as its
 * fingerprint, which is a secret hash. There are two forms:
 *
 * <ul>
 *   <li>A large record goes in the block that its batch has it in, which ends in the record.
 *   <li>In a large run, any other that a blob file will hold goes as its fingerprint, the size of
 *       its body (4 bytes), and that body as the file will hold it. So it is compressed only once.
 * </ul>
 */
final class PackedRecords {
  private static final byte[] BLOCK_TAG = new byte[FINGERPRINT];
  private static final byte[] BODY_TAG = Arrays.copyOf(new byte[] {1}, FINGERPRINT);

  /** A larger body is not worth the heap for two more copies. */
  private static final int MOST_BODY_BYTES = 1 << 20;

  private final BodyFetch fetch;
  private final OperatorContext context;
  private final long leastBytes;
  private final RowReader in = new RowReader();
  private final RowWriter row = new RowWriter();
  private final InputConfig config;
  private final PackedBody body = new PackedBody();
  private DictionaryCodec codec;

  PackedRecords(BodyFetch fetch, OperatorContext context) {
    this.fetch = fetch;
    this.context = context;
    config = InputConfig.of(context);
    leastBytes = context.thresholds().blobs().inPlaceBytes();
  }

  /** Sends an upsert and returns about how large it is, or returns 0 if it must be sent plain. */
  int tryToSend(Part part, BodyReader bodies, int line) {
    if (part.original() != null
        || part.hasPlainBodies()
        || part.rawBytes() < leastBytes * part.wholeLines()) {
      return 0;
    }
    byte[] indexed = bodies.inIndex(line).row();
    fetch.key().skip(in.reset(indexed, HEADER));
    OperatorContext.begin(row).writeBytes(indexed, HEADER, in.position());
    context.route(row, row.length());
    row.writeBytes(BLOCK_TAG, 0, FINGERPRINT);
    int bytes = bodies.copyBlockOf(line, leastBytes, row);
    if (bytes > 0) {
      context.send(fetch.mapper(), row, 1);
    }
    return bytes;
  }

  /** Replaces the fingerprint and the body that end a row, from {@code start} on. */
  void packIfWorthwhile(RowWriter record, int start) {
    int headEnd = start + FINGERPRINT;
    int size = record.length() - headEnd;
    if (!config.packs()
        || size < context.thresholds().blobs().leastBytes()
        || size > MOST_BODY_BYTES) {
      return;
    }
    if (codec == null) {
      codec = config.store().codecForNewBodies(context.reader().files());
    }
    body.pack(codec, record, headEnd);
    record.truncate(headEnd).writeBytes(record.bytes(), start, headEnd);
    System.arraycopy(BODY_TAG, 0, record.bytes(), start, FINGERPRINT);
    record.writeFixed(size, Integer.BYTES);
    body.appendTo(record);
  }

  static boolean hasPackedBody(GroupCursor change) {
    return hasTag(change, BODY_TAG);
  }

  /** Makes {@code record} the one in the group's row, and {@code body} its packed body. */
  static void unpackBody(
      GroupCursor change, DictionaryCodec codec, PackedBody body, RowWriter record) {
    byte[] row = change.row();
    int keyEnd = change.key().length();
    int sizeAt = keyEnd + 2 * FINGERPRINT;
    record.truncate(0).writeBytes(row, 0, keyEnd);
    record.writeBytes(row, keyEnd + FINGERPRINT, sizeAt);
    int size = ByteBuffer.wrap(row).getInt(sizeAt);
    body.unpack(codec, row, sizeAt + Integer.BYTES, change.length(), size, record);
  }

  static boolean hasBlock(GroupCursor change) {
    return hasTag(change, BLOCK_TAG);
  }

  private static boolean hasTag(GroupCursor change, byte[] tag) {
    int keyEnd = change.key().length();
    return change.length() > keyEnd + FINGERPRINT
        && Arrays.equals(change.row(), keyEnd, keyEnd + FINGERPRINT, tag, 0, FINGERPRINT);
  }

  /** Makes {@code record} the one in the group's row, as it would have been sent plain. */
  static void unpackBlock(GroupCursor change, RowWriter record) {
    int keyEnd = change.key().length();
    byte[] row = change.row();
    SegmentCursor.unpackLastRow(
        row, keyEnd + FINGERPRINT, change.length(), HEADER - Partitions.PREFIX, record);
    Partitions.set(record.bytes(), Partitions.of(row));
    if (record.length() < keyEnd || !Arrays.equals(record.bytes(), 0, keyEnd, row, 0, keyEnd)) {
      throw new IllegalStateException("A packed record has another key than its batch's index.");
    }
  }
}
