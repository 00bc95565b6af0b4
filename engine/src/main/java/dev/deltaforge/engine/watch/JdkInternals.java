package dev.deltaforge.engine.watch;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;

/**
 * Reads what the JDK has no public method for, such as the set behind an unmodifiable view. It
 * never writes.
 *
 * <p>It borrows the JDK's own lookup: by plain reflection if the JVM has {@code
 * --add-opens=java.base/java.lang.invoke=ALL-UNNAMED}, and otherwise through {@code
 * sun.misc.Unsafe} where that prints no warning. Failing both, such objects are unknown
 * dependencies. That causes needless backfills, but never a wrong row.
 */
public final class JdkInternals {
  private static final int FIRST_JAVA_TO_WARN_OF_UNSAFE = 24;
  private static final Optional<Lookup> TRUSTED = trustedLookup();

  private JdkInternals() {}

  public static boolean areReadable() {
    return TRUSTED.isPresent();
  }

  public static Object valueOf(Field field, Object object) {
    try {
      return field.trySetAccessible()
          ? field.get(object)
          : TRUSTED.orElseThrow().unreflectGetter(field).invoke(object);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot read " + field + ".", e);
    }
  }

  /** For a field that is read too often for {@link #valueOf}. */
  static Optional<MethodHandle> getterOf(Class<?> type, String field) {
    try {
      return areReadable()
          ? Optional.of(TRUSTED.orElseThrow().unreflectGetter(type.getDeclaredField(field)))
          : Optional.empty();
    } catch (ReflectiveOperationException e) {
      return Optional.empty();
    }
  }

  /** Returns false if that cannot be known. */
  public static boolean isInitialized(Class<?> type) {
    try {
      Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
      Method isPending = unsafe.getMethod("shouldBeInitialized", Class.class);
      return areReadable() && !(Boolean) call(isPending, call(unsafe.getMethod("getUnsafe")), type);
    } catch (ReflectiveOperationException e) {
      return false;
    }
  }

  /** Returns whether this thread has a value, without making one as {@code get} would. */
  public static boolean hasValue(ThreadLocal<?> local) {
    try {
      Method getMap = ThreadLocal.class.getDeclaredMethod("getMap", Thread.class);
      Method getEntry = getMap.getReturnType().getDeclaredMethod("getEntry", ThreadLocal.class);
      Object map = call(getMap, local, Thread.currentThread());
      return map != null && call(getEntry, map, local) != null;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot look into a ThreadLocal.", e);
    }
  }

  public static Object call(Method method, Object... arguments)
      throws ReflectiveOperationException {
    try {
      return TRUSTED.orElseThrow().unreflect(method).invokeWithArguments(arguments);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new ReflectiveOperationException(e);
    }
  }

  private static Optional<Lookup> trustedLookup() {
    try {
      Field lookup = Lookup.class.getDeclaredField("IMPL_LOOKUP");
      if (lookup.trySetAccessible()) {
        return Optional.ofNullable((Lookup) lookup.get(null));
      } else if (Runtime.version().feature() >= FIRST_JAVA_TO_WARN_OF_UNSAFE) {
        return Optional.empty();
      }
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      Object base = type.getMethod("staticFieldBase", Field.class).invoke(unsafe, lookup);
      Object offset = type.getMethod("staticFieldOffset", Field.class).invoke(unsafe, lookup);
      Method read = type.getMethod("getObject", Object.class, long.class);
      return Optional.ofNullable((Lookup) read.invoke(unsafe, base, offset));
    } catch (ReflectiveOperationException | RuntimeException refused) {
      return Optional.empty();
    }
  }
}
