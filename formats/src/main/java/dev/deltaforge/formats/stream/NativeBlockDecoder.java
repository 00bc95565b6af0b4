package dev.deltaforge.formats.stream;

import static dev.deltaforge.formats.stream.BitInput.LONGS;

import com.fulcrumgenomics.jlibdeflate.DecompressionResult;
import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.slf4j.LoggerFactory;

/**
 * Has libdeflate decode one block of a DEFLATE stream. For one thread at a time.
 *
 * <p>libdeflate takes only whole streams, so each block is made into one: a stored block with the
 * history that matches may refer to, and then the block itself, marked as the last. libdeflate says
 * in which byte that stream ended, and {@link BlockEnd} finds the bit.
 */
final class NativeBlockDecoder implements AutoCloseable {
  static final int MOST_INPUT_BYTES = 192 << 10;
  static final int MOST_OUTPUT_BYTES = 640 << 10;

  private static final int STORED_HEADER_BYTES = 5;
  private static final Deque<NativeBlockDecoder> IDLE = new ConcurrentLinkedDeque<>();

  /** Each decoder takes about a MiB, and all together may have a 64th of the heap. */
  private static final Semaphore UNMADE =
      new Semaphore(isLoadable() ? (int) Math.max(1, Runtime.getRuntime().maxMemory() >> 26) : 0);

  /** The history, and then the bytes of the block. */
  final byte[] output = new byte[Inflate.HISTORY + MOST_OUTPUT_BYTES];

  private final byte[] input =
      new byte[STORED_HEADER_BYTES + Inflate.HISTORY + MOST_INPUT_BYTES + Long.BYTES];
  private final LibdeflateDecompressor libdeflate = new LibdeflateDecompressor();

  private NativeBlockDecoder() {}

  /** Returns a decoder, which closing gives back; or null if none can be had. */
  static NativeBlockDecoder borrow() {
    NativeBlockDecoder idle = IDLE.pollFirst();
    return idle == null && UNMADE.tryAcquire() ? new NativeBlockDecoder() : idle;
  }

  /**
   * Decodes the block that starts at {@code startBit} of {@code in}, moves {@code in} past it, and
   * returns the end of the {@link #output}. Returns 0, and leaves {@code in} alone, if the block is
   * damaged, too long, or could end at several bits.
   *
   * @param inputBytes how much of {@code in} to try, at most {@link #MOST_INPUT_BYTES}
   * @param window has the stream's bytes so far, or at least its history, up to {@code windowEnd}
   */
  int decode(
      BitInput in, int startBit, int inputBytes, BlockCodes codes, byte[] window, int windowEnd) {
    int history = Math.min(windowEnd, Inflate.HISTORY);
    LONGS.set(input, 0, (history | (~history & 0xFFFFL) << Short.SIZE) << Byte.SIZE);
    System.arraycopy(window, windowEnd - history, input, STORED_HEADER_BYTES, history);
    int blockStart = STORED_HEADER_BYTES + history;
    int count = Math.min(inputBytes, in.limit - startBit / Byte.SIZE);
    copyBits(in.bytes, startBit, blockStart, count);
    input[blockStart] |= 1;
    DecompressionResult result;
    try {
      result =
          libdeflate.deflateDecompressEx(input, 0, blockStart + count, output, 0, output.length);
    } catch (LibdeflateException damagedOrTooLong) {
      return 0;
    }
    int latest = startBit + (result.inputBytesConsumed() - blockStart) * Byte.SIZE;
    int endBit = BlockEnd.find(in, startBit, latest, codes);
    if (endBit == BlockEnd.UNKNOWN || result.outputBytesProduced() == 0) {
      return 0;
    }
    in.position = endBit;
    return result.outputBytesProduced();
  }

  @Override
  public void close() {
    IDLE.addFirst(this);
  }

  /** Copies so many bytes from any bit on. It may copy up to seven more. */
  private void copyBits(byte[] from, int startBit, int to, int count) {
    int start = startBit / Byte.SIZE;
    int shift = startBit % Byte.SIZE;
    for (int at = 0; at < count; at += Long.BYTES - 1) {
      LONGS.set(input, to + at, (long) LONGS.get(from, start + at) >>> shift);
    }
  }

  private static boolean isLoadable() {
    try {
      new LibdeflateDecompressor().close();
      return true;
    } catch (LinkageError e) {
      LoggerFactory.getLogger(NativeBlockDecoder.class)
          .warn("Cannot load libdeflate, so gzip is read more slowly: {}", e.toString());
      return false;
    }
  }
}
