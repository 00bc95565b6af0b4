package dev.deltaforge.shuffle.fetch;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;

/**
 * Sends a stripe to an executor's {@link KeptStripes}, in chunks of which each waits for the one
 * before it.
 *
 * <pre>
 * chunk = the stripe's header, the position of these bytes in the stripe (8), the bytes
 * </pre>
 *
 * @param offsets where each partition starts in {@code output}
 */
record StripeUpload(
    Transport transport, Peer peer, Stripe stripe, File output, IntToLongFunction offsets)
    implements Attempt {
  private static final int CHUNK_BYTES = 1 << 20;

  @Override
  public Download take(BooleanSupplier wanted) throws IOException {
    byte[] header = stripe.header();
    try (RandomAccessFile file = new RandomAccessFile(output, "r")) {
      int block = 0;
      for (long sent = 0; sent < stripe.bytes() && wanted.getAsBoolean(); ) {
        int size = (int) Math.min(CHUNK_BYTES, stripe.bytes() - sent);
        byte[] chunk = new byte[header.length + Long.BYTES + size];
        ByteBuffer.wrap(chunk).put(header).putLong(sent);
        for (int filled = chunk.length - size; filled < chunk.length; ) {
          block += sent == stripe.starts()[block + 1] ? 1 : 0;
          long skipped = sent - stripe.starts()[block];
          int length = (int) Math.min(chunk.length - filled, stripe.bytesOf(block) - skipped);
          file.seek(offsets.applyAsLong(stripe.partitions()[block]) + skipped);
          file.readFully(chunk, filled, length);
          filled += length;
          sent += length;
        }
        transport.upload(peer, KeptStripes.CHUNK, chunk);
      }
    }
    return null;
  }

  @Override
  public boolean isMoving() {
    return transport.isReceivingFrom(peer);
  }
}
