package dev.deltaforge.engine.watch;

import dev.deltaforge.engine.watch.FileHashes.Stamp;
import dev.deltaforge.engine.watch.JobRead.Kind;
import dev.deltaforge.engine.watch.SharedCode.Sharing;
import java.io.File;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The files and settings that one load of a job has read, each with the value that it had then. The
 * job may have kept that value, so the load is stale once one has changed. Thread-safe.
 *
 * <p>Bytecode cannot tell which file a step means if it computes the name, so {@link JobRewriter}
 * has each such call noted here. A file that the job keeps writing is its own, and is left out. One
 * that it writes once, such as a default that an operator may edit, counts until it changes under
 * this process.
 */
public final class JobReads {
  /** How many reads are kept, here and in a version's state. */
  public static final int MOST = 4_096;

  private static final int MOST_PROGRAMS = 256;
  private static final int MOST_UNSET = 64;
  private static final String WORKING_FOLDER =
      new File("").getAbsolutePath().replaceFirst("/?$", "/");

  static final Pattern OF_THIS_MACHINE =
      Pattern.compile(
          "/(proc|sys|dev|run|var/run)(/.*)?|/etc/(host\\w*|resolv\\.conf|machine-id|[\\w-]+-release)");

  private static final Pattern OF_THIS_PROCESS =
      Pattern.compile(
          "user\\.(dir|home|name)|java\\.(io\\.tmpdir|home|(class|library)\\.path|(runtime\\.|vm\\.)?version)"
              + "|sun\\.java\\.command|os\\.version|HOME|HOSTNAME|PATH|PWD|TMPDIR|USER"
              + "|java\\.vm\\.info|spark\\.(app|driver|executor)\\..*|SPARK_.*|deltaforge\\..*|DELTAFORGE_.*"
              + "|_|OLDPWD|SHLVL|CONTAINER_ID|NM_.*|LOCAL_DIRS|LOG_DIRS|JVM_PID");

  /** True on a thread that calls a costly map's function, and false on those that it starts. */
  private static final InheritableThreadLocal<Boolean> COSTLY =
      new InheritableThreadLocal<>() {
        @Override
        protected Boolean childValue(Boolean ofParent) {
          return ofParent == null ? null : Boolean.FALSE;
        }
      };

  /** The files that jobs in this process have last written, as absolute paths. */
  private static final Set<String> WRITTEN = new LinkedHashSet<>();

  /** Those among them that were written more than once, or deleted. */
  private static final Set<String> REWRITTEN = new LinkedHashSet<>();

  /** The temporary files and folders that they have last made. */
  private static final Set<String> TEMPORARY = new LinkedHashSet<>();

  private final Map<JobRead, Seen> known = new ConcurrentHashMap<>();
  private final Set<String> walkers = ConcurrentHashMap.newKeySet();
  private final AtomicInteger callingTasks = new AtomicInteger();

  /**
   * The classes whose call for all variables has been noted, since {@code define} if it is over.
   */
  private final Set<String> takersOfVariables = ConcurrentHashMap.newKeySet();

  /**
   * The first names that it has looked up in vain in a copy of the variables, and patterns of more.
   */
  private final Set<String> unset = ConcurrentHashMap.newKeySet();

  private volatile SharedCode shared = SharedCode.UNKNOWN;
  private volatile int ofDefine;
  private volatile boolean isDefined;
  private volatile boolean mayHaveCopiedVariables;

  // How it has named files below the working folder.
  private volatile boolean namesAbsolutely;
  private volatile boolean namesRelatively;
  private volatile NamedPaths namedPaths;
  private final AtomicInteger foldersUp = new AtomicInteger();

  /** The latest programs that it has started, which write files unseen. */
  private final Deque<Program> programs = new ConcurrentLinkedDeque<>();

  private record Program(long startMillis, CompletableFuture<Long> endMillis) {
    /** A file's times may lag the clock by a tick. */
    boolean mayHaveWritten(Stamp stamp) {
      long millis = stamp.changed().toMillis();
      return startMillis - 20 <= millis && millis <= endMillis.getNow(Long.MAX_VALUE);
    }
  }

  /**
   * One value, as first read. A large file is hashed after the task, and so on no record's time.
   */
  private static final class Seen {
    private final JobRead read;
    private final Stamp stamp;
    private Long hash;
    private boolean hasChanged;

    Seen(JobRead read, Stamp stamp, boolean isDefined) {
      this.read = read;
      this.stamp = stamp;
      hash = read.isOfContent() && isDefined && stamp.showsEdits() ? null : read.hash();
    }

