package dev.deltaforge.worker.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.store.model.SegmentList;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Encodes what messages mostly hold: records, the engine's counters, plain collections, text and
 * numbers. Anything else goes through Java's serialization, which alone took a ninth of a small
 * tick (journal/one-worker.md). The bytes are only for a process of the same protocol. For one
 * message.
 */
final class MessageCodec {
  private enum Tag {
    NULL,
    SEEN,
    TRUE,
    FALSE,
    INT,
    LONG,
    DOUBLE,
    DURATION,
    TEXT,
    BYTES,
    BITS,
    INTS,
    ENUM,
    FIELDS,
    LIST,
    SET,
    MAP,
    SORTED_MAP,
    OTHER
  }

  private static final Tag[] TAGS = Tag.values();

  private static final Pattern PLAIN_COLLECTION =
      Pattern.compile(
          "java\\.util\\.(ArrayList|(Linked)?Hash(Map|Set)|ImmutableCollections\\$.*"
              + "|Collections\\$(Empty|Unmodifiable)(List|Set|Map))");

  /** {@code layout} is null unless it is written as its fields. */
  private record Kind(Tag tag, Layout layout) {}

  private static final Map<Class<?>, Kind> KINDS = new ConcurrentHashMap<>();

  private final List<Layout> layouts = new ArrayList<>();
  private final List<Object> read = new ArrayList<>();
  private Map<Object, Integer> written;

  /** By a layout's id, one more than its index in {@link #layouts}, or 0. */
  private int[] layoutNumbers = {};

  private ByteBuffer bytes;

  private MessageCodec(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  static byte[] encode(Object message) {
    MessageCodec codec = new MessageCodec(ByteBuffer.allocate(4096));
    codec.written = new IdentityHashMap<>(128);
    try {
      codec.write(message);
    } catch (IllegalAccessException e) {
      throw new LinkageError("A record's fields are closed.", e);
    }
    return Arrays.copyOf(codec.bytes.array(), codec.bytes.position());
  }

  static Object decode(byte[] bytes) throws IOException {
    try {
      return new MessageCodec(ByteBuffer.wrap(bytes)).read();
    } catch (ReflectiveOperationException e) {
      throw new IOException(e);
    }
  }

  private void write(Object value) throws IllegalAccessException {
    Kind kind = value == null ? null : kindOf(value.getClass());
    Tag tag = kind == null ? Tag.NULL : kind.tag;
    boolean isShared = kind != null && isShared(tag, kind.layout);
    Integer seen = isShared ? written.get(value) : null;
    tag = seen == null ? refine(tag, value) : Tag.SEEN;
    room(1 + Long.BYTES).put((byte) tag.ordinal());
    if (seen != null) {
      bytes.putInt(seen);
      return;
    }

    switch (tag) {
      case NULL, SEEN, TRUE, FALSE -> {}
      case INT -> bytes.putInt((Integer) value);
      case LONG -> bytes.putLong((Long) value);
      case DOUBLE -> bytes.putDouble((Double) value);
      case TEXT -> writeBytes(((String) value).getBytes(UTF_8));
      case BYTES -> writeBytes((byte[]) value);
      case BITS -> writeBytes(((BitSet) value).toByteArray());
      case OTHER -> writeBytes(Serialization.toBytes(value));
      case DURATION -> {
        bytes.putLong(((Duration) value).getSeconds());
        room(Integer.BYTES).putInt(((Duration) value).getNano());
      }
      case ENUM -> {
        bytes.putInt(((Enum<?>) value).ordinal());
        write(((Enum<?>) value).getDeclaringClass().getName());
      }
      case INTS -> {
        int[] numbers = (int[]) value;
        room(Integer.BYTES * (1 + numbers.length)).putInt(numbers.length);
        bytes.asIntBuffer().put(numbers);
        bytes.position(bytes.position() + Integer.BYTES * numbers.length);
      }
      case FIELDS -> writeFields(value, kind.layout);
      case LIST, SET -> {
        bytes.putInt(((Collection<?>) value).size());
        for (Object element : (Collection<?>) value) {
          write(element);
        }
      }
      case MAP, SORTED_MAP -> {
        bytes.putInt(((Map<?, ?>) value).size());
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
          write(entry.getKey());
          write(entry.getValue());
        }
      }
    }
    if (isShared) {
      written.put(value, written.size());
    }
  }

  /** A message names each class once. The usual numbers need no tag. */
  private void writeFields(Object value, Layout layout) throws IllegalAccessException {
    if (layout.id >= layoutNumbers.length) {
      layoutNumbers = Arrays.copyOf(layoutNumbers, Layout.count());
    }
    bytes.putShort((short) layoutNumbers[layout.id]);
    if (layoutNumbers[layout.id] == 0) {
      writeBytes(layout.name);
      layouts.add(layout);
      layoutNumbers[layout.id] = layouts.size();
    }
    for (int at = 0; at < layout.fields.length; at++) {
      if (layout.types[at] == long.class) {
        room(Long.BYTES).putLong(layout.fields[at].getLong(value));
      } else if (layout.types[at] == int.class) {
        room(Integer.BYTES).putInt(layout.fields[at].getInt(value));
      } else {
        write(layout.fields[at].get(value));
      }
    }
  }

