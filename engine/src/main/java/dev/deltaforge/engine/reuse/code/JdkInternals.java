package dev.deltaforge.engine.reuse.code;

import java.lang.invoke.MethodHandles.Lookup;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;

/**
 * Reads what the JDK has no public method for, such as the set behind an unmodifiable view. It
 * never writes.
 *
 * <p>{@code --add-opens} would open the JDK to the jobs too, and would have to be given to every
 * JVM that embeds the engine. So this borrows the JDK's own lookup through {@code sun.misc.Unsafe}.
 * On a JVM that does not allow it, objects stay closed, which costs a rebuild and never a row.
 */
final class JdkInternals {
  private static final Optional<Lookup> TRUSTED = trustedLookup();

  private JdkInternals() {}

  static boolean areReadable() {
    return TRUSTED.isPresent();
  }

  static Object valueOf(Field field, Object object) {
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

  /** Returns false if that cannot be known. */
  static boolean isInitialized(Class<?> type) {
    try {
      Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
      Method isPending = unsafe.getMethod("shouldBeInitialized", Class.class);
      return areReadable() && !(Boolean) call(isPending, call(unsafe.getMethod("getUnsafe")), type);
    } catch (ReflectiveOperationException e) {
      return false;
    }
  }

  /** Returns whether this thread has a value, without making one as {@code get} would. */
  static boolean hasValue(ThreadLocal<?> local) {
    try {
      return (Boolean) call(ThreadLocal.class.getDeclaredMethod("isPresent"), local);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot look into a ThreadLocal.", e);
    }
  }

  static Object call(Method method, Object... arguments) throws ReflectiveOperationException {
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
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      Field lookup = Lookup.class.getDeclaredField("IMPL_LOOKUP");
      Object base = type.getMethod("staticFieldBase", Field.class).invoke(unsafe, lookup);
      Object offset = type.getMethod("staticFieldOffset", Field.class).invoke(unsafe, lookup);
      Method read = type.getMethod("getObject", Object.class, long.class);
      return Optional.ofNullable((Lookup) read.invoke(unsafe, base, offset));
    } catch (ReflectiveOperationException | RuntimeException refused) {
      return Optional.empty();
    }
  }
}
