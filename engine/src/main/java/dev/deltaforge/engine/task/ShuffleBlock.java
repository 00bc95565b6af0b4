package dev.deltaforge.engine.task;

/** Bytes that one task sent to another, held in memory or on local disk by a {@link Spool}. */
public interface ShuffleBlock {
  int size();

  /** Copies {@code length} bytes from {@code position}. Thread-safe. */
  void read(int position, byte[] into, int offset, int length);

  /** Returns a copy of all its bytes. */
  default byte[] toArray() {
    byte[] bytes = new byte[size()];
    read(0, bytes, 0, bytes.length);
    return bytes;
  }

  /** Returns a block of these very bytes. */
  static ShuffleBlock of(byte[] bytes) {
    return new ShuffleBlock() {
      @Override
      public int size() {
        return bytes.length;
      }

      @Override
      public void read(int position, byte[] into, int offset, int length) {
        System.arraycopy(bytes, position, into, offset, length);
      }
    };
  }
}
