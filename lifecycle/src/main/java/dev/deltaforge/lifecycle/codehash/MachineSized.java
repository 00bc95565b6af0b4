package dev.deltaforge.lifecycle.codehash;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.objectweb.asm.Type;

/**
 * Tells the libraries' classes that size themselves by the processors or the heap, as the caches of
 * Jackson and Caffeine do. Their fields differ between machines, and no row depends on that.
 */
final class MachineSized implements Predicate<Class<?>> {
  private final Jars jars;
  private final ClassLoader job;
  private final Map<Class<?>, Boolean> known = new IdentityHashMap<>();

  MachineSized(String jobClass, ClassLoader job) {
    jars = new Jars(List.of(), jobClass);
    this.job = job;
  }

  @Override
  public boolean test(Class<?> type) {
    return known.computeIfAbsent(type, this::asksAboutTheMachine);
  }

  private boolean asksAboutTheMachine(Class<?> first) {
    for (Class<?> type = first;
        type != null && type.getClassLoader() == job;
        type = type.getSuperclass()) {
      if (type.isArray() || type.isHidden() || jars.isOwn(Type.getInternalName(type))) {
        return false;
      }
      try (InputStream in = job.getResourceAsStream(Type.getInternalName(type) + ".class")) {
        String text = in == null ? "" : new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
        if (text.contains("availableProcessors") || text.contains("maxMemory")) {
          return true;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return false;
  }
}
