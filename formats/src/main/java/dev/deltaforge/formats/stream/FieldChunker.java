package dev.deltaforge.formats.stream;

import dev.deltaforge.formats.json.NamedValue;
import dev.deltaforge.formats.stream.BufferPool.Borrower;
import dev.deltaforge.formats.stream.Chunker.Chunk;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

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

    /**
     * Returns how many more bytes of the source must have arrived for {@link #next} not to wait.
     */
    long bytesForNext();

    /** Waits, with nothing shared in hand, until {@link #next} need not. */
    default void prepare(LongConsumer gather) {
      gather.accept(bytesForNext());
    }
  }

  private final LongPredicate haveArrived;

  /** {@code haveArrived} says whether so many more bytes can be read without the client. */
  public FieldChunker(
      Opener<Records> opener, LongPredicate haveArrived, BufferPool buffers, Borrower borrower) {
    super(opener, buffers, borrower);
    this.haveArrived = haveArrived;
  }

  @Override
  public void prepare(LongConsumer gather) throws IOException {
    source().prepare(gather);
  }

  @Override
  public Chunk next(int mib) {
    BufferPool.Loan loan = buffers.reserve(mib);
    List<List<NamedValue>> records = new ArrayList<>();
    int length = 0;
    try {
      // Others wait for the turn and the share, so the chunk ends before a record that is not here.
      while (length < (mib << 20) / 4 * 3 && !ended && !loan.hasOutgrown() && hasNextArrived()) {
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

  private boolean hasNextArrived() {
    try {
      return haveArrived.test(source().bytesForNext());
    } catch (IOException e) {
      endWith(e);
      return false;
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
