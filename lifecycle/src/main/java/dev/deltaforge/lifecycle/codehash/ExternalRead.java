package dev.deltaforge.lifecycle.codehash;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.engine.job.ValueHasher;
import dev.deltaforge.engine.watch.FileHashes;
import dev.deltaforge.engine.watch.JdkInternals;
import dev.deltaforge.engine.watch.JobSettings;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TimeZone;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Something that a step reads, and that the job's identity does not cover. Part of the store's
 * format.
 *
 * @param owner the binary name of a static field's class; otherwise empty
 * @param name that of the field, the setting, the file or the step; otherwise empty
 */
public record ExternalRead(Kind kind, String owner, String name) {
  public static final ExternalRead CLOSED = new ExternalRead(Kind.CLOSED, "", "");

  /** What is read. */
  public enum Kind {
    FIELD,
    /** A system property or an environment variable. */
    SETTING,
    TIME_ZONE,
    LOCALE,
    CHARSET,
    /** A file that a step's own code names, and may read. */
    FILE,
    /** All that {@code define} gave a step's functions. */
    HELD,
    /** Has no value. It says that the job holds one that cannot be compared whole. */
    CLOSED
  }

  /**
   * Four hashes of a value, each equal in all processes if the value is. The first covers most, but
   * a random seed or a start time in the value makes it useless, and the others may then serve.
   * Zero stands for a hash that is useless or unknown.
   *
   * @param deep covers every field, but not the order of a hash table
   * @param own covers the JDK's values and the job's own objects, but not a library's
   * @param plain covers all strings, numbers and arrays of those, but no time and no {@code long}
   * @param strings covers only the strings, in no order
   */
  public record Hashes(long deep, long own, long plain, long strings) {
    public static final Hashes UNKNOWN = new Hashes(0, 0, 0, 0);

    /** Returns whether the other has each hash that this one knows. */
    public boolean holdsFor(Hashes other) {
      return commonWith(other).equals(this);
    }

    public Hashes commonWith(Hashes other) {
      return new Hashes(
          deep == other.deep ? deep : 0,
          own == other.own ? own : 0,
          plain == other.plain ? plain : 0,
          strings == other.strings ? strings : 0);
    }
  }

  /** Returns whether its value lies in a loaded job's objects, and not outside them. */
  public boolean isInJob() {
    return kind == Kind.FIELD || kind == Kind.HELD;
  }

  /** Returns whether it is a static field that holds a single number. */
  public boolean isNumberIn(ClassLoader job) {
    try {
      return kind == Kind.FIELD
          && job.loadClass(owner).getDeclaredField(name).getType().isPrimitive();
    } catch (ReflectiveOperationException | LinkageError e) {
      return false;
    }
  }

  /** Hashes its present value. {@code parts} gives the functions and codecs of a step. */
  public Hashes hash(String jobClass, ClassLoader job, Function<String, List<Object>> parts)
      throws ReflectiveOperationException {
    return switch (kind) {
      case FIELD ->
          new MachineSized(jobClass, job).test(job.loadClass(owner))
              ? Hashes.UNKNOWN
              : hash(Collections.singletonList(valueIn(job)), jobClass, job);
      case HELD -> hash(parts.apply(name), jobClass, job);
      case CLOSED -> Hashes.UNKNOWN;
      case FILE -> new Hashes(FileHashes.of(name), 0, 0, 0);
      case SETTING -> hash(setting(name, job));
      case TIME_ZONE -> hash(TimeZone.getDefault().getID());
      case LOCALE -> hash(Locale.getDefault() + " " + Locale.getDefault(Locale.Category.FORMAT));
      case CHARSET -> hash(Charset.defaultCharset().name());
    };
  }

  /** Describes what a name means now, as a system property and as an environment variable. */
  static String setting(String name, ClassLoader job) {
    return name.isEmpty()
        ? ""
        : Optional.ofNullable(JobSettings.asDefined(job, name))
            + " "
            + Optional.ofNullable(System.getenv(name));
  }

  /** To read the field may initialize its class, which must then find its own job's plug-ins. */
  private Object valueIn(ClassLoader job) throws ReflectiveOperationException {
    try (var unused = ContextLoader.set(job)) {
      return JdkInternals.valueOf(job.loadClass(owner).getDeclaredField(name), null);
    }
  }

  private static Hashes hash(List<Object> values, String jobClass, ClassLoader job) {
    try (var unused = ContextLoader.set(job)) {
      ToLongFunction<Object> own = ValueHasher.of(jobClass);
      ObjectWalk walk = ObjectWalk.inAnyProcess(job, own, new MachineSized(jobClass, job));
      values.forEach(walk::add);
      return new Hashes(walk.hash(), own.applyAsLong(values), walk.plain(), walk.strings());
    }
  }

  private static Hashes hash(String text) {
    return new Hashes(Hashing.xxh3_64().hashCharsToLong(text), 0, 0, 0);
  }

  @Override
  public String toString() {
    return switch (kind) {
      case FIELD -> "static field " + owner + "." + name;
      case SETTING -> "system property or environment variable " + name;
      case TIME_ZONE -> "default time zone";
      case LOCALE -> "default locale";
      case CHARSET -> "default character set";
      case FILE -> "file " + name;
      case CLOSED -> "data that cannot be compared";
      case HELD -> "data that define() gives the functions";
    };
  }
}
