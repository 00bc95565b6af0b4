package dev.deltaforge.engine.reuse.code;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.Job;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.objectweb.asm.Type;

/** The classes of a job and its libraries, each parsed when it is first asked for. */
final class Jars {
  private static final String API = Job.class.getPackageName().replace('.', '/') + "/";
  private static final String CLASS = ".class";

  private final List<JarFile> files;
  private final Map<String, Optional<ClassFile>> classes = new HashMap<>();
  private final Map<String, Hierarchy> hierarchies = new HashMap<>();
  private final Map<String, Set<String>> callbacks = new HashMap<>();
  private Long hashOfAll;

  /**
   * A class and all of its supertypes.
   *
   * @param own those in the jars, with subtypes before their supertypes
   * @param callbacks the selectors by which the JDK or the engine can call an instance
   */
  record Hierarchy(Set<ClassFile> own, Set<String> callbacks) {}

  Jars(List<JarFile> files) {
    this.files = files;
  }

  static boolean isApi(String name) {
    return name.startsWith(API);
  }

  /** Returns nothing for a class of the JDK or the API, or one that is missing. */
  Optional<ClassFile> find(String name) {
    return classes.computeIfAbsent(name, this::parse);
  }

  /** Returns whether the job's class loader cannot find a class, such as {@code com.example.A}. */
  boolean lacks(String className) {
    String name = className.replace('.', '/');
    return !className.startsWith("[")
        && !isApi(name)
        && find(name).isEmpty()
        && ClassLoader.getPlatformClassLoader().getResource(name + CLASS) == null;
  }

  Hierarchy hierarchyOf(String name) {
    Hierarchy found = hierarchies.get(name);
    if (found == null) {
      found = new Hierarchy(new LinkedHashSet<>(), new HashSet<>());
      collect(name, found);
      hierarchies.put(name, found);
    }
    return found;
  }

  /**
   * Hashes every class and resource, but for the methods that declare the pipeline. Only the
   * classes that {@code define} has loaded are searched for those.
   */
  long hashOfAll(Set<String> loadedByDefine) {
    if (hashOfAll == null) {
      HashStream64 out = Hashing.xxh3_64().hashStream();
      for (JarFile jar : files) {
        List<JarEntry> entries =
            jar.versionedStream().sorted(Comparator.comparing(JarEntry::getName)).toList();
        for (JarEntry entry : entries) {
          String name = entry.getName();
          out.putString(name);
          if (name.endsWith(CLASS)
              && loadedByDefine.contains(name.substring(0, name.length() - CLASS.length()))) {
            out.putLong(new ClassFile(read(jar, entry)).hashWithoutDeclarations());
          } else {
            out.putByteArray(read(jar, entry));
          }
        }
        out.putInt(entries.size());
      }
      hashOfAll = out.getAsLong();
    }
    return hashOfAll;
  }

  private void collect(String name, Hierarchy into) {
    Optional<ClassFile> file = find(name);
    if (file.isEmpty()) {
      into.callbacks.addAll(callbacks.computeIfAbsent(name, Jars::selectorsOf));
    } else if (into.own.add(file.get())) {
      file.get().supertypes().forEach(supertype -> collect(supertype, into));
    }
  }

  private static Set<String> selectorsOf(String name) {
    Set<String> selectors = new HashSet<>();
    try {
      addSelectors(
          Class.forName(name.replace('/', '.'), false, Job.class.getClassLoader()), selectors);
    } catch (ClassNotFoundException missingOptionalLibrary) {
      // No subtype of it can be loaded either.
    }
    return selectors;
  }

  /** The engine calls {@link Job#define} before any step runs, and never from one. */
  private static void addSelectors(Class<?> type, Set<String> selectors) {
    if (type != null && type != Job.class) {
      for (var method : type.getDeclaredMethods()) {
        selectors.add(method.getName() + Type.getMethodDescriptor(method));
      }
      addSelectors(type.getSuperclass(), selectors);
      Arrays.stream(type.getInterfaces()).forEach(other -> addSelectors(other, selectors));
    }
  }

  private Optional<ClassFile> parse(String name) {
    if (isApi(name) || name.startsWith("java/")) {
      return Optional.empty();
    }
    for (JarFile jar : files) {
      JarEntry entry = jar.getJarEntry(name + CLASS);
      if (entry != null) {
        return Optional.of(new ClassFile(read(jar, entry)));
      }
    }
    return Optional.empty();
  }

  private static byte[] read(JarFile jar, JarEntry entry) {
    try (InputStream in = jar.getInputStream(entry)) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
