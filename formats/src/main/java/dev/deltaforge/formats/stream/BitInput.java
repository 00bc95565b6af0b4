package dev.deltaforge.formats.stream;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Reads a stream as bits, lowest first. Its fields are open to the inner loop of {@link Inflate}.
 */
final class BitInput {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** How many bytes {@link #fill} makes safe to read. Past the stream's end they are zeros. */
  static final int MARGIN = 32;

  private static final int BUFFER_BYTES = 32 << 10;

  final byte[] bytes = new byte[BUFFER_BYTES + MARGIN];

  /** Where the next bit is in {@link #bytes}, counted in bits. */
  int position;

  /** How many of the bytes came from the stream. */
  int limit;

  private final InputStream in;
  private boolean ended;

  BitInput(InputStream in) {
    this.in = in;
  }

  /** Buffers at least {@link #MARGIN} more bytes, or all that are left. */
  void fill() throws IOException {
    int next = position / Byte.SIZE;
    if (ended || limit - next >= MARGIN) {
      return;
    }
    System.arraycopy(bytes, next, bytes, 0, limit - next);
    limit -= next;
    position %= Byte.SIZE;
    while (limit < MARGIN && !ended) {
      int count = in.read(bytes, limit, BUFFER_BYTES - limit);
      ended = count < 0;
      limit += Math.max(0, count);
    }
    Arrays.fill(bytes, limit, limit + MARGIN, (byte) 0);
  }

  boolean hasMore() throws IOException {
    fill();
    return position < limit * Byte.SIZE;
  }

  /** Returns the next 57 bits or more, and leaves them unread. */
  long peek() throws IOException {
    fill();
    return (long) LONGS.get(bytes, position / Byte.SIZE) >>> position % Byte.SIZE;
  }

  /** Reads a number of up to 32 bits. */
  int read(int bits) throws IOException {
    int value = (int) (peek() & (1L << bits) - 1);
    position += bits;
    checkNotPastEnd();
    return value;
  }

  /** Reads at least one byte and at most {@code most}, from a byte's start, and says how many. */
  int readBytes(byte[] into, int offset, int most) throws IOException {
    fill();
    int next = position / Byte.SIZE;
    int count = Math.max(1, Math.min(most, limit - next));
    position += count * Byte.SIZE;
    checkNotPastEnd();
    System.arraycopy(bytes, next, into, offset, count);
    return count;
  }

  void skipToNextByte() {
    position += -position & Byte.SIZE - 1;
  }

  void checkNotPastEnd() throws EOFException {
    if (position > limit * Byte.SIZE) {
      throw new EOFException("the gzip data is cut short");
    }
  }
}
