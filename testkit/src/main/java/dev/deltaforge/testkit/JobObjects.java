package dev.deltaforge.testkit;

import dev.deltaforge.engine.job.ObjectWalker;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.BitSet;
import java.util.Date;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Tells a job that is as a server would make it from one that holds something of a test's. */
final class JobObjects {
  private static final int DEEPEST = 8;

  private JobObjects() {}

  static boolean isDeployable(Class<?> type) {
    return Modifier.isPublic(type.getModifiers())
        && Stream.of(type.getConstructors()).anyMatch(it -> it.getParameterCount() == 0);
  }

  /**
   * Returns whether a new object of the job's class can take its place. In doubt it cannot, since a
   * test would then call the real service instead of its fake.
   *
   * @param mayConstruct whether the constructor without arguments is safe to call
   */
  static boolean isAsDeployed(Object job, BooleanSupplier mayConstruct) {
    Class<?> type = job.getClass();
    if (type.getDeclaredConstructors().length == 1) {
      int own = Modifier.STATIC | Modifier.FINAL | Modifier.PRIVATE;
      return fieldsOf(type).allMatch(field -> (field.getModifiers() & own) != 0)
          && hasNoSetter(type);
    }
    try {
      return fieldsOf(type).anyMatch(field -> !Modifier.isStatic(field.getModifiers()))
          && fieldsOf(type)
              .allMatch(field -> Modifier.isFinal(field.getModifiers()) || field.isSynthetic())
          && mayConstruct.getAsBoolean()
          && areInterchangeable(job, type.getConstructor().newInstance(), 0);
    } catch (ReflectiveOperationException e) {
      return false;
    }
  }

  /** Returns whether two objects are the same one, or else are immutable and equal. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean areInterchangeable(Object a, Object b, int depth)
      throws IllegalAccessException {
    if (a == b || a == null || b == null || a.getClass() != b.getClass() || depth == DEEPEST) {
      return a == b;
    } else if (a.getClass().getModule().isNamed()) {
      return !(a instanceof Date || a instanceof BitSet)
          && ObjectWalker.textOf(a).isPresent()
          && a.equals(b);
    }
    for (Field field : fieldsOf(a.getClass()).toList()) {
      if (!Modifier.isStatic(field.getModifiers())
          && !(Modifier.isFinal(field.getModifiers())
              && field.trySetAccessible()
              && areInterchangeable(field.get(a), field.get(b), depth + 1))) {
        return false;
      }
    }
    return true;
  }

  private static Stream<Field> fieldsOf(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .flatMap(owner -> Stream.of(owner.getDeclaredFields()));
  }

  /** A private field is the job's own, unless a method besides {@code define} could have set it. */
  private static boolean hasNoSetter(Class<?> type) {
    return Stream.of(type.getDeclaredFields())
            .allMatch(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) != 0)
        || Stream.of(type.getDeclaredMethods())
            .filter(method -> (method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE)) == 0)
            .filter(method -> method.getParameterCount() > 0 && !method.getName().equals("define"))
            .noneMatch(
                method -> method.getReturnType() == void.class || method.getReturnType() == type);
  }
}
