package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.RowRefusedException;
import dev.deltaforge.engine.watch.Uncharged;
import java.util.Arrays;

/**
 * A record is saved through its accessors and made again by its constructor. This refuses one that
 * would then show other values than it does now.
 */
public final class RoundTrip {
  private RoundTrip() {}

  /** Checks the record that {@code out} holds from {@code start} on. */
  public static void check(Object record, RowWriter out, int start) {
    Class<?> type = record.getClass();
    if (Uncharged.test(() -> changes(Codec.of(type), record, out, start))) {
      throw new RowRefusedException(
          """
          A row of %s cannot be saved, since its constructor or accessors would change its values \
          again when it is read back. Move that code to a static method, or to one of another name."""
              .formatted(type.getName()));
    }
  }

  private static <T> boolean changes(Codec<T> codec, Object record, RowWriter out, int start) {
    RowWriter again = new RowWriter();
    T copy;
    try {
      copy = codec.read(new RowReader().reset(out.bytes(), start));
      codec.write(again, copy);
    } catch (RuntimeException ofItsOwnCode) {
      // It throws again if a step ever reads it back.
      return false;
    }
    return !Arrays.equals(out.bytes(), start, out.length(), again.bytes(), 0, again.length())
        || ExposedFields.differ(record, copy);
  }
}
