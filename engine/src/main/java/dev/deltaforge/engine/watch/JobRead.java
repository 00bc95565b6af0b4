package dev.deltaforge.engine.watch;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.File;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Something outside its jars that a job's code was seen to read. Part of the store's format.
 *
 * @param name a path as the job gave it, the name of a setting, or one of the {@link
 *     VariablePatterns}
 * @param byDefine whether {@code define} read it. A loaded job goes on with that value
 */
public record JobRead(Kind kind, String name, boolean byDefine) implements Serializable {
  /** Stands for all reads beyond those that are kept. It never has the same value again. */
  public static final JobRead TOO_MANY = new JobRead(Kind.TOO_MANY, "", false);

  /** As the name of a setting, it stands for all properties that the operator has given the JVM. */
  static final String ALL_OPTIONS = "*";

  /** The options that differ between a command, a server and an executor. */
  private static final Pattern OF_THE_PLATFORM =
      Pattern.compile(
          "-D(java|jdk|sun|user|file|spark|deltaforge|hadoop|zookeeper|log4j2?|io\\.netty|(org\\.)?slf4j)\\.");

  /** What is read. */
  public enum Kind {
    FILE,
    /** A file that is open for writing too, as a database's is. */
    WRITABLE_FILE,
    /**
     * A file that was looked for in vain. That counts only once the job reads the file, since one
     * that it never opens is as a rule a signal to wait or to log.
     */
    ABSENCE,
    /** The names in a folder. */
    LISTING,
    /** A system property or an environment variable. */
    SETTING,
    /** One that {@code define} reads, or a library by a literal name, perhaps only to log it. */
    POSSIBLE_SETTING,
    TOO_MANY,
    /** A file that a costly map's function reads, perhaps only for itself. */
    POSSIBLE_FILE,
    /** Whatever a program reads that a step has started. */
    PROGRAM
  }

  /** Returns whether a sound job's workers may have different values. */
  public boolean mayVary() {
    return kind == Kind.WRITABLE_FILE
        || kind == Kind.POSSIBLE_FILE
        || kind == Kind.POSSIBLE_SETTING;
  }

  /** Returns a file that these values have both as absent and with a content. */
  public static Optional<JobRead> appearedIn(Map<JobRead, Long> hashes) {
    return hashes.keySet().stream()
        .filter(it -> it.kind == Kind.ABSENCE)
        .map(it -> new JobRead(Kind.FILE, it.name, it.byDefine))
        .filter(it -> hashes.getOrDefault(it, FileHashes.MISSING) != FileHashes.MISSING)
        .findFirst();
  }

  /** Returns false if it must be taken to have changed, in each run. */
  boolean canBeCompared() {
    return kind != Kind.TOO_MANY && kind != Kind.PROGRAM;
  }

  boolean isOfContent() {
    return kind == Kind.FILE || kind == Kind.WRITABLE_FILE || kind == Kind.POSSIBLE_FILE;
  }

  /** Hashes its present value in this process. */
  long hash() {
    return switch (kind) {
      case FILE, WRITABLE_FILE, POSSIBLE_FILE -> FileHashes.of(name);
      case LISTING -> {
        String[] names = new File(name).list();
        yield names == null
            ? FileHashes.MISSING
            : Arrays.stream(names).mapToLong(JobRead::hash).sum() + hash("folder");
      }
      case SETTING, POSSIBLE_SETTING ->
          name.equals(ALL_OPTIONS)
              ? hashOfOptions()
              : VariablePatterns.isPattern(name)
                  ? hash(VariablePatterns.valuesOf(name).toString())
                  : 31 * hash(System.getProperty(name)) + hash(System.getenv(name));
      case ABSENCE, TOO_MANY, PROGRAM -> FileHashes.MISSING;
    };
  }

  private static long hashOfOptions() {
    return hash(
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .filter(it -> it.startsWith("-D") && !OF_THE_PLATFORM.matcher(it).lookingAt())
            .toList()
            .toString());
  }

  private static long hash(String text) {
    return text == null ? FileHashes.MISSING : Hashing.xxh3_64().hashCharsToLong(text);
  }

  @Override
  public String toString() {
    return switch (kind) {
      case FILE, WRITABLE_FILE, POSSIBLE_FILE, ABSENCE -> "the file " + name;
      case LISTING -> "the folder " + name;
      case SETTING, POSSIBLE_SETTING ->
          name.equals(ALL_OPTIONS)
              ? "one of the JVM's -D options"
              : VariablePatterns.isPattern(name)
                  ? "one of the environment variables " + name
                  : "the system property or environment variable " + name;
      case PROGRAM -> "what the program " + name + " reads";
      case TOO_MANY -> "one of over %d files and settings".formatted(JobReads.MOST);
    };
  }
}
