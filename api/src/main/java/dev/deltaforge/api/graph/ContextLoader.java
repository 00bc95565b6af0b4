package dev.deltaforge.api.graph;

/**
 * Sets the current thread's context class loader for the length of a {@code try} block. That loader
 * is where {@link java.util.ServiceLoader} and many libraries look for plug-ins and resources, so
 * it must be the job's own wherever the job's code runs.
 */
public final class ContextLoader implements AutoCloseable {
  private final Thread thread = Thread.currentThread();
  private final ClassLoader before = thread.getContextClassLoader();

  private ContextLoader() {}

  /** Makes {@code loader} the context class loader until the result is closed. */
  public static ContextLoader set(ClassLoader loader) {
    ContextLoader scope = new ContextLoader();
    scope.thread.setContextClassLoader(loader);
    return scope;
  }

  @Override
  public void close() {
    thread.setContextClassLoader(before);
  }
}
