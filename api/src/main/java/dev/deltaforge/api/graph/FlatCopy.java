package dev.deltaforge.api.graph;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.stream.Stream;

/**
 * Copies a record of primitives and the JDK's values into its twin class. One method handle calls
 * the constructor and checks that it has kept each field, without reflection or boxes.
 */
record FlatCopy(MethodHandle handle) {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final FlatCopy NONE = new FlatCopy(null);

  static FlatCopy of(Class<?> from, Class<?> to) {
    RecordComponent[] fields = from.getRecordComponents();
    Class<?>[] types = Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new);
    if (from == to || !Stream.of(types).allMatch(it -> it.isPrimitive() || RowClass.isValue(it))) {
      return NONE;
    }
    try {
      MethodHandle[] originals = new MethodHandle[fields.length];
      MethodHandle refuse = MethodHandles.empty(methodType(to, to, from));
      MethodHandle check = MethodHandles.dropArguments(MethodHandles.identity(to), 1, from);
      for (int i = 0; i < fields.length; i++) {
        originals[i] = getter(from, fields[i]);
        MethodHandle isKept =
            MethodHandles.filterArguments(same(types[i]), 0, getter(to, fields[i]), originals[i]);
        check = MethodHandles.guardWithTest(isKept, check, refuse);
      }
      Constructor<?> constructor = to.getDeclaredConstructor(types);
      constructor.setAccessible(true);
      MethodHandle make =
          MethodHandles.permuteArguments(
              MethodHandles.filterArguments(LOOKUP.unreflectConstructor(constructor), 0, originals),
              methodType(to, from),
              new int[fields.length]);
      return new FlatCopy(
          MethodHandles.foldArguments(check, make).asType(methodType(Object.class, Object.class)));
    } catch (ReflectiveOperationException | IllegalArgumentException outOfReach) {
      return NONE;
    }
  }

  /** Returns null unless the twin has the very same fields. {@link RowCopier} then decides. */
  Object tryToCopy(Object record) {
    try {
      return handle == null ? null : (Object) handle.invokeExact(record);
    } catch (Error e) {
      throw e;
    } catch (Throwable refused) {
      return null;
    }
  }

  private static MethodHandle getter(Class<?> type, RecordComponent component)
      throws ReflectiveOperationException {
    Field field = type.getDeclaredField(component.getName());
    field.setAccessible(true);
    return LOOKUP.unreflectGetter(field);
  }

  private static MethodHandle same(Class<?> type) throws ReflectiveOperationException {
    boolean isFloating = type == double.class || type == float.class;
    Class<?> wide = isFloating ? double.class : type.isPrimitive() ? long.class : Object.class;
    return MethodHandles.explicitCastArguments(
        LOOKUP.findStatic(FlatCopy.class, "areSame", methodType(boolean.class, wide, wide)),
        methodType(boolean.class, type, type));
  }

  static boolean areSame(long a, long b) {
    return a == b;
  }

  static boolean areSame(double a, double b) {
    return Double.compare(a, b) == 0;
  }

  static boolean areSame(Object a, Object b) {
    return a == b;
  }
}
