package dev.deltaforge.api.graph;

import dev.deltaforge.api.codec.Utf8;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Writes down all that a function can see of a row, but for the identity of its objects. Unlike a
 * codec it loses nothing: not an unpaired surrogate, a null, or the bits of a NaN. Not thread-safe.
 *
 * <p>It knows texts, primitives, enums, records, {@link Optional} and the JDK's read-only lists.
 * Any other row has no image, since a function could tell whether its mutable parts are shared.
 */
public final class RowImage {
  private static final int DEEPEST = 32;

  /** The classes that the image has named so far. It names each again by its place here. */
  private final List<Class<?>> classes = new ArrayList<>();

  private char[] chars = {};
  private ByteBuffer bytes = ByteBuffer.allocate(0);
  private int length;
  private int mostChars;

  /**
   * Returns a buffer whose array has the image up to its limit, until the next call; or nothing if
   * the row has no image of at most {@code mostBytes}.
   */
  public Optional<ByteBuffer> of(Object row, int mostBytes) {
    length = 0;
    mostChars = mostBytes / Character.BYTES;
    classes.clear();
    if (!write(row, 0)) {
      return Optional.empty();
    }
    if (bytes.capacity() < length * Character.BYTES) {
      bytes = ByteBuffer.allocate(chars.length * Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }
    bytes.clear().asCharBuffer().put(chars, 0, length);
    return Optional.of(bytes.limit(length * Character.BYTES));
  }

  private boolean write(Object value, int depth) {
    if (value == null) {
      return writeInt(-1);
    } else if (depth > DEEPEST || !writeClass(value.getClass())) {
      return false;
    } else if (value instanceof String text) {
      return writeText(text);
    } else if (value instanceof Utf8 text) {
      return writeUtf8(text);
    }
    RowClass type = RowClass.of(value.getClass());
    if (type.kind() == RowClass.Kind.UNKNOWN
        || type.kind() == RowClass.Kind.FINAL
        || type.kind() == RowClass.Kind.MUTABLE) {
      return false;
    } else if (value instanceof Record) {
      return writeAll(type.partsOf(value), depth);
    } else if (value instanceof List<?> list) {
      return list.size() < mostChars && writeAll(list.toArray(), depth);
    } else if (value instanceof Optional<?> maybe) {
      return write(maybe.orElse(null), depth + 1);
    }
    return writeScalar(value);
  }

  private boolean writeScalar(Object value) {
    if (value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte) {
      return writeLong(((Number) value).longValue());
    } else if (value instanceof Double number) {
      return writeLong(Double.doubleToRawLongBits(number));
    } else if (value instanceof Float number) {
      return writeInt(Float.floatToRawIntBits(number));
    } else if (value instanceof Enum<?> constant) {
      return writeText(constant.name());
    }
    return (value instanceof Boolean || value instanceof Character) && writeText(value.toString());
  }

  private boolean writeAll(Object[] parts, int depth) {
    boolean fits = writeInt(parts.length);
    for (int i = 0; fits && i < parts.length; i++) {
      fits = write(parts[i], depth + 1);
    }
    return fits;
  }

  private boolean writeClass(Class<?> type) {
    int place = classes.indexOf(type);
    if (place >= 0) {
      return writeInt(place);
    }
    classes.add(type);
    return writeInt(classes.size() - 1) && writeText(type.getName());
  }

  private boolean writeText(String text) {
    if (!writeInt(text.length()) || !makeRoom(text.length())) {
      return false;
    }
    text.getChars(0, text.length(), chars, length);
    length += text.length();
    return true;
  }

  private boolean writeUtf8(Utf8 text) {
    int count = (text.length() + 1) / Character.BYTES;
    if (!writeInt(text.length()) || !makeRoom(count)) {
      return false;
    }
    ByteBuffer.wrap(text.toByteArray(1)).asCharBuffer().get(chars, length, count);
    length += count;
    return true;
  }

  private boolean writeLong(long value) {
    return writeInt((int) (value >>> Integer.SIZE)) && writeInt((int) value);
  }

  private boolean writeInt(int value) {
    if (!makeRoom(2)) {
      return false;
    }
    chars[length++] = (char) (value >>> Character.SIZE);
    chars[length++] = (char) value;
    return true;
  }

  private boolean makeRoom(int more) {
    if (more > mostChars - length) {
      return false;
    } else if (more > chars.length - length) {
      chars = Arrays.copyOf(chars, Math.min(mostChars, 2 * (length + more)));
    }
    return true;
  }
}
