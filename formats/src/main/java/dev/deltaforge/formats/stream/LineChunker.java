package dev.deltaforge.formats.stream;

import dev.deltaforge.formats.json.EncodedFields;
import dev.deltaforge.formats.json.LineReader;
import dev.deltaforge.formats.stream.BufferPool.Borrower;
import dev.deltaforge.formats.stream.Chunker.Chunk;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Cuts a stream into chunks of whole lines. Between chunks it holds only the start of a line. */
public final class LineChunker extends Chunker<InputStream> {
  private static final int BULK_READ = 256 << 10;
  private static final int TAIL_READ = 16 << 10;

  private byte[] carried = {};
  private long position;
  private int length;

  /** Whether the carried line has filled a whole array. */
  private boolean isLong;

  private BufferPool.Loan filling;

  /** The source, if it is of that kind; otherwise null. */
  private Converted converted;

  /**
   * A stream of lines that it makes itself, from a source that has arrived whole. Each has {@link
   * EncodedFields}, which may hold any byte.
   */
  public interface Converted {
    /** Takes what it must run, during a read, before a line takes much memory. */
    void onLargeLine(Runnable outgrow);

    /** Returns how many bytes have been read since the end of a line. */
    int bytesIntoLine();
  }

  public LineChunker(Opener<InputStream> opener, BufferPool buffers, Borrower borrower) {
    super(opener, buffers, borrower);
  }

  @Override
  public void prepare(LongConsumer gather) throws IOException {
    if (source() instanceof Converted lines) {
      converted = lines;
      converted.onLargeLine(() -> filling.outgrow());
    } else if (isLong) {
      // Or else a slow client would hold the turn for as long as it takes to send the line.
      gather.accept(buffers.limits().longestLine() + (long) BULK_READ);
    }
  }

  @Override
  public Chunk next(int mib) {
    // The last chunk may have been larger.
    BufferPool.Loan loan = buffers.borrow(Math.max(mib, ((carried.length + TAIL_READ) >> 20) + 1));
    filling = loan;
    try {
      System.arraycopy(carried, 0, loan.bytes, 0, carried.length);
      length = carried.length;
      Chunk chunk = new Chunk.Lines(loan, position, fill(loan), converted != null);
      if (loan.hasOutgrown()) {
        loan.hold(chunk.length(), borrower);
      }
      position += chunk.length();
      return chunk;
    } catch (RuntimeException | Error e) {
      loan.close();
      throw e;
    }
  }

  /** Fills three quarters of the array, goes on to the end of a line, and returns where that is. */
  private int fill(BufferPool.Loan loan) {
    try {
      // A long line ends its chunk, so that the next line has the whole limit for itself.
      for (int bulk = isLong ? 0 : loan.bytes.length / 4 * 3; length < bulk && !ended; ) {
        read(loan, Math.min(BULK_READ, bulk - length));
      }
      boolean mayGrow = isLong || converted != null;
      isLong = false;
      while (!ended) {
        if (!mayGrow && !hasRoom(loan, TAIL_READ)) {
          int end = endOfLastLine(loan.bytes, 0);
          carried = Arrays.copyOfRange(loan.bytes, end, length);
          isLong = end == 0;
          return end;
        }
        int from = length;
        read(loan, TAIL_READ);
        int end = endOfLastLine(loan.bytes, from);
        if (end > from) {
          carried = Arrays.copyOfRange(loan.bytes, end, length);
          return end;
        }
      }
      if (length > 0 && loan.bytes[length - 1] != '\n') {
        loan.bytes[length++] = '\n';
      }
      return length;
    } catch (IOException e) {
      endWith(e);
      return endOfLastLine(loan.bytes, 0);
    }
  }

  private void read(BufferPool.Loan loan, int most) throws IOException {
    if (!hasRoom(loan, most)) {
      int longest = buffers.limits().longestLine();
      if (loan.bytes.length >= longest) {
        throw new IOException(
            "it is longer than %d MiB%s"
                .formatted(
                    longest >> 20,
                    longest < HeapLimits.LONGEST_LINE
                        ? ", and so needs a larger heap, such as DELTAFORGE_JAVA_OPTS=-Xmx2g"
                        : ""));
      }
      // Few and uneven steps, as the old array and the new must fit the heap together.
      int size =
          Math.min(longest, length < 1 << 24 ? 20 << 20 : length < 1 << 26 ? 100 << 20 : longest);
      loan.hold(Math.max(length, size / 2), borrower);
      loan.bytes = Arrays.copyOf(loan.bytes, size);
    }
    int count = source().read(loan.bytes, length, Math.min(most, room(loan)));
    ended = count < 0;
    length += Math.max(0, count);
  }

  private boolean hasRoom(BufferPool.Loan loan, int bytes) {
    return room(loan) >= bytes;
  }

  private int room(BufferPool.Loan loan) {
    return loan.bytes.length - length - 1 - LineReader.PADDING;
  }

  private int endOfLastLine(byte[] bytes, int from) {
    if (converted != null) {
      return Math.max(from, length - converted.bytesIntoLine());
    }
    int end = length;
    while (end > from && bytes[end - 1] != '\n') {
      end--;
    }
    return end;
  }
}
