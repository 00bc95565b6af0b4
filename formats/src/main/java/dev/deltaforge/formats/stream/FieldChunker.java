package dev.deltaforge.formats.stream;

import dev.deltaforge.formats.json.NamedValue;
import dev.deltaforge.formats.stream.BufferPool.Borrower;
import dev.deltaforge.formats.stream.Chunker.Chunk;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Gathers the records of a format whose reader finds their fields itself. */
public final class FieldChunker extends Chunker<FieldChunker.Records> {
  /** What a reader may take for one record without asking. */
  public static final int LARGE_RECORD = 2 << 20;

  /** About what a field's objects take in memory, and a record's. */
  private static final int OVERHEAD = 48;

  /** The reader of a format. */
  public interface Records extends Closeable {
    /**
     * Returns the next record's fields, none if it is skipped, or null at the end.
     *
     * @param outgrow must be run before a record takes over {@link #LARGE_RECORD} bytes. It waits
     *     until no other chunk has outgrown its share, or throws {@code OVERLOADED}.
     */
    List<NamedValue> next(Runnable outgrow) throws IOException;
  }

  public FieldChunker(Opener<Records> opener, BufferPool buffers, Borrower borrower) {
    super(opener, buffers, borrower);
  }

  @Override
  public Chunk next(int mib) {
    BufferPool.Loan loan = buffers.reserve(mib);
    List<List<NamedValue>> records = new ArrayList<>();
    int length = 0;
    try {
      // Others wait for the turn, and the next record may be slow to arrive.
      while (length < (mib << 20) / 4 * 3 && !ended && !loan.hasOutgrown()) {
        length += readInto(records, loan);
      }
      if (length > (mib + BufferPool.OVERHEAD_MIB) << 20) {
        loan.hold(length, borrower);
      }
      return new Chunk.Fields(loan, records, length);
    } catch (RuntimeException | Error e) {
      loan.close();
      throw e;
    }
  }

  /** Returns the size of the record that it added. */
  private int readInto(List<List<NamedValue>> records, BufferPool.Loan loan) {
    try {
      List<NamedValue> record = source().next(loan::outgrow);
      if (record != null) {
        records.add(record);
        return OVERHEAD + record.stream().mapToInt(field -> OVERHEAD + field.size()).sum();
      }
      ended = true;
    } catch (IOException e) {
      endWith(e);
    }
    return 0;
  }
}
