package dev.deltaforge.engine.operator;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * A hash of a row of any class, which is the same for rows with the same contents. It runs none of
 * the job's code, and so leaves out objects that are neither records nor plain values. Many rows
 * may share a large array or collection, so of that it takes only the size and the beginning.
 */
final class RowSketch {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int MOST_PARTS = 1 << 10;
  private static final int MOST_BYTES = 1 << 10;

  private static final Set<Class<?>> VALUES =
      Set.of(
          String.class,
          Boolean.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          BigDecimal.class,
          UUID.class,
          Instant.class,
          Duration.class,
          LocalDate.class,
          LocalDateTime.class);

  private static final ClassValue<Field[]> FIELDS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          return Arrays.stream(type.getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
              .toArray(Field[]::new);
        }
      };

  private RowSketch() {}

  static long of(Object row) {
    return of(row, MOST_PARTS);
  }

  /** The parts of a value divide its allowance evenly, so that their order does not matter. */
  private static long of(Object value, int allowance) {
    long hash = 0;
    if (value == null || allowance == 0) {
      return 0;
    } else if (VALUES.contains(value.getClass()) || value instanceof Enum) {
      hash = value.hashCode();
    } else if (value instanceof byte[] array) {
      hash = array.length + HASHER.hashBytesToLong(array, 0, Math.min(array.length, MOST_BYTES));
    } else if (value instanceof Optional<?> maybe) {
      hash = of(maybe.orElse(null), allowance - 1);
    } else if (value instanceof Record) {
      Field[] fields = FIELDS.get(value.getClass());
      for (Field field : fields) {
        hash = 31 * hash + of(SharedArrays.read(field, value), share(allowance, fields.length));
      }
    } else if (value instanceof List<?> list && SharedArrays.isPlain(list)) {
      hash = list.size();
      for (Object element : list.subList(0, Math.min(list.size(), allowance))) {
        hash = 31 * hash + of(element, share(allowance, list.size()));
      }
    } else if (value instanceof Set<?> set && SharedArrays.isPlain(set)) {
      hash = inAnyOrder(set, allowance);
    } else if (value instanceof Map<?, ?> map && SharedArrays.isPlain(map)) {
      hash = 31 * inAnyOrder(map.keySet(), allowance) + inAnyOrder(map.values(), allowance);
    }
    return HASHER.hashLongToLong(hash);
  }

  private static long inAnyOrder(Collection<?> parts, int allowance) {
    long hash = parts.size();
    if (parts.size() <= allowance) {
      for (Object part : parts) {
        hash += of(part, share(allowance, parts.size()));
      }
    }
    return hash;
  }

  /** At least one, so that a part that is a plain value counts, unless that would never end. */
  private static int share(int allowance, int parts) {
    return allowance == 1 ? 0 : Math.max(1, allowance / Math.max(2, parts));
  }
}
