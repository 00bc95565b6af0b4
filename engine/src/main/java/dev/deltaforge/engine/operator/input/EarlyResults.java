package dev.deltaforge.engine.operator.input;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.PartLayout;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * Results that an upload has computed for changed records, so that a run in the same process need
 * not call the function again. A result is taken once, and a miss only costs that call.
 * Thread-safe.
 */
public final class EarlyResults {
  private static final int BYTES_OF_AN_ENTRY = 200;

  private static final Cache<ByteBuffer, byte[]> RESULTS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
          .<ByteBuffer, byte[]>weigher((name, result) -> BYTES_OF_AN_ENTRY + result.length)
          .expireAfterWrite(Duration.ofMinutes(30))
          .build();

  private EarlyResults() {}

  /** Keeps a result, given its function's {@link ResultReader#keyOf} and its record's row. */
  public static void put(byte[] function, byte[] row, int keyEnd, RowWriter result) {
    RESULTS.put(nameOf(function, row, keyEnd), result.toArray());
  }

  /** Fills {@code out} with a record's result, and returns whether there was one. */
  static boolean take(byte[] function, byte[] row, int keyEnd, RowWriter out) {
    byte[] result = RESULTS.asMap().remove(nameOf(function, row, keyEnd));
    if (result != null) {
      out.truncate(0).writeBytes(result, 0, result.length);
    }
    return result != null;
  }

  private static ByteBuffer nameOf(byte[] function, byte[] row, int keyEnd) {
    return ByteBuffer.allocate(function.length + PartLayout.FINGERPRINT)
        .put(function)
        .put(row, keyEnd, PartLayout.FINGERPRINT)
        .flip();
  }
}