    synchronized boolean hasChanged() {
      if (hash == null) {
        // Not a file that was written since: to close one gives up this process's lock on it.
        hash = isTouched() ? FileHashes.MISSING : read.hash();
        hasChanged = isTouched();
      } else if (!hasChanged) {
        hasChanged = read.kind() == Kind.WRITABLE_FILE ? isTouched() : read.hash() != hash;
      }
      return hasChanged;
    }

    synchronized long hash() {
      if (hash == null) {
        var unused = hasChanged();
      }
      return hash;
    }

    boolean isTouched() {
      return read.isOfContent() && !stamp.equals(Stamp.of(read.name()));
    }
  }

  JobReads() {
    FileUrls.watch();
  }

  /**
   * Says that this thread, and those that it starts, call a costly map's function. What they read
   * matters only if they leave it for a step, which {@link SharedCode} tells.
   */
  public static void noteCostlyThread() {
    COSTLY.set(true);
  }

  /**
   * Says that this thread's task begins to call a costly map, in a stage that runs no other
   * function. Returns what says that it has ended.
   */
  public static Runnable noteCostlyTask() {
    if (!(Thread.currentThread().getContextClassLoader() instanceof JobClasses job)) {
      return () -> {};
    }
    AtomicInteger tasks = job.settings().reads().callingTasks;
    tasks.incrementAndGet();
    return tasks::decrementAndGet;
  }

  /** Returns whether a setting says where or as whom a process runs, which differs between them. */
  public static boolean namesThisProcess(String setting) {
    return OF_THIS_PROCESS.matcher(setting).matches();
  }

  /** Returns something that has changed since a step read it. */
  public Optional<JobRead> stale() {
    for (Seen seen : known.values()) {
      if (!seen.read.byDefine() && seen.hasChanged()) {
        if (seen.read.kind() == Kind.WRITABLE_FILE) {
          remember(REWRITTEN, seen.read.name());
          noteWritten(seen.read.name());
        }
        if (!isOwn(seen.read)) {
          return Optional.of(seen.read);
        }
      }
    }
    return JobRead.appearedIn(hashes(false));
  }

  /** Returns the hash of each value that it has read. */
  public Map<JobRead, Long> hashes(boolean withDefine) {
    Map<JobRead, Long> hashes = new HashMap<>();
    known.values().stream()
        .filter(seen -> (withDefine || !seen.read.byDefine()) && !isOwn(seen.read))
        .forEach(seen -> hashes.put(seen.read, seen.hash()));
    return hashes;
  }

  /** Returns whether this load has that value, or would get it. */
  public boolean has(JobRead read, long hash) {
    if (!read.canBeCompared() || isOwn(read)) {
      return read.canBeCompared();
    }
    Seen seen = known.get(read);
    long now = seen == null ? read.hash() : seen.hash();
    // The job may be about to write it again.
    return now == hash || (read.kind() == Kind.WRITABLE_FILE && now == FileHashes.MISSING);
  }

  /** Returns whether a new load would get a value that this one lacks. */
  public boolean isBehind(JobRead read, long hash) {
    return read.canBeCompared() && !has(read, hash) && read.hash() == hash;
  }

  /** Takes what a run knows of the code, before its tasks call a costly map. */
  public void learn(SharedCode code) {
    if (!code.isEmpty()) {
      shared = code;
    }
  }

  void noteDefined() {
    XmlIncludes.endAll();
    FileUrls.watch();
    takersOfVariables.clear();
    ofDefine = known.size();
    isDefined = true;
  }

  boolean isDefined() {
    return isDefined;
  }

  boolean mayHaveCopiedVariables() {
    return mayHaveCopiedVariables;
  }

  /** What {@code define} has from a program is compared where the steps hold it. */
  void noteReadsOfProgram(String name) {
    if (isDefined) {
      note(new JobRead(Kind.PROGRAM, name, false));
    }
  }

  void noteProgram(long startMillis, Process process) {
    programs.add(
        new Program(startMillis, process.onExit().thenApply(it -> System.currentTimeMillis())));
    if (programs.size() > MOST_PROGRAMS) {
      programs.stream().filter(it -> it.endMillis.isDone()).findFirst().ifPresent(programs::remove);
    }
  }

  /** A class that goes through all settings asks for each, which says nothing. */
  void noteWalkOfSettings(Class<?> caller) {
    walkers.add(caller.getName());
  }

  boolean isFromWalk(Class<?> caller, String name) {
    return walkers.contains(caller.getName()) && isOfAllSettings(name);
  }

