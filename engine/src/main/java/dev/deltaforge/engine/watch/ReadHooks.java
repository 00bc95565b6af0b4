package dev.deltaforge.engine.watch;

import dev.deltaforge.engine.watch.JobRead.Kind;
import java.io.File;
import java.io.IOException;
import java.lang.StackWalker.Option;
import java.net.URI;
import java.net.URL;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.Connection;
import java.sql.Driver;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells a job's {@link JobReads} of the calls that {@link ReadNotes} has marked. */
public final class ReadHooks {
  private static final StackWalker STACK = StackWalker.getInstance(Option.RETAIN_CLASS_REFERENCE);
  private static final Object ENVIRONMENT = System.getenv();
  private static final ReadNotes.Use[] USES = ReadNotes.Use.values();

  /** No row depends on how a log is set up. The groups keep a shaded jar from renaming these. */
  private static final Pattern LOGGING =
      Pattern.compile("(org)\\.(slf4j|apache\\.(logging|log4j))\\.|(ch)\\.qos\\.logback\\.");

  /** A folder on a class path may hold anything, such as a log, beside these. */
  private static final Pattern CODE_OR_TEXTS = Pattern.compile(".*\\.(class|properties)");

  private static final int MOST_PACKAGES_DEEP = 16;

  /** The program that this thread last began to start. */
  private static final ThreadLocal<Start> STARTED = new ThreadLocal<>();

  /** Until then, no map is a copy of them, and a look-up costs only the test of this. */
  private static volatile boolean anyHasAllVariables;

  private record Start(long millis, Object command) {}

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
        case CREATES ->
            // It may make the folders above too. The one that was there does not become the job's.
            Stream.iterate(
                    file.map(File::new).orElse(null),
                    it -> it != null && !it.exists(),
                    File::getParentFile)
                .filter(
                    it ->
                        it.equals(new File(file.get()))
                            || (it.getParentFile() != null && !it.getParentFile().exists()))
                .forEach(it -> reads.noteWritten(it.getPath()));
        case COPIES -> {
          read.ifPresent(it -> reads.noteFile(Kind.FILE, it, false));
          fileOf(second).ifPresent(reads::noteWritten);
        }
        case MOVES -> {
          file.ifPresent(reads::noteWritten);
          fileOf(second).ifPresent(reads::noteWritten);
        }
        case OPENS -> file.ifPresent(it -> opens(reads, it, counts ? second : "w"));
        // Libraries look for what sets a machine apart.
        case FINDS ->
            file.filter(it -> job.isOwn(caller))
                .ifPresent(it -> reads.noteFile(Kind.ABSENCE, it, false));
        case LISTS, WALKS ->
            file.filter(it -> listingCounts(caller, job, it))
                .ifPresent(it -> reads.noteFile(Kind.LISTING, it, false));
        case LOADS_CLASSES -> {
          // A loader's name, if it has one, comes first.
          Stream.of(first, second)
              .flatMap(it -> it instanceof URL[] urls ? Arrays.stream(urls) : Stream.of(it))
              .filter(it -> counts && it instanceof URL)
              .flatMap(url -> fileOf(url).stream())
              .forEach(it -> noteClassPath(job, new File(it), MOST_PACKAGES_DEEP));
        }
        case ALL_VARIABLES -> {
          if (counts) {
            reads.noteAllVariables(caller, job);
            if (reads.mayHaveCopiedVariables()) {
              anyHasAllVariables = true;
            }
          }
        }
        case STARTS_PROGRAM -> STARTED.set(new Start(System.currentTimeMillis(), first));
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

  /** Comes before a look-up in any map, which may be a copy of all variables. */
  public static void picks(Object map, Object key) {
    if (anyHasAllVariables
        && key instanceof String name
        && map instanceof Map<?, ?> copy
        && VariableCopies.mayPick(copy, name)) {
      Class<?> caller = STACK.getCallerClass();
      if (caller.getClassLoader() instanceof JobClasses job
          && job.settings().reads().mayHaveCopiedVariables()
          && !LOGGING.matcher(caller.getName()).lookingAt()) {
        job.settings().reads().notePick(name);
      }
    }
  }

  /** Comes before a call that may have the JDK compile XML, whose result {@link #compiled} gets. */
  public static Object compiles(Object maker) {
    boolean isInDefine =
        STACK.getCallerClass().getClassLoader() instanceof JobClasses job
            && !job.settings().reads().isDefined();
    return new CompiledXml(maker, isInDefine);
  }

