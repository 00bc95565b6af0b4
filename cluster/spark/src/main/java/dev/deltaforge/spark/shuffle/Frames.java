package dev.deltaforge.spark.shuffle;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Byte strings joined into one, each after its size. */
final class Frames extends ByteArrayOutputStream {
  void add(byte[] bytes) {
    writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array());
    writeBytes(bytes);
  }

  /** Returns the buffer itself, of which {@link #size} bytes count. */
  byte[] bytes() {
    return buf;
  }

  static void split(byte[] frames, int offset, Consumer<byte[]> each) {
    for (ByteBuffer rest = ByteBuffer.wrap(frames).position(offset); rest.hasRemaining(); ) {
      byte[] bytes = new byte[rest.getInt()];
      rest.get(bytes);
      each.accept(bytes);
    }
  }
}
