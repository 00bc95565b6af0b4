package dev.deltaforge.engine.watch;

import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * What a job's classes call in place of the JDK's methods of the same names, once {@link
 * JobRewriter} has rewritten them. See {@link JobSettings}.
 */
public final class JvmHooks {
  private static final StackWalker STACK =
      StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

  /** Is set while a thread of a pool has a job's loader only for one look-up. */
  private static final ThreadLocal<Boolean> LENT = new ThreadLocal<>();

  private JvmHooks() {}

  public static void setDefault(TimeZone zone) {
    TimeZone now = TimeZone.getDefault();
    if (zone != null
        && !(zone.hasSameRules(now)
            && zone.toZoneId().normalized().equals(now.toZoneId().normalized()))) {
      settings().noteChange("default time zone");
    }
  }

  public static void setDefault(Locale locale) {
    if (!locale.equals(Locale.getDefault())) {
      settings().noteChange("default locale");
    }
    setDefault(Locale.Category.FORMAT, locale);
    setDefault(Locale.Category.DISPLAY, locale);
  }

  public static void setDefault(Locale.Category category, Locale locale) {
    if (!locale.equals(Locale.getDefault(category))) {
      settings().noteChange("default locale");
    }
  }

  public static String setProperty(String key, String value) {
    return settings().set(key, Objects.requireNonNull(value));
  }

  public static String clearProperty(String key) {
    return settings().set(key, null);
  }

  public static void setProperties(Properties all) {
    settings().replace(all);
  }

  public static Properties getProperties() {
    return settings().properties();
  }

  public static String getProperty(String key) {
    return JobSettings.anyHasProperties() ? settings().property(key) : System.getProperty(key);
  }

  public static String getProperty(String key, String otherwise) {
    String value = getProperty(key);
    return value == null ? otherwise : value;
  }

  public static boolean getBoolean(String key) {
    return key != null && !key.isEmpty() && Boolean.parseBoolean(getProperty(key));
  }

  public static Integer getInteger(String key) {
    return getInteger(key, null);
  }

  public static Integer getInteger(String key, int otherwise) {
    return getInteger(key, Integer.valueOf(otherwise));
  }

  public static Integer getInteger(String key, Integer otherwise) {
    Long value = getLong(key, null);
    return value != null && value == value.intValue()
        ? Integer.valueOf(value.intValue())
        : otherwise;
  }

  public static Long getLong(String key) {
    return getLong(key, null);
  }

  public static Long getLong(String key, long otherwise) {
    return getLong(key, Long.valueOf(otherwise));
  }

  public static Long getLong(String key, Long otherwise) {
    String value = key == null || key.isEmpty() ? null : getProperty(key);
    try {
      return value == null ? otherwise : Long.decode(value);
    } catch (NumberFormatException notANumber) {
      return otherwise;
    }
  }

  /**
   * Comes before a call that looks for plug-ins through the context class loader. The threads of a
   * fork-join pool, which parallel streams use, do not inherit that from the task.
   */
  public static void beforeLookUp() {
    Thread thread = Thread.currentThread();
    ClassLoader now = thread.getContextClassLoader();
    if (thread instanceof ForkJoinWorkerThread
        && (now == ClassLoader.getSystemClassLoader() || now instanceof JobClasses)) {
      callersLoader()
          .filter(job -> job != now)
          .ifPresent(
              job -> {
                thread.setContextClassLoader(job);
                LENT.set(true);
              });
    }
  }

  /** Comes before a call that asks {@code DriverManager} for a driver or a connection. */
  public static void beforeDrivers() {
    callersLoader().ifPresent(job -> ((JobClasses) job).settings().registerDrivers(job));
  }

  /** Gives the method to call by reflection. */
  public static Method inPlaceOf(Method method) throws NoSuchMethodException {
    return method != null
            && method.getDeclaringClass() == System.class
            && JobRewriter.isReplaced(method)
        ? JvmHooks.class.getMethod(method.getName(), method.getParameterTypes())
        : method;
  }

  /** Gives the handle of a static method that the job has looked up. */
  public static MethodHandle inPlaceOf(MethodHandle handle) throws ReflectiveOperationException {
    Method method;
    try {
      method = MethodHandles.reflectAs(Method.class, handle);
    } catch (IllegalArgumentException | ClassCastException notOfAPlainMethod) {
      return handle;
    }
    Method hook = inPlaceOf(method);
    return hook.equals(method) ? handle : MethodHandles.lookup().unreflect(hook);
  }

  /** Gives the argument for a call of {@code System.load}. */
  public static String nativeLibrary(String file) {
    return settings().nativeLibraries().fileFor(file);
  }

  /** The thread may work for the engine or another job next. */
  public static void afterLookUp() {
    if (Thread.currentThread() instanceof ForkJoinWorkerThread thread && LENT.get() != null) {
      LENT.remove();
      thread.setContextClassLoader(ClassLoader.getSystemClassLoader());
    }
  }

  private static JobSettings settings() {
    return callersLoader().map(job -> ((JobClasses) job).settings()).orElseGet(JobSettings::new);
  }

  static Optional<ClassLoader> callersLoader() {
    return STACK.walk(
        frames ->
            frames
                .map(StackFrame::getDeclaringClass)
                .map(Class::getClassLoader)
                .filter(JobClasses.class::isInstance)
                .findFirst());
  }
}
