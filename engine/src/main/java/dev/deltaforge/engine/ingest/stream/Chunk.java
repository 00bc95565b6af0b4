package dev.deltaforge.engine.ingest.stream;

/** Whole lines, each with its line feed, in a borrowed array that closing gives back. */
public final class Chunk implements AutoCloseable {
  private final Buffers.Loan loan;
  private final long start;
  private final int length;

  Chunk(Buffers.Loan loan, long start, int length) {
    this.loan = loan;
    this.start = start;
    this.length = length;
  }

  /** Returns the array, which is padded after the lines as their reader requires. */
  public byte[] bytes() {
    return loan.bytes;
  }

  /** Returns how many bytes of its stream came before it. */
  public long start() {
    return start;
  }

  public int length() {
    return length;
  }

  @Override
  public void close() {
    loan.close();
  }
}
