package dev.deltaforge.testkit.sample;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Takes records of any type apart, and puts them together. */
public final class Records {
  private Records() {}

  /** Returns a record's fields, in a list of the caller's own. */
  public static List<Object> fieldsOf(Record record) {
    List<Object> fields = new ArrayList<>();
    try {
      for (RecordComponent component : record.getClass().getRecordComponents()) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        fields.add(accessor.invoke(record));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot read " + record.getClass().getName() + ".", e);
    }
    return fields;
  }

  /** Returns the record of these fields, unless its constructor refuses them. */
  public static <T> Optional<T> of(Class<T> type, List<?> fields) {
    try {
      Constructor<T> constructor =
          type.getDeclaredConstructor(
              Stream.of(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return Optional.of(constructor.newInstance(fields.toArray()));
    } catch (InvocationTargetException refused) {
      return Optional.empty();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot construct " + type.getName() + ".", e);
    }
  }
}
