package dev.deltaforge.engine.watch;

import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * What a job's classes call, once {@link JobRewriter} has rewritten them, so that each load of a
 * job finds its own plug-ins and JDBC drivers.
 */
public final class JvmHooks {
  private static final StackWalker STACK =
      StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

  /** Is set while a thread has a job's or a module's loader only for one look-up. */
  private static final ThreadLocal<Boolean> LENT = new ThreadLocal<>();

  private JvmHooks() {}

  /**
   * Comes before a call that looks for plug-ins through the context class loader. The threads of a
   * fork-join pool, which parallel streams use, do not inherit that from the task. And a task of a
   * divided job runs the code of several modules.
   */
  public static void beforeLookUp() {
    Thread thread = Thread.currentThread();
    ClassLoader now = thread.getContextClassLoader();
    boolean isOfPool = thread instanceof ForkJoinWorkerThread;
    if (now instanceof JobClasses own
        ? isOfPool || own.sharedByModules().isPresent()
        : isOfPool && now == ClassLoader.getSystemClassLoader()) {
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
    callersLoader().ifPresent(job -> ((JobClasses) job).pools().registerDrivers(job));
  }

  /** Comes before a call that loads a class by its name. */
  public static void beforeLoadByName() {
    callersLoader().ifPresent(job -> ((JobClasses) job).noteLoadByName());
  }

  /** The thread may work for the engine or another job next. */
  public static void afterLookUp() {
    if (LENT.get() != null) {
      LENT.remove();
      Thread thread = Thread.currentThread();
      if (thread instanceof ForkJoinWorkerThread) {
        thread.setContextClassLoader(ClassLoader.getSystemClassLoader());
      } else if (thread.getContextClassLoader() instanceof JobClasses job) {
        job.sharedByModules().ifPresent(thread::setContextClassLoader);
      }
    }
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
