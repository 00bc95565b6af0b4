package dev.deltaforge.formats.stream;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.formats.json.FieldReader;
import dev.deltaforge.formats.json.LineReader;
import dev.deltaforge.formats.json.NamedValue;
import dev.deltaforge.formats.json.RecordReader;
import dev.deltaforge.formats.stream.BufferPool.Borrower;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/** Cuts a source into chunks of whole records, which other threads can then encode. */
public abstract sealed class Chunker<S extends Closeable> implements Closeable
    permits LineChunker, FieldChunker {
  /** Opens the source. */
  @FunctionalInterface
  public interface Opener<S> {
    S open() throws IOException;
  }

  final BufferPool buffers;
  final Borrower borrower;
  boolean ended;
  private final Opener<S> opener;
  private S source;
  private IOException failure;

  Chunker(Opener<S> opener, BufferPool buffers, Borrower borrower) {
    this.borrower = borrower;
    this.opener = opener;
    this.buffers = buffers;
  }

  public boolean hasNext() {
    return !ended;
  }

  /**
   * Waits for whatever the next chunk needs besides the {@link BufferPool}'s arrays. So nobody
   * waits for a client, or for a reader's memory, while it holds one of them.
   *
   * @param gather waits until so many more of the source's bytes have arrived
   */
  public void prepare(LongConsumer gather) throws IOException {}

  /** Returns the next records, of which there may be none, in about {@code mib} MiB. */
  public abstract Chunk next(int mib);

  /**
   * Waits until one of its chunks may hold a large record of so many bytes. Any thread may call.
   */
  public void hold(Chunk chunk, long recordBytes) {
    chunk.loan.hold(recordBytes, borrower);
  }

  /** Throws if the source ended too soon. The chunks hold all the whole records up to there. */
  public void checkEnd() throws IOException {
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void close() throws IOException {
    if (source != null) {
      source.close();
    }
  }

  S source() throws IOException {
    if (source == null) {
      source = opener.open();
    }
    return source;
  }

  void endWith(IOException cause) {
    failure = cause;
    ended = true;
  }

  /** Whole records, in memory from the {@link BufferPool}. Closing the chunk releases it. */
  public abstract static sealed class Chunk implements AutoCloseable {
    final BufferPool.Loan loan;
    private final int length;

    private Chunk(BufferPool.Loan loan, int length) {
      this.loan = loan;
      this.length = length;
    }

    public abstract RecordReader reader(Input<?> input, InputSchema schema);

    /** Returns how many bytes it holds. */
    public int length() {
      return length;
    }

    @Override
    public void close() {
      loan.close();
    }

    /** JSON Lines, each with its line feed. */
    public static final class Lines extends Chunk {
      private final long start;
      private final boolean isConverted;

      Lines(BufferPool.Loan loan, long start, int length, boolean isConverted) {
        super(loan, length);
        this.isConverted = isConverted;
        this.start = start;
      }

      @Override
      public RecordReader reader(Input<?> input, InputSchema schema) {
        return new LineReader(input, schema, bytes(), length()).withEncodedFields(isConverted);
      }

      /** Returns the array, which is padded after the lines as their reader requires. */
      public byte[] bytes() {
        return loan.bytes;
      }

      /** Returns how many bytes of its stream came before it. */
      public long start() {
        return start;
      }
    }

    /** Records that are split into fields. */
    static final class Fields extends Chunk {
      private final List<List<NamedValue>> records;

      Fields(BufferPool.Loan loan, List<List<NamedValue>> records, int length) {
        super(loan, length);
        this.records = records;
      }

      @Override
      public RecordReader reader(Input<?> input, InputSchema schema) {
        return new FieldReader(input, schema, records);
      }
    }
  }
}