  void noteAllVariables(Class<?> caller, JobClasses job) {
    if (!takersOfVariables.contains(caller.getName()) && sharingWithSteps() != Sharing.NONE) {
      if (VariableLookUps.areAllIn(caller)) {
        takersOfVariables.add(caller.getName());
        return;
      }
      mayHaveCopiedVariables = true;
      List<String> strings = VariablePatterns.stringsOf(caller.getClassLoader(), caller.getName());
      VariablePatterns.of(strings, job.ownStrings())
          .forEach(it -> keep(new JobRead(Kind.POSSIBLE_SETTING, it, !isDefined)));
      takersOfVariables.add(caller.getName());
    }
  }

  void notePick(String name) {
    // It may be only logged, as a library's may.
    noteSetting(
        name.isEmpty() || VariableCopies.isSet(name) ? name : standInFor(name), true, false);
  }

  /** Records may give any number of names, so ever wider patterns stand for the later ones. */
  private String standInFor(String name) {
    if (isAmongUnset(name, MOST_UNSET)) {
      return name;
    }
    String like = VariablePatterns.like(name);
    if (isAmongUnset(like, 2 * MOST_UNSET)) {
      return like;
    }
    String wider = VariablePatterns.startOf(name, 2);
    return isAmongUnset(wider, 3 * MOST_UNSET) ? wider : VariablePatterns.startOf(name, 1);
  }

  private boolean isAmongUnset(String name, int most) {
    if (unset.size() < most) {
      unset.add(name);
    }
    return unset.contains(name);
  }

  /** Spares a step that computes a name for each record the search for it. */
  boolean isNew(String setting) {
    return !known.containsKey(new JobRead(Kind.SETTING, setting, false));
  }

  /** Such a name is the very object that the map has, and no computed one is. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isOfAllSettings(String name) {
    return Stream.concat(
            System.getenv().keySet().stream(), System.getProperties().keySet().stream())
        .anyMatch(key -> key == name);
  }

  /** The bytecode shows which literal names the job's own steps read, and which they only log. */
  void noteSetting(String name, boolean isLiteral, boolean inOwnCode) {
    if (!name.isEmpty() && !(isLiteral && inOwnCode && isDefined) && !namesThisProcess(name)) {
      Kind kind = isDefined && !isLiteral ? Kind.SETTING : Kind.POSSIBLE_SETTING;
      note(new JobRead(kind, name, !isDefined));
    }
  }

  /**
   * Takes a path that the JDK has made absolute. The next run may start in another folder, so it is
   * kept as the job has named it or its other files there, and both ways if it has used both.
   */
  void noteResolved(String name, boolean mayStayOpen, JobClasses job) {
    String relative = relativeTo(name);
    boolean isSpelledOut = relative != null && pathsOf(job).spellOut(name, relative);
    boolean isAbsolute = namesAbsolutely || isSpelledOut;
    if (relative != null && (namesRelatively || !isAbsolute)) {
      noteAsItIs(Kind.FILE, relative, mayStayOpen);
    }
    if (relative == null || isAbsolute) {
      noteAsItIs(Kind.FILE, name, mayStayOpen);
    }
  }

  private NamedPaths pathsOf(JobClasses job) {
    if (namedPaths == null) {
      namedPaths = new NamedPaths(job.parametersAndLiterals());
    }
    return namedPaths;
  }

  /** Returns null unless it lies in the working folder, or as far above as the job has gone. */
  private String relativeTo(String name) {
    File top = new File(WORKING_FOLDER);
    for (int up = 0; up <= foldersUp.get() && top.getParentFile() != null; up++) {
      if (name.startsWith(top + "/") && !OF_THIS_MACHINE.matcher(name).matches()) {
        return "../".repeat(up) + name.substring(top.getPath().length() + 1);
      }
      top = top.getParentFile();
    }
    return null;
  }

  /** {@code mayStayOpen} says that steps may go on to read a file that {@code define} opens. */
  void noteFile(Kind kind, String name, boolean mayStayOpen) {
    if (kind == Kind.FILE && name.startsWith(WORKING_FOLDER)) {
      namesAbsolutely = true;
    } else if (kind == Kind.FILE && !name.startsWith("/")) {
      namesRelatively = true;
      while (name.startsWith("../".repeat(foldersUp.get() + 1))) {
        foldersUp.incrementAndGet();
      }
    }
    noteAsItIs(kind, name, mayStayOpen);
  }

