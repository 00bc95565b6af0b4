package dev.deltaforge.api.graph;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * The way from one module's classes to their twins, which another module has loaded from the same
 * bytes. Thread-safe.
 *
 * <p>The fields are transient, which keeps them out of the hash of the plan.
 */
public final class Twins implements UnaryOperator<Object> {
  private final transient ClassLoader to;
  private final transient Twins back;
  private final transient Map<Class<?>, Class<?>> classes = new ConcurrentHashMap<>();
  private final transient Map<Enum<?>, Object> constants = new ConcurrentHashMap<>();
  private final transient Map<Class<?>, FlatCopy> flatCopies = new ConcurrentHashMap<>();

  /** Leads from the classes of one loader to those of another. */
  public Twins(ClassLoader from, ClassLoader to) {
    this.to = to;
    back = new Twins(this, from);
  }

  private Twins(Twins back, ClassLoader to) {
    this.to = to;
    this.back = back;
  }

  /** Returns the opposite way. */
  public Twins back() {
    return back;
  }

  @Override
  public Object apply(Object row) {
    return copy(row);
  }

  /** Returns a row in the other module's classes, or throws {@link RowRefusedException}. */
  public <T> T copy(T row) {
    return copy(row, null);
  }

  /**
   * The same, and {@code others} copies the objects that the {@link RowCopier} does not know. It
   * meets the values of a map in the same order in every process.
   */
  public <T> T copy(T value, UnaryOperator<Object> others) {
    try {
      return RowCopier.forModule(this, others).copy(value);
    } catch (RowCopier.CannotCopy e) {
      throw new RowRefusedException(
          "A module cannot hand %s to another, because %s. Hand on a record whose constructor keeps its arguments."
              .formatted(e.getMessage(), e.reason()));
    }
  }

  /** Returns the other module's class of the same name. */
  @SuppressWarnings("unchecked") // To the compiler, a class and its twin are one type.
  public <T> Class<T> of(Class<T> type) {
    Class<?> twin = classes.get(type);
    if (twin == null) {
      twin = load(type);
      classes.put(type, twin);
    }
    return (Class<T>) twin;
  }

  Object of(Enum<?> constant) {
    Object twin = constants.get(constant);
    if (twin == null) {
      twin = of(constant.getDeclaringClass()).getEnumConstants()[constant.ordinal()];
      constants.put(constant, twin);
    }
    return twin;
  }

  /** As {@link FlatCopy#tryToCopy}. */
  Object tryToCopyFlat(Object record) {
    FlatCopy copy = flatCopies.get(record.getClass());
    if (copy == null) {
      copy = FlatCopy.of(record.getClass(), of(record.getClass()));
      flatCopies.put(record.getClass(), copy);
    }
    return copy.tryToCopy(record);
  }

  private Class<?> load(Class<?> type) {
    try {
      return type.isPrimitive() ? type : Class.forName(type.getName(), false, to);
    } catch (ClassNotFoundException e) {
      throw new IllegalArgumentException(
          "A module cannot hand %s to another, because no jar has that class."
              .formatted(type.getName()),
          e);
    }
  }
}
