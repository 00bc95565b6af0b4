package dev.deltaforge.engine.watch;

import dev.deltaforge.engine.watch.JobRead.Kind;
import java.io.File;
import java.lang.StackWalker.Option;
import java.net.URI;
import java.net.URL;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;

/** Tells a job's {@link JobReads} of the calls that {@link ReadNotes} has marked. */
public final class ReadHooks {
  private static final StackWalker STACK = StackWalker.getInstance(Option.RETAIN_CLASS_REFERENCE);
  private static final Object ENVIRONMENT = System.getenv();
  private static final ReadNotes.Use[] USES = ReadNotes.Use.values();

  /** No row depends on how a log is set up. The groups keep a shaded jar from renaming these. */
  private static final Pattern LOGGING =
      Pattern.compile("(org)\\.(slf4j|apache\\.(logging|log4j))\\.|(ch)\\.qos\\.logback\\.");

  /** When this thread last began to start a program. */
  private static final ThreadLocal<Long> STARTED = ThreadLocal.withInitial(() -> 0L);

  private ReadHooks() {}

  /** Comes before a call, with its first two operands, or null for those that are no objects. */
  public static void before(Object first, Object second, int use) {
    Class<?> caller = STACK.getCallerClass();
    if (caller.getClassLoader() instanceof JobClasses job) {
      JobReads reads = job.settings().reads();
      Optional<String> file = fileOf(first);
      boolean counts = !LOGGING.matcher(caller.getName()).lookingAt();
      Optional<String> read = file.filter(it -> counts);
      switch (USES[use]) {
        case SETTING, LITERAL_SETTING -> {
          if (counts
              && first instanceof String name
              && !(USES[use] == ReadNotes.Use.SETTING && reads.isFromWalk(caller, name))) {
            boolean isLiteral = USES[use] == ReadNotes.Use.LITERAL_SETTING;
            // From a copy of all settings, it may be only passed on, as a library's may.
            boolean isCopied = !isLiteral && reads.isNew(name) && JobReads.isOfAllSettings(name);
            reads.noteSetting(name, isLiteral || isCopied, !isCopied && job.isOwn(caller));
          }
        }
        case READS -> read.ifPresent(it -> reads.noteFile(Kind.FILE, it, false));
        case WRITES -> file.ifPresent(reads::noteWritten);
        case CREATES -> file.filter(it -> !new File(it).exists()).ifPresent(reads::noteWritten);
        case COPIES -> {
          read.ifPresent(it -> reads.noteFile(Kind.FILE, it, false));
          fileOf(second).ifPresent(reads::noteWritten);
        }
        case MOVES -> {
          file.ifPresent(reads::noteWritten);
          fileOf(second).ifPresent(reads::noteWritten);
        }
        case OPENS -> file.ifPresent(it -> opens(reads, it, counts ? second : "w"));
        // Libraries look for what sets a machine apart, and for their own files of other processes.
        case FINDS, LISTS -> {
          Kind kind = USES[use] == ReadNotes.Use.FINDS ? Kind.ABSENCE : Kind.LISTING;
          file.filter(it -> job.isOwn(caller)).ifPresent(it -> reads.noteFile(kind, it, false));
        }
        case WALKS -> file.filter(it -> job.isOwn(caller)).ifPresent(reads::noteWalk);
        case STARTS_PROGRAM -> STARTED.set(System.currentTimeMillis());
        case ALL_PROPERTIES -> {
          if (counts) {
            reads.noteSetting(JobRead.ALL_OPTIONS, true, false);
          }
        }
      }
    }
  }

  /**
   * Comes before a look-up in a map or a walk through it, which may be that of all variables or
   * properties.
   */
  @SuppressWarnings("ReferenceEquality")
  public static void looksUp(Object map, Object key) {
    if (map == ENVIRONMENT || map instanceof Properties) {
      Class<?> caller = STACK.getCallerClass();
      if (caller.getClassLoader() instanceof JobClasses job
          && (map == ENVIRONMENT || job.settings().areProperties(map))
          && !LOGGING.matcher(caller.getName()).lookingAt()) {
        JobReads reads = job.settings().reads();
        if (!(key instanceof String name)) {
          reads.noteWalkOfSettings(caller);
        } else if (!reads.isFromWalk(caller, name)) {
          // It may be only logged, as a library's may.
          reads.noteSetting(name, true, false);
        }
      }
    }
  }

  /** Comes after a call that has started a program, or a pipeline of them. */
  public static void started(Object result) {
    if (STACK.getCallerClass().getClassLoader() instanceof JobClasses job) {
      for (Object process : result instanceof List<?> all ? all : List.of(result)) {
        job.settings().reads().noteProgram(STARTED.get(), (Process) process);
      }
    }
  }

  /** Comes after a call that has made a temporary file or folder. */
  public static void madeTemporary(Object file) {
    fileOf(file).ifPresent(JobReads::noteTemporary);
  }

  /** Takes the mode of a {@code RandomAccessFile}, or the options of a channel. */
  private static void opens(JobReads job, String file, Object how) {
    Collection<?> options =
        how instanceof Object[] array
            ? Arrays.asList(array)
            : how instanceof Collection<?> all ? all : List.of();
    boolean writes =
        how instanceof String mode
            ? mode.contains("w")
            : options.contains(StandardOpenOption.WRITE)
                || options.contains(StandardOpenOption.APPEND);
    boolean reads =
        how instanceof String mode ? mode.contains("r") : options.contains(StandardOpenOption.READ);
    if (writes && !reads) {
      job.noteWritten(file);
    } else {
      job.noteFile(writes ? Kind.WRITABLE_FILE : Kind.FILE, file, true);
    }
  }

  private static Optional<String> fileOf(Object place) {
    if (place instanceof Path path) {
      return Optional.of(path)
          .filter(it -> it.getFileSystem().equals(FileSystems.getDefault()))
          .map(Path::toString);
    } else if (place instanceof File file) {
      return Optional.of(file.getPath());
    } else if (!(place instanceof String || place instanceof URL || place instanceof URI)) {
      return Optional.empty();
    }
    String name = place.toString();
    if (!name.startsWith("file:") && !name.startsWith("jar:file:")) {
      return Optional.of(name)
          .filter(it -> place instanceof String && !it.contains("://"))
          .map(it -> new File(it).getPath());
    }
    String path = name.replaceFirst("^(jar:)?file:(//[^/]*)?", "").replaceFirst("!/.*", "");
    try {
      return Optional.of(URLDecoder.decode(path.replace("+", "%2B"), StandardCharsets.UTF_8));
    } catch (IllegalArgumentException notEncoded) {
      return Optional.of(path);
    }
  }
}
