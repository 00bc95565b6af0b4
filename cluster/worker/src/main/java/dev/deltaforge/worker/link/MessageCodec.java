package dev.deltaforge.worker.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.store.model.SegmentList;
import java.io.IOException;
import java.io.Serializable;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    RECORD,
    FIELDS,
    LIST,
    SET,
    MAP,
    SORTED_MAP,
    OTHER
  }

  private static final Tag[] TAGS = Tag.values();
  private static final Map<String, Class<?>> CLASSES = new ConcurrentHashMap<>();

  private static final Pattern PLAIN_COLLECTION =
      Pattern.compile(
          "java\\.util\\.(ArrayList|(Linked)?Hash(Map|Set)|ImmutableCollections\\$.*"
              + "|Collections\\$(Empty|Unmodifiable)(List|Set|Map))");

  /** A collection comes back as the mutable one of its kind, in the same order. */
  private static final ClassValue<Tag> TAG_OF =
      new ClassValue<>() {
        @Override
        protected Tag computeValue(Class<?> type) {
          if (type == SegmentList.class || PLAIN_COLLECTION.matcher(type.getName()).matches()) {
            return List.class.isAssignableFrom(type)
                ? Tag.LIST
                : Set.class.isAssignableFrom(type) ? Tag.SET : Tag.MAP;
          } else if (Serializable.class.isAssignableFrom(type)
              && (type.isRecord() || holdsOnlyFields(type))) {
            boolean isSpecial =
                Stream.of(type.getDeclaredMethods())
                    .anyMatch(
                        it -> it.getName().matches("writeReplace|readResolve|(read|write)Object"));
            return isSpecial ? Tag.OTHER : type.isRecord() ? Tag.RECORD : Tag.FIELDS;
          }
          return Map.<Class<?>, Tag>of(
                  Integer.class,
                  Tag.INT,
                  Long.class,
                  Tag.LONG,
                  Double.class,
                  Tag.DOUBLE,
                  String.class,
                  Tag.TEXT,
                  byte[].class,
                  Tag.BYTES,
                  Duration.class,
                  Tag.DURATION,
                  int[].class,
                  Tag.INTS,
                  BitSet.class,
                  Tag.BITS)
              .getOrDefault(type, Enum.class.isAssignableFrom(type) ? Tag.ENUM : Tag.OTHER);
        }
      };

  private record Layout(List<Field> fields, Constructor<?> constructor) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          try {
            List<Field> fields = new ArrayList<>();
            Constructor<?> constructor;
            if (type.isRecord()) {
              for (RecordComponent component : type.getRecordComponents()) {
                fields.add(type.getDeclaredField(component.getName()));
              }
              constructor =
                  type.getDeclaredConstructor(
                      fields.stream().map(Field::getType).toArray(Class<?>[]::new));
            } else {
              Stream.of(type.getDeclaredFields())
                  .filter(it -> (it.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
                  .sorted(Comparator.comparing(Field::getName))
                  .forEach(fields::add);
              constructor = type.getDeclaredConstructor();
            }
            fields.forEach(field -> field.setAccessible(true));
            constructor.setAccessible(true);
            return new Layout(fields, constructor);
          } catch (ReflectiveOperationException e) {
            throw new LinkageError(type + " is no ordinary record.", e);
          }
        }
      };

  private final Map<Object, Integer> written = new IdentityHashMap<>();
  private final List<Object> read = new ArrayList<>();
  private ByteBuffer bytes;

  private MessageCodec(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  static byte[] encode(Object message) {
    MessageCodec codec = new MessageCodec(ByteBuffer.allocate(1024));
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
    Tag tag = tagOf(value);
    Integer seen = isShared(tag) ? written.get(value) : null;
    room(1 + Long.BYTES).put((byte) (seen == null ? tag : Tag.SEEN).ordinal());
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
      case RECORD, FIELDS -> {
        write(value.getClass().getName());
        for (Field field : LAYOUTS.get(value.getClass()).fields) {
          write(field.get(value));
        }
      }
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
    if (isShared(tag)) {
      written.put(value, written.size());
    }
  }

  private Object read() throws IOException, ReflectiveOperationException {
    Tag tag = TAGS[bytes.get()];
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
            yield readClass().getEnumConstants()[ordinal];
          }
          case RECORD -> {
            Layout layout = LAYOUTS.get(readClass());
            yield layout.constructor.newInstance(readAll(layout.fields.size()));
          }
          case FIELDS -> {
            Layout layout = LAYOUTS.get(readClass());
            Object made = layout.constructor.newInstance();
            for (Field field : layout.fields) {
              field.set(made, read());
            }
            yield made;
          }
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
    if (isShared(tag)) {
      read.add(value);
    }
    return value;
  }

  /** Returns whether it is one of our classes that count things, such as an operator's results. */
  private static boolean holdsOnlyFields(Class<?> type) {
    return type.getName().startsWith("dev.deltaforge.engine.")
        && type.getSuperclass() == Object.class
        && Stream.of(type.getDeclaredConstructors()).anyMatch(it -> it.getParameterCount() == 0);
  }

  /** Half of a surrogate pair has no form in UTF-8. */
  private static Tag tagOf(Object value) {
    if (value == null) {
      return Tag.NULL;
    } else if (value instanceof Boolean flag) {
      return flag ? Tag.TRUE : Tag.FALSE;
    } else if (value instanceof TreeMap<?, ?> map && map.comparator() == null) {
      return Tag.SORTED_MAP;
    } else if (value instanceof String text) {
      for (int i = 0; i < text.length(); i++) {
        if (Character.isSurrogate(text.charAt(i))) {
          return Tag.OTHER;
        }
      }
    }
    return TAG_OF.get(value.getClass());
  }

  /** Returns whether a value that occurs again is written only once. */
  private static boolean isShared(Tag tag) {
    return tag.compareTo(Tag.TEXT) >= 0;
  }

  private Object[] readAll(int count) throws IOException, ReflectiveOperationException {
    Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      values[i] = read();
    }
    return values;
  }

  private Class<?> readClass() throws IOException, ReflectiveOperationException {
    String name = (String) read();
    if (!CLASSES.containsKey(name)) {
      CLASSES.put(name, Class.forName(name));
    }
    return CLASSES.get(name);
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
