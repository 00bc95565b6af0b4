package dev.deltaforge.engine.watch;

import java.io.IOException;
import java.lang.StackWalker.Option;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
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

  /** The port that this thread is about to bind, and what it binds if that exists already. */
  private static final ThreadLocal<Binding> BINDING = new ThreadLocal<>();

  /** By name, the MBeans that jobs have registered. */
  private static final Map<ObjectName, Bean> BEANS = new ConcurrentHashMap<>();

  private record Binding(int port, Object socket) {}

  private interface Locking {
    FileLock lock() throws IOException;
  }

  private record Bean(WeakReference<JobClasses> job) {}

  private HoldingHooks() {}

  /** Comes after the job has made one of the JDK's thread pools or timers, or a thread. */
  public static void madePool(Object pool) {
    if (STACK.getCallerClass().getClassLoader() instanceof JobClasses job) {
      job.settings().pools().add(pool);
    }
  }

  /**
   * Takes a socket and its address, or the address or port of a socket that is about to be made.
   */
  public static void beforeBind(Object first, Object second) {
    boolean exists = !(first instanceof Integer || first instanceof InetSocketAddress);
    Object place = exists ? second : first;
    int port =
        place instanceof InetSocketAddress address
            ? address.getPort()
            : place instanceof Integer number ? number : 0;
    BINDING.remove();
    if (port > 0 && STACK.getCallerClass().getClassLoader() instanceof JobClasses job) {
      ExclusiveResources.claimPort(job, port);
      BINDING.set(new Binding(port, exists ? first : null));
    }
  }

  public static void afterBind(Object made) {
    Binding binding = BINDING.get();
    BINDING.remove();
    if (binding != null && STACK.getCallerClass().getClassLoader() instanceof JobClasses job) {
      ExclusiveResources.acquired(
          job, binding.port, binding.socket == null ? made : binding.socket);
    }
  }

  public static FileLock lock(FileChannel file) throws IOException {
    return locked(STACK.getCallerClass(), file, file::lock);
  }

  public static FileLock lock(FileChannel file, long from, long bytes, boolean shared)
      throws IOException {
    return locked(STACK.getCallerClass(), file, () -> file.lock(from, bytes, shared));
  }

  public static FileLock tryLock(FileChannel file) throws IOException {
    return locked(STACK.getCallerClass(), file, file::tryLock);
  }

  public static FileLock tryLock(FileChannel file, long from, long bytes, boolean shared)
      throws IOException {
    return locked(STACK.getCallerClass(), file, () -> file.tryLock(from, bytes, shared));
  }

  private static FileLock locked(Class<?> caller, FileChannel file, Locking call)
      throws IOException {
    if (!(caller.getClassLoader() instanceof JobClasses job)) {
      return call.lock();
    }
    ExclusiveResources.claimLock(job, file);
    FileLock lock = null;
    try {
      lock = call.lock();
      return lock;
    } finally {
      ExclusiveResources.acquired(job, ExclusiveResources.LOCK, lock);
    }
  }

  /** The hook of a discarded load never runs: it might remove what a later load uses. */
  public static void addsShutdownHook(Thread hook) {
    if (STACK.getCallerClass().getClassLoader() instanceof JobClasses job) {
      job.settings()
          .pools()
          .onClose(hook, it -> Runtime.getRuntime().removeShutdownHook((Thread) it));
    }
  }

  /**
   * Only code of the driver's own class loader may remove it, so this takes the caller's lookup.
   */
  public static void registersDriver(Driver driver, Lookup caller) {
    if (caller.lookupClass().getClassLoader() instanceof JobClasses job) {
      MethodType type = MethodType.methodType(void.class, Driver.class);
      job.settings()
          .pools()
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
      job.settings().pools().onClose(bean, it -> unregister(name, (Bean) it));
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
