package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowWriter;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Compares two records by their fields. A field can change in a way that its accessor hides, but
 * that other methods show, such as the generated {@code toString} and {@code equals}.
 */
final class ExposedFields {
  private static final ClassValue<List<Exposed<?>>> OF =
      new ClassValue<>() {
        @Override
        protected List<Exposed<?>> computeValue(Class<?> type) {
          return find(type);
        }
      };

  private ExposedFields() {}

  static boolean differ(Object record, Object copy) {
    for (Exposed<?> field : OF.get(record.getClass())) {
      if (!Arrays.equals(field.bytesIn(record), field.bytesIn(copy))) {
        return true;
      }
    }
    return false;
  }

  private record Exposed<T>(Field field, Codec<T> codec) {
    /** Returns null for what cannot be saved, such as null. */
    @SuppressWarnings("unchecked") // The codec is the field's.
    byte[] bytesIn(Object record) {
      RowWriter out = new RowWriter();
      try {
        codec.write(out, (T) field.get(record));
        return out.toArray();
      } catch (RuntimeException unsavable) {
        return null;
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static List<Exposed<?>> find(Class<?> type) {
    List<Exposed<?>> exposed = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      try {
        Field field = type.getDeclaredField(component.getName());
        field.setAccessible(true);
        exposed.add(new Exposed<>(field, Codec.of(component)));
      } catch (NoSuchFieldException e) {
        throw new IllegalStateException(e);
      }
    }
    return exposed;
  }
}
