package dev.deltaforge.worker.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The fields of a record, or of a class that only holds fields, for a {@link MessageCodec}. */
final class Layout {
  private static final AtomicInteger COUNT = new AtomicInteger();
  private static final Map<String, Layout> BY_NAME = new ConcurrentHashMap<>();

  /** Is unique in this process, and below {@link #count}. */
  final int id = COUNT.getAndIncrement();

  final byte[] name;
  final Field[] fields;
  final Class<?>[] types;

  /** Whether all its fields are primitive. */
  final boolean isFlat;

  private final boolean isRecord;
  private final Constructor<?> constructor;

  Layout(Class<?> type) {
    name = type.getName().getBytes(UTF_8);
    isRecord = type.isRecord();
    try {
      if (isRecord) {
        fields = new Field[type.getRecordComponents().length];
        for (int at = 0; at < fields.length; at++) {
          fields[at] = type.getDeclaredField(type.getRecordComponents()[at].getName());
        }
      } else {
        fields =
            Stream.of(type.getDeclaredFields())
                .filter(it -> (it.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
                .sorted(Comparator.comparing(Field::getName))
                .toArray(Field[]::new);
      }
      types = Stream.of(fields).map(Field::getType).toArray(Class<?>[]::new);
      constructor = isRecord ? type.getDeclaredConstructor(types) : type.getDeclaredConstructor();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type + " is no ordinary record.", e);
    }
    isFlat = isRecord && Stream.of(types).allMatch(Class::isPrimitive);
    Field.setAccessible(fields, true);
    constructor.setAccessible(true);
  }

  static int count() {
    return COUNT.get();
  }

  static Layout named(String name) throws ClassNotFoundException {
    Layout known = BY_NAME.get(name);
    if (known == null) {
      known = new Layout(Class.forName(name));
      BY_NAME.put(name, known);
    }
    return known;
  }

  Object make(Object[] values) throws ReflectiveOperationException {
    if (isRecord) {
      return constructor.newInstance(values);
    }
    Object made = constructor.newInstance();
    for (int at = 0; at < fields.length; at++) {
      fields[at].set(made, values[at]);
    }
    return made;
  }
}
