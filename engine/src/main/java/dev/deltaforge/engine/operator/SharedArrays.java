package dev.deltaforge.engine.operator;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Undoes what a job's function did to the byte arrays of a row that the engine also hands to
 * another. Nothing else in a saved type can be changed. The row itself is not copied, as that would
 * call its constructor again. For one thread.
 */
public final class SharedArrays {
  private static final int DEEPEST = 64;

  /** Rows that are not saved may have cycles, which are looked for from this depth on. */
  private static final int SHALLOW = 6;

  private static final Set<Type> CONTAINERS = Set.of(List.class, Map.class, Optional.class);

  /** The fields of a record class through which an array may be reached. */
  private static final ClassValue<Field[]> FIELDS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          return fieldsOf(type, new HashSet<>());
        }
      };

  /** Each array, followed by its copy. */
  private final List<byte[]> noted = new ArrayList<>();

  private Set<Object> seen;

  /** Returns a sink that leaves each row's arrays as it found them. */
  public static <T> Sink<T> restoredAfter(Sink<T> sink) {
    SharedArrays arrays = new SharedArrays();
    return (row, weight) -> {
      arrays.note(row);
      try {
        sink.accept(row, weight);
      } finally {
        arrays.restore();
      }
    };
  }

  /** Remembers what the arrays in a row hold. */
  public void note(Object row) {
    visit(row, 0);
    seen = null;
  }

  /** Puts back what was noted, and forgets it. */
  public void restore() {
    for (int i = 0; i < noted.size(); i += 2) {
      byte[] array = noted.get(i);
      if (!Arrays.equals(array, noted.get(i + 1))) {
        System.arraycopy(noted.get(i + 1), 0, array, 0, array.length);
      }
    }
    noted.clear();
  }

  private void visit(Object value, int depth) {
    if (value == null
        || value instanceof String
        || value instanceof Number
        || !isNew(value, depth)) {
      return;
    }
    if (value instanceof Record) {
      for (Field field : FIELDS.get(value.getClass())) {
        visit(read(field, value), depth + 1);
      }
    } else if (value instanceof byte[] array) {
      noted.add(array);
      noted.add(array.clone());
    } else if (value instanceof Optional<?> maybe) {
      visit(maybe.orElse(null), depth + 1);
    } else if (value instanceof List<?> list && isPlain(list)) {
      list.forEach(element -> visit(element, depth + 1));
    } else if (value instanceof Map<?, ?> map && isPlain(map)) {
      map.forEach((key, each) -> visit(each, depth + 1));
    }
  }

  private boolean isNew(Object value, int depth) {
    if (depth >= SHALLOW && seen == null) {
      seen = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    return depth < SHALLOW || (depth < DEEPEST && seen.add(value));
  }

  /** To walk a collection of the job's own would run its code. */
  private static boolean isPlain(Object collection) {
    return collection.getClass().getClassLoader() == null;
  }

  private static Object read(Field field, Object record) {
    try {
      return field.get(record);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Field[] fieldsOf(Class<?> record, Set<Class<?>> enclosing) {
    return Arrays.stream(record.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .filter(
            field -> mayHoldArrays(field.getGenericType(), enclosing) && field.trySetAccessible())
        .toArray(Field[]::new);
  }

  private static boolean mayHoldArrays(Type type, Set<Class<?>> enclosing) {
    if (type instanceof ParameterizedType generic) {
      return CONTAINERS.contains(generic.getRawType())
          ? Arrays.stream(generic.getActualTypeArguments())
              .anyMatch(it -> mayHoldArrays(it, enclosing))
          : mayHoldArrays(generic.getRawType(), enclosing);
    } else if (!(type instanceof Class<?> plain)) {
      return true;
    } else if (!plain.isRecord()) {
      return plain == byte[].class || (plain.isSealed() && plain.isInterface());
    } else if (!enclosing.add(plain)) {
      return false;
    } else {
      boolean holds = fieldsOf(plain, enclosing).length > 0;
      enclosing.remove(plain);
      return holds;
    }
  }
}
