package dev.deltaforge.guard;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;

/**
 * Gives each of a job's loaders its own security providers and {@code ImageIO} plug-ins. The JDK
 * keeps one list of each, through which a job would run the code of an earlier deployment.
 */
final class PlugInRules {
  /** Named in a string, since a JVM need not have {@code java.desktop}. */
  static final String IMAGE_REGISTRY = "javax.imageio.spi.IIORegistry";

  /** Every digest asks for the providers, so no stack is walked until some job has changed them. */
  private static volatile boolean anyHasProviders;

  /** An immutable {@code ProviderList}, or null while the job has the JVM's. */
  private volatile Object providers;

  // Both are guarded by this.
  private Object imageRegistry;
  private boolean isFillingRegistry;

  static Object providers() {
    GuardedLoader job = anyHasProviders ? Callers.job() : null;
    Object own = job == null ? null : job.guard().plugIns.providers;
    return own == null ? Hook.PROCEED : own;
  }

  Object setProviders(Object list) {
    providers = list;
    anyHasProviders = true;
    return null;
  }

  /** Swaps the JVM's registry, which {@code ImageIO} holds in a constant, for the job's. */
  static Object inPlaceOf(Object registry) {
    return registry.getClass().getName().equals(IMAGE_REGISTRY) ? imageRegistry() : Hook.PROCEED;
  }

  static Object imageRegistry() {
    GuardedLoader job = Callers.job();
    return job == null ? Hook.PROCEED : job.guard().plugIns.imageRegistry((ClassLoader) job);
  }

  private synchronized Object imageRegistry(ClassLoader job) {
    if (isFillingRegistry) {
      // A plug-in is calling back the registry that is being made.
      return Hook.PROCEED;
    } else if (imageRegistry == null) {
      ClassLoader context = Thread.currentThread().getContextClassLoader();
      Thread.currentThread().setContextClassLoader(job);
      isFillingRegistry = true;
      try {
        imageRegistry = newImageRegistry();
      } finally {
        isFillingRegistry = false;
        Thread.currentThread().setContextClassLoader(context);
      }
    }
    return imageRegistry;
  }

  /** Keeps a job's plug-ins out of the JVM's registry, which the first caller's thread fills. */
  static Object scanForImagePlugIns() {
    GuardedLoader context = Callers.ownerOf(Thread.currentThread().getContextClassLoader());
    return context == null || Callers.job() != null || Thread.holdsLock(context.guard().plugIns)
        ? Hook.PROCEED
        : null;
  }

  private static Object newImageRegistry() {
    try {
      Constructor<?> constructor = Class.forName(IMAGE_REGISTRY).getDeclaredConstructor();
      constructor.setAccessible(true);
      return constructor.newInstance();
    } catch (InvocationTargetException e) {
      throw new LinkageError("Cannot load the job's ImageIO plug-ins: " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot give the job an ImageIO registry in this JVM.", e);
    }
  }
}