  /** Gives the argument for that call. */
  public static Object toCompile(Object source, Object compilation) {
    return ((CompiledXml) compilation).watched(source);
  }

  public static void compiled(Object compilation, Object result) {
    ((CompiledXml) compilation).end(result);
  }

  // These five replace their namesakes in Files.

  public static Stream<Path> walk(Path top, FileVisitOption... options) throws IOException {
    return find(STACK.getCallerClass(), top, Integer.MAX_VALUE, (path, it) -> true, options);
  }

  public static Stream<Path> walk(Path top, int depth, FileVisitOption... options)
      throws IOException {
    return find(STACK.getCallerClass(), top, depth, (path, it) -> true, options);
  }

  public static Stream<Path> find(
      Path top,
      int depth,
      BiPredicate<Path, BasicFileAttributes> matcher,
      FileVisitOption... options)
      throws IOException {
    return find(STACK.getCallerClass(), top, depth, matcher, options);
  }

  @SuppressWarnings("StreamResourceLeak")
  private static Stream<Path> find(
      Class<?> caller,
      Path top,
      int depth,
      BiPredicate<Path, BasicFileAttributes> matcher,
      FileVisitOption[] options)
      throws IOException {
    Optional<FolderWalk> walk = walkOf(caller, top);
    return Files.find(
        top, depth, walk.isEmpty() ? matcher : walk.get().around(matcher, depth), options);
  }

  public static Path walkFileTree(Path top, FileVisitor<? super Path> visitor) throws IOException {
    Optional<FolderWalk> walk = walkOf(STACK.getCallerClass(), top);
    return Files.walkFileTree(top, walk.isEmpty() ? visitor : walk.get().around(visitor));
  }

  public static Path walkFileTree(
      Path top, Set<FileVisitOption> options, int depth, FileVisitor<? super Path> visitor)
      throws IOException {
    Optional<FolderWalk> walk = walkOf(STACK.getCallerClass(), top);
    return Files.walkFileTree(
        top, options, depth, walk.isEmpty() ? visitor : walk.get().around(visitor));
  }

  private static Optional<FolderWalk> walkOf(Class<?> caller, Path top) {
    return caller.getClassLoader() instanceof JobClasses job
            && listingCounts(caller, job, top.toString())
        ? Optional.of(new FolderWalk(job.settings().reads(), top))
        : Optional.empty();
  }

  private static boolean listingCounts(Class<?> caller, JobClasses job, String folder) {
    return job.isOwn(caller)
        || !(LOGGING.matcher(caller.getName()).lookingAt()
            || FolderWalk.isOfLibraries(folder)
            || isInDatabase());
  }

  /** An embedded one looks for its old temporary files beside its own. */
  private static boolean isInDatabase() {
    return STACK.walk(
        frames ->
            frames
                .map(StackWalker.StackFrame::getDeclaringClass)
                .anyMatch(
                    it ->
                        Driver.class.isAssignableFrom(it)
                            || Connection.class.isAssignableFrom(it)));
  }

  /** Says that the JDK opens a file because of a call that this class has made. */
  static void opensFor(Class<?> caller, URL url) {
    if (caller.getClassLoader() instanceof JobClasses job
        && !LOGGING.matcher(caller.getName()).lookingAt()) {
      fileOf(url).ifPresent(it -> job.settings().reads().noteResolved(it, false, job));
    }
  }

  /** The JDK opens a jar, or a folder's files, whenever the job asks for a class that it lacks. */
  private static void noteClassPath(JobClasses job, File place, int depth) {
    File[] inside = depth > 0 ? place.listFiles() : null;
    if (inside == null) {
      job.settings().reads().noteResolved(place.getPath(), true, job);
    } else if (!FolderWalk.isLeftOut(place.toPath())) {
      for (File file : inside) {
        if (file.isDirectory() || CODE_OR_TEXTS.matcher(file.getName()).matches()) {
          noteClassPath(job, file, depth - 1);
        }
      }
    }
  }

  /** Comes after a call that has started a program, or a pipeline of them. */
  public static void started(Object result) {
    Start start = STARTED.get();
    STARTED.remove();
    if (start != null && STACK.getCallerClass().getClassLoader() instanceof JobClasses job) {
      Programs.thatMayRead(start.command)
          .filter(name -> !Programs.isLibraryLoading(job))
          .ifPresent(job.settings().reads()::noteReadsOfProgram);
      for (Object process : result instanceof List<?> all ? all : List.of(result)) {
        job.settings().reads().noteProgram(start.millis, (Process) process);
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
