package dev.deltaforge.kafka;

import dev.deltaforge.api.codec.Shape;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Hashes the key of the record that a message changes, which need not be the message's key. Equal
 * keys have equal hashes, however they are spelled. For one thread.
 */
record RecordHashes(Shape.Struct key, MessageConverter converter) {
  /** Stands for any record. */
  static final int UNKNOWN = 0;

  /** Returns a hash for each record that the message may change. */
  Set<Integer> of(ConsumerRecord<byte[], byte[]> message) {
    MessageChange change = converter.convert(message);
    if (change.refusal != null) {
      // An option may yet make the source take it.
      return Set.of(UNKNOWN);
    }
    Set<Integer> hashes = new HashSet<>();
    for (byte[] line : new byte[][] {change.line, change.lineIfJson}) {
      if (line != null && line.length > 0) {
        hashes.add(ofLine(line));
      }
    }
    return hashes;
  }

  private int ofLine(byte[] line) {
    try {
      JsonSpan row = JsonSpan.of(line);
      int hash = 1;
      for (Shape.Field field : key.fields()) {
        String name = row.nameInAnyCase(field.name());
        if (name == null) {
          return UNKNOWN;
        }
        hash = 1_000_003 * hash + ofValue(field.shape(), row.text(name));
      }
      return hash;
    } catch (IOException | NumberFormatException notAKey) {
      return UNKNOWN;
    }
  }

  /** A type with spellings that only the parser knows, such as an instant, adds nothing. */
  private static int ofValue(Shape shape, String text) {
    if (!(shape instanceof Shape.Scalar scalar)) {
      return 0;
    }
    return switch (scalar) {
      case STRING -> text.hashCode();
      case UUID -> text.toLowerCase(Locale.ROOT).replace("-", "").hashCode();
      case INT, LONG, DECIMAL -> Double.hashCode(new BigDecimal(text).doubleValue());
      default -> 0;
    };
  }
}