  private void noteAsItIs(Kind kind, String name, boolean mayStayOpen) {
    if (kind == Kind.ABSENCE && (known.size() >= MOST / 2 || new File(name).exists())) {
      return;
    }
    if (kind == Kind.WRITABLE_FILE && !new File(name).isFile()) {
      noteWritten(name);
    } else if (!OF_THIS_MACHINE.matcher(name).matches()) {
      note(new JobRead(kind, name, !isDefined && !mayStayOpen));
    }
  }

  void noteWritten(String name) {
    if (!remember(WRITTEN, name)) {
      remember(REWRITTEN, name);
    }
    for (Kind kind :
        List.of(Kind.FILE, Kind.WRITABLE_FILE, Kind.POSSIBLE_FILE, Kind.ABSENCE, Kind.LISTING)) {
      known.remove(new JobRead(kind, name, true));
      known.remove(new JobRead(kind, name, false));
    }
    String parent = new File(name).getParent();
    if (parent != null) {
      known.remove(new JobRead(Kind.LISTING, parent, false));
    }
  }

  static void noteTemporary(String name) {
    remember(TEMPORARY, name);
  }

  private void note(JobRead read) {
    note(read, sharingWithSteps());
  }

  private Sharing sharingWithSteps() {
    // The threads of a fork-join pool work for anybody, whoever started them.
    boolean isOfPool = Thread.currentThread() instanceof ForkJoinWorkerThread;
    boolean isOfStep = isOfPool ? callingTasks.get() == 0 : COSTLY.get() == null;
    return isOfStep ? Sharing.SHOWN : shared.ofThisCall(isOfPool || !COSTLY.get());
  }

  private void note(JobRead read, Sharing sharing) {
    if (sharing == Sharing.SHOWN) {
      keep(read);
    } else if (sharing == Sharing.NONE) {
      return;
    } else if (sharing == Sharing.LIKELY && read.kind() == Kind.FILE) {
      // One for each value must leave room for the reads of steps.
      if (known.size() - ofDefine < MOST / 4) {
        keep(new JobRead(Kind.POSSIBLE_FILE, read.name(), false));
      }
    } else if (read.isOfContent()) {
      keep(new JobRead(Kind.WRITABLE_FILE, read.name(), false));
    } else if (read.kind() == Kind.SETTING || read.kind() == Kind.POSSIBLE_SETTING) {
      keep(new JobRead(Kind.POSSIBLE_SETTING, read.name(), false));
    }
  }

  private void keep(JobRead read) {
    Seen seen = known.get(read);
    if (seen != null) {
      // The edit may be undone before the task ends.
      var unused = seen.isTouched() && seen.hasChanged();
    } else if (isOwn(read)) {
      if (read.kind() == Kind.FILE) {
        note(new JobRead(Kind.WRITABLE_FILE, read.name(), read.byDefine()));
      }
    } else if (read.kind() != Kind.WRITABLE_FILE || known.size() - ofDefine < MOST / 2) {
      Stamp stamp = read.isOfContent() ? Stamp.of(read.name()) : Stamp.NONE;
      if (read.kind() == Kind.FILE && programs.stream().anyMatch(it -> it.mayHaveWritten(stamp))) {
        noteWritten(read.name());
        note(read);
      } else {
        JobRead kept =
            known.size() - ofDefine < MOST ? read : new JobRead(Kind.TOO_MANY, "", read.byDefine());
        known.putIfAbsent(kept, new Seen(kept, stamp, isDefined));
      }
    }
  }

  private static boolean isOwn(JobRead read) {
    if (read.kind() == Kind.SETTING
        || read.kind() == Kind.POSSIBLE_SETTING
        || !read.canBeCompared()) {
      return false;
    }
    String path = new File(read.name()).getAbsolutePath();
    synchronized (JobReads.class) {
      for (File file = new File(path); file != null; file = file.getParentFile()) {
        if (TEMPORARY.contains(file.getPath())) {
          return true;
        }
      }
      return (read.kind() == Kind.WRITABLE_FILE ? REWRITTEN : WRITTEN).contains(path)
          || (read.kind() == Kind.LISTING
              && Stream.concat(WRITTEN.stream(), TEMPORARY.stream())
                  .anyMatch(
                      it -> it.startsWith(path + "/") && it.lastIndexOf('/') == path.length()));
    }
  }

  /** Returns whether it is new among them. */
  private static synchronized boolean remember(Set<String> latest, String name) {
    String path = new File(name).getAbsolutePath();
    boolean isNew = !latest.remove(path);
    latest.add(path);
    if (latest.size() > MOST) {
      latest.remove(latest.iterator().next());
    }
    return isNew;
  }
}