  private Object read() throws IOException, ReflectiveOperationException {
    Tag tag = TAGS[bytes.get()];
    Layout layout = tag == Tag.FIELDS ? readLayout() : null;
    Object value =
        switch (tag) {
          case NULL -> null;
          case SEEN -> read.get(bytes.getInt());
          case TRUE -> true;
          case FALSE -> false;
          case INT -> Integer.valueOf(bytes.getInt());
          case LONG -> Long.valueOf(bytes.getLong());
          case DOUBLE -> Double.valueOf(bytes.getDouble());
          case DURATION -> Duration.ofSeconds(bytes.getLong(), bytes.getInt());
          case TEXT -> new String(readBytes(), UTF_8);
          case BYTES -> readBytes();
          case BITS -> BitSet.valueOf(readBytes());
          case OTHER -> Serialization.fromBytes(readBytes());
          case ENUM -> {
            int ordinal = bytes.getInt();
            yield Class.forName((String) read()).getEnumConstants()[ordinal];
          }
          case FIELDS -> layout.make(readFields(layout));
          case INTS -> {
            int[] numbers = new int[bytes.getInt()];
            bytes.asIntBuffer().get(numbers);
            bytes.position(bytes.position() + Integer.BYTES * numbers.length);
            yield numbers;
          }
          case LIST -> new ArrayList<>(Arrays.asList(readAll(bytes.getInt())));
          case SET -> new LinkedHashSet<>(Arrays.asList(readAll(bytes.getInt())));
          case MAP, SORTED_MAP -> {
            Map<Object, Object> map = tag == Tag.MAP ? new LinkedHashMap<>() : new TreeMap<>();
            for (int left = bytes.getInt(); left > 0; left--) {
              map.put(read(), read());
            }
            yield map;
          }
        };
    if (isShared(tag, layout)) {
      read.add(value);
    }
    return value;
  }

  private Layout readLayout() throws ClassNotFoundException {
    int number = bytes.getShort();
    if (number == 0) {
      layouts.add(Layout.named(new String(readBytes(), UTF_8)));
    }
    return layouts.get((number == 0 ? layouts.size() : number) - 1);
  }

  private Object[] readFields(Layout layout) throws IOException, ReflectiveOperationException {
    Object[] values = new Object[layout.types.length];
    for (int at = 0; at < values.length; at++) {
      if (layout.types[at] == long.class) {
        values[at] = bytes.getLong();
      } else if (layout.types[at] == int.class) {
        values[at] = bytes.getInt();
      } else {
        values[at] = read();
      }
    }
    return values;
  }

  /** It keeps only our own classes and the JDK's, since no message holds a class of a job's. */
  private static Kind kindOf(Class<?> type) {
    Kind known = KINDS.get(type);
    if (known == null) {
      Tag tag = tagOf(type);
      known = new Kind(tag, tag == Tag.FIELDS ? new Layout(type) : null);
      KINDS.put(type, known);
    }
    return known;
  }

  /** A collection comes back as the mutable one of its kind, in the same order. */
  private static Tag tagOf(Class<?> type) {
    if (type == SegmentList.class || PLAIN_COLLECTION.matcher(type.getName()).matches()) {
      return List.class.isAssignableFrom(type)
          ? Tag.LIST
          : Set.class.isAssignableFrom(type) ? Tag.SET : Tag.MAP;
    } else if (Serializable.class.isAssignableFrom(type)
        && (type.isRecord() || holdsOnlyFields(type))) {
      boolean isSpecial =
          Stream.of(type.getDeclaredMethods())
              .anyMatch(it -> it.getName().matches("writeReplace|readResolve|(read|write)Object"));
      return isSpecial ? Tag.OTHER : Tag.FIELDS;
    } else if (type == TreeMap.class || type == Collections.emptyNavigableMap().getClass()) {
      return Tag.SORTED_MAP;
    }
    return Map.<Class<?>, Tag>of(
            Boolean.class, Tag.TRUE,
            Integer.class, Tag.INT,
            Long.class, Tag.LONG,
            Double.class, Tag.DOUBLE,
            String.class, Tag.TEXT,
            byte[].class, Tag.BYTES,
            Duration.class, Tag.DURATION,
            int[].class, Tag.INTS,
            BitSet.class, Tag.BITS)
        .getOrDefault(type, Enum.class.isAssignableFrom(type) ? Tag.ENUM : Tag.OTHER);
  }

  /** Returns whether it is one of our classes that count things, such as an operator's results. */
  private static boolean holdsOnlyFields(Class<?> type) {
    return type.getName().startsWith("dev.deltaforge.engine.")
        && type.getSuperclass() == Object.class
        && Stream.of(type.getDeclaredConstructors()).anyMatch(it -> it.getParameterCount() == 0);
  }

  /** Half of a surrogate pair has no form in UTF-8. */
  private static Tag refine(Tag ofItsClass, Object value) {
    if (ofItsClass == Tag.TRUE) {
      return (Boolean) value ? Tag.TRUE : Tag.FALSE;
    } else if (ofItsClass == Tag.SORTED_MAP && ((SortedMap<?, ?>) value).comparator() != null) {
      return Tag.OTHER;
    } else if (value instanceof String text) {
      for (int i = 0; i < text.length(); i++) {
        if (Character.isSurrogate(text.charAt(i))) {
          return Tag.OTHER;
        }
      }
    }
    return ofItsClass;
  }

  /** Returns whether a value that occurs again is written only once. */
  private static boolean isShared(Tag tag, Layout layout) {
    return layout == null ? tag.compareTo(Tag.TEXT) >= 0 : !layout.isFlat;
  }

  private Object[] readAll(int count) throws IOException, ReflectiveOperationException {
    Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      values[i] = read();
    }
    return values;
  }

  private void writeBytes(byte[] value) {
    room(Integer.BYTES + value.length).putInt(value.length).put(value);
  }

  private byte[] readBytes() {
    byte[] value = new byte[bytes.getInt()];
    bytes.get(value);
    return value;
  }

  private ByteBuffer room(int size) {
    if (bytes.remaining() < size) {
      bytes =
          ByteBuffer.allocate(Math.addExact(bytes.position() + size, bytes.position() / 2))
              .put(bytes.flip());
    }
    return bytes;
  }
}
