package dev.deltaforge.store.blob;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Delta encoding, as in Git's packs: describes a body as pieces of an earlier one, its
 * <em>base</em>, and new bytes between them. For one thread.
 *
 * <pre>
 * difference = edit, edit, …
 * edit       = offset in the base, bytes to copy from there, count of new bytes, new bytes
 * </pre>
 *
 * <p>The search is greedy. It copies for as long as both bodies agree, and then looks up each
 * following position in a hash table of the base's blocks. So equal bytes cost a comparison, and it
 * gives up on an unrelated body after as many lookups as the difference may have bytes.
 */
final class BodyDiff {
  private static final int BLOCK = 2 * Long.BYTES;
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** By hash, the offset of the base's first block that has it. Any other entry is just a miss. */
  private int[] blocks = {};

  private int hashBits;

  /** Takes a body piece by piece. */
  interface Pieces {
    void add(byte[] bytes, int from, int to);
  }

  /** Compares the pieces with a body, without a copy. */
  private static final class Comparison implements Pieces {
    private final byte[] body;
    private final int end;
    private int at;
    private boolean differs;

    Comparison(byte[] body, int start, int end) {
      this.body = body;
      this.at = start;
      this.end = end;
    }

    @Override
    public void add(byte[] bytes, int from, int to) {
      int next = Math.min(end, at + to - from);
      differs |= !Arrays.equals(bytes, from, to, body, at, next);
      at = next;
    }

    boolean isEqual() {
      return !differs && at == end;
    }
  }

  /** Gives {@code out} the body that the difference from {@code start} to {@code end} gives. */
  static void apply(byte[] base, byte[] difference, int start, int end, Pieces out) {
    RowReader in = new RowReader().reset(difference, start);
    while (in.position() < end) {
      int offset = (int) in.readLong();
      out.add(base, offset, offset + (int) in.readLong());
      int added = (int) in.readLong();
      out.add(difference, in.position(), in.position() + added);
      in.reset(difference, in.position() + added);
    }
  }

  /**
   * Appends to {@code out} the difference for the record's bytes from {@code start} on, having seen
   * that it gives them back. Returns false, and leaves partial output, if it needs over {@code
   * mostBytes}.
   */
  boolean tryWrite(
      byte[] base, int baseSize, RowWriter record, int start, int mostBytes, RowWriter out) {
    byte[] body = record.bytes();
    int end = record.length();
    int outStart = out.length();
    index(base, baseSize);
    for (int at = start, offset = 0; at < end; ) {
      int copied = Arrays.mismatch(base, offset, baseSize, body, at, end);
      copied = copied < 0 ? end - at : copied;
      out.writeLong(offset);
      out.writeLong(copied);
      int added = at + copied;
      int room = mostBytes - (out.length() - outStart);
      for (at = added; at < end && (offset = find(base, baseSize, body, at, end)) < 0; at++) {
        if (at - added > room + BLOCK) {
          return false;
        }
      }
      for (; at < end && at > added && offset > 0 && base[offset - 1] == body[at - 1]; at--) {
        offset--;
      }
      out.writeLong(at - added);
      out.writeBytes(body, added, at);
      if (out.length() - outStart > mostBytes) {
        return false;
      }
    }
    Comparison rebuilt = new Comparison(body, start, end);
    apply(base, out.bytes(), outStart, out.length(), rebuilt);
    if (!rebuilt.isEqual()) {
      throw new IllegalStateException("A difference does not give back the body it was made for.");
    }
    return true;
  }

  private void index(byte[] base, int baseSize) {
    int count = baseSize / BLOCK;
    hashBits = Integer.SIZE + 1 - Integer.numberOfLeadingZeros(count);
    if (blocks.length < 1 << hashBits) {
      blocks = new int[1 << hashBits];
    }
    Arrays.fill(blocks, 0, 1 << hashBits, 0);
    for (int offset = (count - 1) * BLOCK; offset >= 0; offset -= BLOCK) {
      blocks[hash(base, offset)] = offset;
    }
  }

  /** Returns where the base has the block that starts at {@code at} in the body, or -1. */
  private int find(byte[] base, int baseSize, byte[] body, int at, int end) {
    if (at + BLOCK > end || baseSize < BLOCK) {
      return -1;
    }
    int offset = blocks[hash(body, at)];
    return Arrays.equals(base, offset, offset + BLOCK, body, at, at + BLOCK) ? offset : -1;
  }

  private int hash(byte[] bytes, int at) {
    long first = (long) LONGS.get(bytes, at) * MULTIPLIER;
    long both =
        (Long.rotateLeft(first, 29) ^ (long) LONGS.get(bytes, at + Long.BYTES)) * MULTIPLIER;
    return (int) (both >>> (Long.SIZE - hashBits));
  }
}
