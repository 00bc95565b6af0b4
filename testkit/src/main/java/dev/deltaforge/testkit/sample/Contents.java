package dev.deltaforge.testkit.sample;

import dev.deltaforge.api.reduce.Reducer;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Compares and shows values by what they hold, as the engine does. A record does not do that for a
 * {@code byte[]}, nor if it has an {@code equals} of its own.
 */
public final class Contents {
  private record Binary(String hex) {
    @Override
    public String toString() {
      return "0x" + hex;
    }
  }

  private record Fields(Class<?> type, List<?> values) {
    @Override
    public String toString() {
      if (type.getPackageName().equals(Reducer.class.getPackageName())
          && !Modifier.isPublic(type.getModifiers())) {
        // A job's author knows only the value to which the engine has added its counts of scales.
        return values.get(0).toString();
      }
      RecordComponent[] fields = type.getRecordComponents();
      StringJoiner text = new StringJoiner(", ", type.getSimpleName() + "[", "]");
      for (int i = 0; i < fields.length; i++) {
        text.add(fields[i].getName() + "=" + values.get(i));
      }
      return text.toString();
    }
  }

  private Contents() {}

  /** Returns whether two values are equal, if arrays count by their bytes. */
  public static boolean areEqual(Object one, Object other) {
    return of(one).equals(of(other));
  }

  /**
   * Returns a stand-in whose {@code equals}, {@code hashCode} and {@code toString} look into arrays
   * and at every field.
   */
  public static Object of(Object value) {
    if (value instanceof byte[] bytes) {
      return new Binary(HexFormat.of().formatHex(bytes));
    } else if (value instanceof Record record) {
      return new Fields(record.getClass(), (List<?>) of(Records.fieldsOf(record)));
    } else if (value instanceof Set<?> set) {
      return new LinkedHashSet<>(set.stream().map(Contents::of).toList());
    } else if (value instanceof List<?> list) {
      return list.stream().map(Contents::of).toList();
    } else if (value instanceof Map<?, ?> map) {
      Map<Object, Object> contents = new LinkedHashMap<>();
      map.forEach((key, each) -> contents.put(of(key), of(each)));
      return contents;
    }
    return value instanceof Optional<?> maybe ? maybe.map(Contents::of) : value;
  }
}
