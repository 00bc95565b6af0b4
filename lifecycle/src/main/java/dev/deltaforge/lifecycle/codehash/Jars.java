package dev.deltaforge.lifecycle.codehash;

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
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The classes of a job and its libraries, each parsed when it is first asked for. */
final class Jars {
  private static final String API = Job.class.getPackageName().replace('.', '/') + "/";
  private static final String CLASS = ".class";

  /** The start of a package's name that says whose it is. Some domains have many owners. */
  private static final Pattern OWNER =
      Pattern.compile(
          "(org/apache|org/eclipse|com/google|(com|io)/git(hub|lab)|\\w\\w/(ac|com?|edu|gov|org))/[^/]+/"
              + "|([^/]+/){0,2}");

  /** Where a build puts the libraries that it moves into the job's own packages. */
  private static final Pattern RELOCATED =
      Pattern.compile("/(shaded?|shadow|relocated|repackaged|thirdparty|vendor|com|org)/");

  private final List<JarFile> files;
  private final Map<String, Optional<ClassFile>> classes = new HashMap<>();
  private final Map<String, Hierarchy> hierarchies = new HashMap<>();
  private final Map<String, Set<String>> callbacks = new HashMap<>();
  private final Map<String, Long> hashes = new HashMap<>();
  private final Predicate<String> isOwn;
  private Set<String> ownSettings;
  private final Map<String, Optional<String>> searches = new HashMap<>();

  /**
   * A class and all of its supertypes.
   *
   * @param own those in the jars, with subtypes before their supertypes
   * @param callbacks the selectors by which the JDK or the engine can call an instance
   * @param closed the names of the others, whose code is not followed
   */
  record Hierarchy(Set<ClassFile> own, Set<String> callbacks, Set<String> closed) {
    /** A subclass of a logger has its levels too. */
    Optional<String> loggerThatMayDeclare(String selector) {
      return callbacks.contains(selector)
          ? closed.stream().filter(Libraries::isLogging).sorted().findFirst()
          : Optional.empty();
    }
  }

  Jars(List<JarFile> files, String jobClass) {
    this.files = files;
    String job = jobClass.replace('.', '/');
    String owner = OWNER.matcher(job).results().findFirst().orElseThrow().group();
    isOwn =
        name ->
            (owner.isEmpty() ? !name.contains("/") : name.startsWith(owner))
                && !Libraries.isClosed(name)
                && (RELOCATED.matcher(job).find() || !RELOCATED.matcher(name).find());
  }

  /** For a job {@code com.example.jobs.Count}, its own classes are those in {@code com.example}. */
  boolean isOwn(String name) {
    return isOwn.test(name);
  }

  /** Returns the job's own classes, except those that are damaged. */
  List<ClassFile> ownClasses() {
    return files.stream()
        .flatMap(JarFile::versionedStream)
        .map(JarEntry::getName)
        .filter(name -> name.endsWith(CLASS))
        .map(name -> name.substring(0, name.length() - CLASS.length()))
        .filter(this::isOwn)
        .flatMap(name -> readable(name).stream())
        .toList();
  }

  /** The JVM could not load a damaged class either, and says so better. */
  private Optional<ClassFile> readable(String name) {
    try {
      return find(name);
    } catch (IllegalArgumentException | IndexOutOfBoundsException damaged) {
      return Optional.empty();
    }
  }

  static boolean isApi(String name) {
    return name.startsWith(API);
  }

  /** Returns nothing for a class of the JDK, the API or a closed library, or a missing one. */
  Optional<ClassFile> find(String name) {
    return classes.computeIfAbsent(
        name, first -> Libraries.isClosed(name) ? Optional.empty() : parse(name));
  }

  /** Returns whether the job's class loader cannot find a class, such as {@code com.example.A}. */
  boolean lacks(String className) {
    String name = className.replace('.', '/');
    return !className.startsWith("[")
        && !isApi(name)
        && files.stream().allMatch(jar -> jar.getJarEntry(name + CLASS) == null)
        && ClassLoader.getPlatformClassLoader().getResource(name + CLASS) == null;
  }

  /** Names a field by the class that declares it, which bytecode need not do. */
  Member declared(Member field) {
    return hierarchyOf(field.owner()).own().stream()
        .filter(file -> file.field(field.name()).isPresent())
        .findFirst()
        .map(file -> new Member(file.name(), field.name(), field.descriptor()))
        .orElse(field);
  }

