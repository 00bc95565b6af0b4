package dev.deltaforge.guard;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The scratch files and folders on which a job may count, since it has made them and has not
 * removed them. Thread-safe.
 */
final class ExpectedFiles {
  /**
   * Cleaners take only old files, so a newer one may have been removed by code that is not seen.
   */
  private static final long OLD_NANOS = Duration.ofHours(1).toNanos();

  /** By path, the {@link System#nanoTime} from which the file counts as old. */
  private final NavigableMap<String, Long> files = new ConcurrentSkipListMap<>();

  private volatile boolean hasUnseenCode;
  private final Set<Process> programs = ConcurrentHashMap.newKeySet();

  /** While the job has no task and no program, the new files that it had as that began. */
  private final Map<String, Long> unattended = new ConcurrentHashMap<>();

  /** Hears that the job runs native code or a program, which may remove files without a word. */
  void noteUnseenCode() {
    hasUnseenCode = true;
  }

  boolean hasUnseenCode() {
    return hasUnseenCode;
  }

  void noteProgram(Process program) {
    programs.removeIf(earlier -> !earlier.isAlive());
    programs.add(program);
  }

  /** Hears that the job's last task has ended. */
  void noteIdle() {
    if (hasUnseenCode && programs.stream().noneMatch(Process::isAlive)) {
      files.forEach(
          (name, oldFrom) -> {
            if (System.nanoTime() - oldFrom < 0) {
              if (exists(Path.of(name))) {
                unattended.put(name, oldFrom);
              } else {
                files.remove(name, oldFrom);
              }
            }
          });
    }
  }

  /** Hears that a task begins again. The job has not removed what has vanished meanwhile. */
  void noteBusy() {
    unattended.forEach(
        (name, oldFrom) -> {
          if (!exists(Path.of(name))) {
            files.replace(name, oldFrom, System.nanoTime());
          }
        });
    unattended.clear();
  }

  /** Expects at a path what a call of the job has just left there. */
  void noteChange(Path path) {
    update(path, System.nanoTime() + OLD_NANOS);
  }

  /** As {@link #noteChange}, for all below the path too. */
  void noteChangeOfAll(Path top) {
    noteChange(top);
    walk(top, this::noteChange);
  }

  /** Expects all that is at a path to stay, whatever code the job runs. */
  void expectToStay(Path top) {
    walk(top, path -> update(path, System.nanoTime()));
  }

  void forget(Path path) {
    files.remove(path.toString());
  }

  void forgetAll(Path top) {
    forget(top);
    below(top).clear();
  }

  boolean contains(Path path) {
    return files.containsKey(path.toString());
  }

  /** Returns the file, or a folder above it, that is lost. */
  Optional<Path> lostOnTheWayTo(Path path) {
    return Stream.iterate(path, Objects::nonNull, Path::getParent)
        .filter(this::contains)
        .takeWhile(it -> !exists(it))
        .filter(this::isLost)
        .findFirst();
  }

  /** Returns an entry of the folder that is lost. */
  Optional<Path> lostIn(Path folder) {
    int start = folder.toString().length() + 1;
    return below(folder).keySet().stream()
        .filter(name -> name.indexOf('/', start) < 0)
        .map(Path::of)
        .filter(this::isLost)
        .findFirst();
  }

  private boolean isLost(Path path) {
    Long oldFrom = files.get(path.toString());
    return oldFrom != null
        && (!hasUnseenCode || System.nanoTime() - oldFrom >= 0)
        && !exists(path)
        // Another thread of the job may have removed the file meanwhile.
        && oldFrom.equals(files.get(path.toString()));
  }

  /** Looks at the disk last, so that another thread's removal cannot leave a stale entry. */
  private void update(Path path, long oldFrom) {
    if (exists(path)) {
      files.put(path.toString(), oldFrom);
    }
    if (!exists(path)) {
      forgetAll(path);
    }
  }

  private static void walk(Path top, Consumer<Path> action) {
    try (Stream<Path> paths = Files.walk(top)) {
      paths.forEach(action);
    } catch (IOException | UncheckedIOException changing) {
      // A thread of the job's is at work there. What has been seen is expected all the same.
    }
  }

  private SortedMap<String, Long> below(Path folder) {
    return files.subMap(folder + "/", folder + "/" + Character.MAX_VALUE);
  }

  private static boolean exists(Path path) {
    return Files.exists(path, LinkOption.NOFOLLOW_LINKS);
  }
}
