package dev.deltaforge.engine.watch;

import java.lang.StackWalker.Option;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.sql.Driver;
import java.sql.DriverManager;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.management.JMException;
import javax.management.ObjectInstance;
import javax.management.ObjectName;

/** Takes note of what a job holds in the JVM, at the calls that {@link HoldingNotes} has marked. */
public final class HoldingHooks {
  private static final StackWalker STACK = StackWalker.getInstance(Option.RETAIN_CLASS_REFERENCE);

  /** By name, the MBeans that jobs have registered. */
  private static final Map<ObjectName, Bean> BEANS = new ConcurrentHashMap<>();

  private record Bean(WeakReference<JobClasses> job) {}

  private HoldingHooks() {}

  /** Comes after the job has made one of the JDK's thread pools or timers, or a thread. */
  public static void madePool(Object pool) {
    if (STACK.getCallerClass().getClassLoader() instanceof JobClasses job) {
      job.pools().add(pool);
    }
  }

  public static void madeDirectBuffer(Object buffer) {
    if (STACK.getCallerClass().getClassLoader() instanceof JobClasses job) {
      job.pools().directMemory().add((ByteBuffer) buffer);
    }
  }

  /** The hook of a discarded load never runs: it might remove what a later load uses. */
  public static void addsShutdownHook(Thread hook) {
    if (STACK.getCallerClass().getClassLoader() instanceof JobClasses job) {
      job.pools().onClose(hook, it -> Runtime.getRuntime().removeShutdownHook((Thread) it));
    }
  }

  /**
   * Only code of the driver's own class loader may remove it, so this takes the caller's lookup.
   */
  public static void registersDriver(Driver driver, Lookup caller) {
    if (caller.lookupClass().getClassLoader() instanceof JobClasses job) {
      MethodType type = MethodType.methodType(void.class, Driver.class);
      job.pools()
          .onClose(
              driver,
              it ->
                  caller
                      .findStatic(DriverManager.class, "deregisterDriver", type)
                      .invoke((Driver) it));
    }
  }

  /** A name goes to the load that has last asked for it. No row depends on an MBean. */
  public static void beforeBean(Object name) {
    Bean known = name instanceof ObjectName ? BEANS.get(name) : null;
    if (known != null && known.job.get() != STACK.getCallerClass().getClassLoader()) {
      unregister((ObjectName) name, known);
    }
  }

  public static void afterBean(Object registered) {
    if (registered instanceof ObjectInstance instance
        && STACK.getCallerClass().getClassLoader() instanceof JobClasses job) {
      ObjectName name = instance.getObjectName();
      Bean bean = new Bean(new WeakReference<>(job));
      BEANS.put(name, bean);
      job.pools().onClose(bean, it -> unregister(name, (Bean) it));
    }
  }

  private static void unregister(ObjectName name, Bean bean) {
    try {
      if (BEANS.remove(name, bean)) {
        ManagementFactory.getPlatformMBeanServer().unregisterMBean(name);
      }
    } catch (JMException ignored) {
      // The job has removed it, or has a server of its own.
    }
  }
}