  Hierarchy hierarchyOf(String name) {
    Hierarchy found = hierarchies.get(name);
    if (found == null) {
      found = new Hierarchy(new LinkedHashSet<>(), new HashSet<>(), new HashSet<>());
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
    return hashes.computeIfAbsent("all", first -> hash(entry -> true, loadedByDefine));
  }

  /** Hashes every byte of every entry. */
  long hashOfEntries() {
    return hashes.computeIfAbsent("entries", first -> hash(entry -> true, Set.of()));
  }

  /** Hashes the logging libraries, and the resources that may set them up. */
  long hashOfLogging() {
    return hashes.computeIfAbsent("logging", first -> hash(Libraries::mayAffectLogging, Set.of()));
  }

  /**
   * Describes a call by which code that {@link #hashOfAll} covers reads something that it does not.
   */
  Optional<String> anyOutsideRead() {
    return search("outside", name -> true, Jars::outsideReadsOf);
  }

  /** Returns the settings that any of the job's own code reads by a literal name. */
  Set<String> ownSettings() {
    if (ownSettings == null) {
      ownSettings = new TreeSet<>();
      for (ClassFile file : anyOwnOutsideRead().isPresent() ? ownClasses() : List.<ClassFile>of()) {
        if (file.callsInto("java/lang/").stream().anyMatch(JdkCalls::mayLeadOutside)) {
          file.selectors().forEach(selector -> addSettingsOf(file.body(selector).code()));
        }
      }
    }
    return ownSettings;
  }

  private void addSettingsOf(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call
          && JdkCalls.effectOf(Member.of(call)) == JdkCalls.Effect.READS_SETTING) {
        JdkCalls.keyOf(call)
            .filter(name -> !JdkCalls.namesThisProcess(name))
            .ifPresent(ownSettings::add);
      }
    }
  }

  /** As {@link #anyOutsideRead}, among the job's own classes. */
  Optional<String> anyOwnOutsideRead() {
    return search("own outside", this::isOwn, Jars::outsideReadsOf);
  }

  /**
   * Describes a way in which writing to a log may run other code than a logging library's: a class
   * that extends one of theirs, such as an appender, or a call by which the job sets up its log.
   */
  Optional<String> anyLogExtension() {
    return search(
        "log",
        name -> !Libraries.isLogging(name),
        file ->
            Stream.concat(
                    file.supertypes().stream().filter(Libraries::isLogging).map("extends "::concat),
                    isOwn(file.name())
                        ? file.callsInto("").stream()
                            .filter(Libraries::setsUpLogging)
                            .map("calls "::concat)
                        : Stream.empty())
                .map(how -> (file.name() + " " + how).replace('/', '.')));
  }

  private static Stream<String> outsideReadsOf(ClassFile file) {
    return file.callsWithoutDeclarations().stream()
        .filter(JdkCalls::readsOutsideOrSetting)
        .map(call -> "%s in %s".formatted(call.shortName(), file.name().replace('/', '.')));
  }

  /** Returns the first finding among the wanted classes, and remembers it under the key. */
  private Optional<String> search(
      String key, Predicate<String> wanted, Function<ClassFile, Stream<String>> findings) {
    return searches.computeIfAbsent(
        key,
        first ->
            files.stream()
                .flatMap(
                    jar ->
                        jar.versionedStream()
                            .filter(it -> it.getName().endsWith(CLASS) && wanted.test(it.getName()))
                            .map(it -> new ClassFile(read(jar, it))))
                .flatMap(findings)
                .findFirst());
  }

  /** Hashes every resource, and every class that is not the job's own. */
  long hashOfLibrariesAndResources() {
    return hashes.computeIfAbsent(
        "libraries",
        first ->
            hash(
                entry -> !entry.endsWith("/") && !(entry.endsWith(CLASS) && isOwn(entry)),
                Set.of()));
  }

  /** Hashes the resources that a name can mean, from whichever package it is resolved. */
  long hashOfResource(String name) {
    String last = "/" + name.substring(name.lastIndexOf('/') + 1);
    return hashes.computeIfAbsent(
        last, first -> hash(entry -> ("/" + entry).endsWith(last), Set.of()));
  }

  private long hash(Predicate<String> wanted, Set<String> withoutDeclarations) {
    HashStream64 out = Hashing.xxh3_64().hashStream();
    for (JarFile jar : files) {
      List<JarEntry> entries =
          jar.versionedStream()
              .filter(entry -> wanted.test(entry.getName()))
              .sorted(Comparator.comparing(JarEntry::getName))
              .toList();
      for (JarEntry entry : entries) {
        String name = entry.getName();
        out.putString(name);
        if (name.endsWith(CLASS)
            && withoutDeclarations.contains(name.substring(0, name.length() - CLASS.length()))) {
          out.putLong(new ClassFile(read(jar, entry)).hashWithoutDeclarations());
        } else {
          out.putByteArray(read(jar, entry));
        }
      }
    }
    return out.getAsLong();
  }

  private void collect(String name, Hierarchy into) {
    Optional<ClassFile> file = find(name);
    if (file.isPresent()) {
      if (into.own.add(file.get())) {
        file.get().supertypes().forEach(supertype -> collect(supertype, into));
      }
    } else if (into.closed.add(name)) {
      Optional<ClassFile> library = Libraries.isClosed(name) ? parse(name) : Optional.empty();
      into.callbacks.addAll(
          library
              .map(ClassFile::selectors)
              .orElseGet(() -> callbacks.computeIfAbsent(name, Jars::selectorsOf)));
      library.ifPresent(it -> it.supertypes().forEach(supertype -> collect(supertype, into)));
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
