package dev.deltaforge.guard;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A job has system properties of its own: those that describe Java, the declared ones, and those
 * that it sets. It is refused if it names another that someone has given to the process, or changes
 * one that the JDK reads for all jobs.
 */
final class PropertyRules {
  private static final String TEMPORARY_FOLDER = "java.io.tmpdir";

  /** Loggers and native libraries do not start without these. */
  private static final List<String> VISIBLE =
      List.of(
          """
          file.separator path.separator line.separator file.encoding java.home java.version \
          java.vendor java.class.version java.specification.version java.specification.name \
          java.specification.vendor java.runtime.name java.runtime.version java.vm.name \
          java.vm.vendor java.vm.version java.vm.specification.version os.name os.arch os.version \
          sun.arch.data.model sun.cpu.endian"""
              .split(" "));

  /** Code expects these to be set, so they have one value on every machine. */
  private static final Map<String, String> FIXED =
      Map.of(
          "user.home", FileRules.HOME,
          "user.dir", ".",
          "user.name", "deltaforge",
          "java.library.path", "");

  private static final Pattern OF_THE_JDK =
      Pattern.compile(
          "(java|javax|jdk|sun|com\\.sun|user|file|line|path|native|stdin|stdout|stderr|os|http|https"
              + "|ftp|networkaddress|org\\.xml|org\\.w3c|jsse|awt)\\..*|jdbc\\.drivers|socks[A-Z]\\w*"
              + "|entityExpansionLimit|elementAttributeLimit|maxOccurLimit");

  /** These configure the libraries of the engine and of Spark, and not a job's copies of them. */
  private static final Pattern OF_THE_ENGINE =
      Pattern.compile(
          "(deltaforge|spark|hadoop|yarn|zookeeper|jetty|picocli|io\\.netty|log4j2?|logback|slf4j"
              + "|org\\.slf4j|org\\.apache\\.commons\\.logging|jna)\\..*");

  /** Libraries set these as they start, and no result depends on them. */
  private static final Set<String> HARMLESS = Set.of("java.awt.headless", "sun.nio.ch.bugLevel");

  final Set<String> changed = ConcurrentHashMap.newKeySet();

  private final Guard guard;
  private final View own = new View();

  PropertyRules(Guard guard) {
    this.guard = guard;
    for (String name : VISIBLE) {
      own.start(name, System.getProperty(name));
    }
    FIXED.forEach(own::start);
    own.start(
        "java.class.path",
        guard.jars.paths().stream()
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator)));
    Policy policy = guard.policy();
    Locale locale = Objects.requireNonNullElse(policy.locale(), Locale.getDefault());
    own.start("user.language", locale.getLanguage());
    own.start("user.country", locale.getCountry());
    own.start("user.timezone", policy.zone() == null ? null : policy.zone().getId());
    policy.properties().forEach(own::start);
  }

  /** The JDK reads these for each new XML parser, and keeps none, so each job can have its own. */
  static boolean isForXml(String name) {
    return name.startsWith("jdk.xml.") || name.startsWith("javax.xml.");
  }

  /** Answers the JDK, which asks for an XML parser's setting while it works for the job. */
  Object forXml(String name) {
    return Objects.requireNonNullElse(get(name, null), Hook.PROCEED);
  }

  String get(String name, String otherwise) {
    return own.getProperty(name, otherwise);
  }

  /** Sets a property, or with null clears it, and returns its value before. */
  Object set(String name, String value) {
    guard.noteUse(Declared.PROPERTY, name);
    return value == null ? own.remove(name) : own.put(name, value);
  }

  Properties all() {
    guard.noteUse(Declared.PROPERTY, Declared.ALL);
    own.start(TEMPORARY_FOLDER, own.getProperty(TEMPORARY_FOLDER));
    return own;
  }

  /** Answers {@link System#setProperties}. Properties that the job leaves out stay. */
  Object setAll(Properties all) {
    if (all != null) {
      own.putAll(all);
    }
    return null;
  }

  private void checkUnset(String name) {
    if (System.getProperty(name) != null
        && !OF_THE_JDK.matcher(name).matches()
        && !OF_THE_ENGINE.matcher(name).matches()
        && !guard.policy().absent().contains(name)) {
      throw guard.refuse(
          "read the undeclared system property " + name,
          "Deploy with --property %1$s=VALUE, or hide it with --absent %1$s.".formatted(name));
    }
  }

  /** To ignore such a change would give other rows than the job's author meant. */
  private void checkChange(String name, Object before, Object value) {
    changed.add(name);
    if (OF_THE_JDK.matcher(name).matches()
        && !HARMLESS.contains(name)
        && !isForXml(name)
        && !(value != null && value.equals(before))
        && !Objects.equals(value, System.getProperty(name))) {
      throw guard.refuse(
          "change the JVM's system property " + name,
          "Jobs share a JVM. Pass the value to the code that needs it, or set it for every process"
              + " with DELTAFORGE_JAVA_OPTS and spark.executor.extraJavaOptions.");
    }
  }

  /** What {@link System#getProperties} gives the job. */
  @SuppressWarnings({"serial", "UnsynchronizedOverridesSynchronized"})
  private final class View extends Properties {
    void start(String name, String value) {
      if (value != null) {
        super.put(name, value);
      }
    }

    @Override
    public Object get(Object key) {
      Object value = super.get(key);
      if (key instanceof String name && !name.isEmpty()) {
        guard.noteUse(Declared.PROPERTY, name);
        if (value == null && name.equals(TEMPORARY_FOLDER)) {
          return guard.scratch().toString();
        } else if (value == null) {
          checkUnset(name);
        }
      }
      return value;
    }

    @Override
    public String getProperty(String name) {
      return get(name) instanceof String value ? value : null;
    }

    @Override
    public Object getOrDefault(Object key, Object otherwise) {
      Object value = get(key);
      return value == null ? otherwise : value;
    }

    @Override
    public boolean containsKey(Object key) {
      return get(key) != null;
    }

    @Override
    public Object put(Object key, Object value) {
      checkChange(key.toString(), super.get(key), value);
      return super.put(key, value);
    }

    @Override
    public void putAll(Map<?, ?> all) {
      all.forEach(this::put);
    }

    @Override
    public Object remove(Object key) {
      checkChange(key.toString(), super.get(key), null);
      return super.remove(key);
    }
  }
}
