package dev.deltaforge.engine.schema;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import java.util.Optional;

/**
 * Says which schema version a record's body has, which is all that follows its key and fingerprint.
 *
 * <p>A body of version 0 has no tag, as in release 0.1. Any other starts with two escape bytes and
 * its version number. No value starts with {@code FF FF}: that is neither a boolean, nor UTF-8, nor
 * a long that needs eight bytes, nor the one NaN that is written. Likewise no descending value
 * starts with {@code 00 00}. So the first value of version 0 decides which bytes are the escape.
 */
final class VersionTag {
  private final byte escape;

  VersionTag(InputSchema schema) {
    escape = (byte) (schema.has(0) && untaggedStartsDescending(schema) ? 0 : ~0);
  }

  void write(int version, RowWriter out) {
    if (version > 0) {
      out.writeByte(escape);
      out.writeByte(escape);
      out.writeLong(version);
    }
  }

  /** Returns the version of the body from {@code start} on, and leaves {@code in} after its tag. */
  int read(byte[] row, int start, int end, RowReader in) {
    if (end - start > 2 && row[start] == escape && row[start + 1] == escape) {
      return (int) in.reset(row, start + 2).readLong();
    }
    in.reset(row, start);
    return 0;
  }

  private static boolean untaggedStartsDescending(InputSchema schema) {
    Shape.Struct first = schema.version(0);
    // A record that is only a key can still have a body: the scales of the key's decimals.
    return startsDescending(schema.bodyOf(first)).or(() -> startsDescending(first)).orElse(false);
  }

  /** Returns nothing for a shape that takes no bytes. */
  private static Optional<Boolean> startsDescending(Shape shape) {
    if (shape instanceof Shape.Reversed reversed) {
      return startsDescending(reversed.value()).map(descending -> !descending);
    } else if (shape instanceof Shape.Struct struct) {
      return struct.fields().stream()
          .flatMap(field -> startsDescending(field.shape()).stream())
          .findFirst();
    }
    return Optional.of(false);
  }
}
