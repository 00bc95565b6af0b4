package dev.deltaforge.engine.operator.input;

import static dev.deltaforge.engine.batch.PartLayout.FINGERPRINT;
import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentCursor;
import java.util.Arrays;

/**
 * Sends large records to the {@link Mapper} in the compressed blocks that their batch has them in.
 * A web page is then copied, sorted and spilled at a fifth of its size, and is not compressed again
 * for the network. For one thread.
 *
 * <p>Such a row is the routed key, zeros in place of a fingerprint, and a block that ends in the
 * record. No record has that fingerprint, which is a secret hash.
 */
final class PackedRecords {
  private static final byte[] NO_FINGERPRINT = new byte[FINGERPRINT];

  private final BodyFetch fetch;
  private final OperatorContext context;
  private final long leastBytes;
  private final RowReader in = new RowReader();
  private final RowWriter row = new RowWriter();

  PackedRecords(BodyFetch fetch, OperatorContext context) {
    this.fetch = fetch;
    this.context = context;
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
    row.writeBytes(NO_FINGERPRINT, 0, FINGERPRINT);
    int bytes = bodies.copyBlockOf(line, leastBytes, row);
    if (bytes > 0) {
      context.send(fetch.mapper(), row, 1);
    }
    return bytes;
  }

  static boolean isPacked(GroupCursor change) {
    int keyEnd = change.key().length();
    return change.length() > keyEnd + FINGERPRINT
        && Arrays.equals(
            change.row(), keyEnd, keyEnd + FINGERPRINT, NO_FINGERPRINT, 0, FINGERPRINT);
  }

  /** Makes {@code record} the one in the group's row, as it would have been sent plain. */
  static void unpack(GroupCursor change, RowWriter record) {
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
