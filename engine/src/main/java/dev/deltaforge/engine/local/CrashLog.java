package dev.deltaforge.engine.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.deltaforge.engine.watch.CrashReporter;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a record that ends this process, as through native code or the kernel's OOM killer, at the
 * cost of three processes. It does without a driver what {@code MapAttempts} does on Spark.
 *
 * <p>While a map stage runs, it holds a locked file. That is in the store if it can be, since the
 * next process may get another temporary folder. One that nobody holds tells of a death. After one,
 * each task writes there which record it is mapping. After another, a task maps those records in
 * isolation, and only a death there leads to blame. The files are only hints, so a failure to use
 * them is ignored. Thread-safe.
 */
final class CrashLog {
  private static final Logger LOG = LoggerFactory.getLogger(CrashLog.class);
  private static final Duration KEPT = Duration.ofDays(1);
  private static final int DEATHS_TO_BLAME = 2;

  /** A task's place in the file has a record's hash, and whether it is alone. */
  private static final int SLOT_BYTES = 17;

  /** To open one of its own files a second time would end this process's lock. */
  private static final String PROCESS = UUID.randomUUID().toString();

  private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  static {
    // An orderly exit is no death.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> OPEN.forEach(CrashLog::delete)));
  }

  private final Path scratch;
  private final Storage store;
  private final Place place;

  /** The records that it has blamed, and whether a stage has since succeeded without them. */
  private final Map<UUID, Boolean> blamed = new ConcurrentHashMap<>();

  /** A task has come to a suspect, and is to start again with no other beside it. */
  static final class NeedsIsolation extends DeltaForgeException {
    private static final long serialVersionUID = 1;

    private NeedsIsolation() {
      super(ErrorCode.UNAVAILABLE, "A task is to run alone. Nothing was published; run again.");
    }
  }

  /** Where the notes are kept. */
  enum Place {
    STORE,
    /** For a verification, which must leave the store as it is. */
    TEMPORARY
  }

  CrashLog(Path scratch, Storage store, Place place) {
    this.place = place;
    this.scratch = scratch;
    this.store = store;
  }

  /** Begins a map stage of the job with this identity. Returns null if it has no place to. */
  MapStage begin(String job) {
    try {
      return new MapStage(folder(), hash(store.location() + " " + job) + ".");
    } catch (IOException | UnsupportedOperationException e) {
      LOG.debug("A record that ends this process will not be named.", e);
      return null;
    }
  }

  private Path folder() throws IOException {
    if (place == Place.STORE && store instanceof LocalStorage) {
      Path folder = Path.of(store.location(), Folders.CRASH_NOTES);
      try {
        if (!Files.exists(folder, NOFOLLOW_LINKS)) {
          store.prepare(Folders.CRASH_NOTES);
        }
      } catch (DeltaForgeException e) {
        LOG.debug("The store takes no notes.", e);
      }
      if (Files.isDirectory(folder, NOFOLLOW_LINKS) && Files.isWritable(folder)) {
        return folder;
      }
    }
    return temporaryFolder();
  }

  /** Whoever could write there could have a record quarantined. */
  private Path temporaryFolder() throws IOException {
    Path probe = Files.createTempDirectory(scratch, "deltaforge-");
    try {
      var user = Files.getOwner(probe);
      Path folder = scratch.resolve("deltaforge-maps-" + hash(user.getName()));
      if (!Files.exists(folder, NOFOLLOW_LINKS) && probe.toFile().renameTo(folder.toFile())) {
        return folder;
      } else if (Files.isDirectory(folder, NOFOLLOW_LINKS) && Files.getOwner(folder).equals(user)) {
        return folder;
      }
      throw new IOException(folder + " is another user's.");
    } finally {
      delete(probe);
    }
  }

  private static UUID hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
  }

  private static void delete(Path file) {
    var unused = file.toFile().delete();
  }

  /** One map stage, and what earlier processes have left of theirs. */
  final class MapStage {
    private final List<Path> deaths = new ArrayList<>();
    private final Map<UUID, Integer> deathsOn = new HashMap<>();
    private final Set<UUID> killedAlone = new HashSet<>();
    private final Set<UUID> retried = ConcurrentHashMap.newKeySet();
    private final String prefix;
    private final Path path;

    /** Not a channel, which one task's interrupt would close. */
    private final RandomAccessFile file;

    private MapStage(Path folder, String prefix) throws IOException {
      this.prefix = prefix;
      try (Stream<Path> files = Files.list(folder)) {
        for (Path other : files.filter(it -> !it.toString().contains(PROCESS)).toList()) {
          readIfDead(other, other.getFileName().toString().startsWith(prefix));
        }
      }
      path = folder.resolve(prefix + PROCESS + "." + UUID.randomUUID());
      // It gets its name only once it is locked.
      Path hidden = folder.resolve("." + path.getFileName());
      file = new RandomAccessFile(hidden.toFile(), "rw");
      try {
        var unused = file.getChannel().lock();
        OPEN.add(path);
        Files.move(hidden, path);
      } catch (IOException e) {
        OPEN.remove(path);
        file.close();
        delete(hidden);
        throw e;
      }
    }

    /** Returns the reporter of the task with this number, or null while nothing has died. */
    CrashReporter reporter(int task) {
      if (deaths.isEmpty()) {
        return null;
      }
      return new CrashReporter() {
        @Override
        public long beforeRecord(long number, FailedRecord record) {
          UUID id = hash(record.input() + " " + record.keyHex() + " " + record.fingerprint());
          // The record before has ended, even if this one does not begin.
          if (deathsOn.containsKey(id)) {
            outsideRecords();
          }
          write(task, id, deathsOn.containsKey(id) && isAloneWith(id, record));
          return number + 1;
        }

        @Override
        public void outsideRecords() {
          write(task, new UUID(0, 0), false);
        }
      };
    }

    void end(boolean succeeded) {
      if (succeeded) {
        // A blamed record that was tried again has come through.
        blamed.keySet().removeAll(retried);
        blamed.replaceAll((record, before) -> true);
        if (blamed.keySet().stream().noneMatch(deathsOn::containsKey)) {
          deaths.forEach(CrashLog::delete);
          deathsOn.forEach((id, count) -> delete(noteOfBlame(id, count)));
        }
      }
      delete(path);
      OPEN.remove(path);
      try {
        file.close();
      } catch (IOException e) {
        LOG.debug("Cannot close {}.", path, e);
      }
    }

    /** Throws unless the suspect is to be mapped now. Returns whether it has the heap to itself. */
    private boolean isAloneWith(UUID id, FailedRecord record) {
      int count = deathsOn.get(id);
      if (count >= DEATHS_TO_BLAME && killedAlone.contains(id) && isToBeBlamed(id, count)) {
        throw new PoisonRecordException(
            List.of(
                record.withDetail(
                    "the process died each time that it mapped this record, last with no other task running")),
            null);
      } else if (!TaskMonitor.current().isIsolated()) {
        throw new NeedsIsolation();
      }
      LOG.warn(
          "An earlier process died while it mapped the record {} of '{}'. It is tried again, alone.",
          record.key(),
          record.input());
      retried.add(id);
      return Heap.hasRoom();
    }

    /**
     * Each death is held against a record once. The next run tries it again, since the machine may
     * have been repaired. Only the second chance of an automatic quarantine is refused, if the
     * record has killed a process since it was first blamed.
     */
    private boolean isToBeBlamed(UUID id, int count) {
      if (count > DEATHS_TO_BLAME && blamed.remove(id, true)) {
        return true;
      }
      try {
        Files.createFile(noteOfBlame(id, count));
        blamed.put(id, false);
        return true;
      } catch (IOException blamedBefore) {
        return false;
      }
    }

    private Path noteOfBlame(UUID id, int count) {
      return path.resolveSibling("blamed." + prefix + id + "." + count);
    }

    private synchronized void write(int task, UUID record, boolean isAlone) {
      ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
      slot.putLong(record.getMostSignificantBits()).putLong(record.getLeastSignificantBits());
      try {
        file.seek((long) task * SLOT_BYTES);
        file.write(slot.put((byte) (isAlone ? 1 : 0)).array());
      } catch (IOException e) {
        LOG.debug("Cannot write to {}.", path, e);
      }
    }

    private void readIfDead(Path other, boolean isOfThisJob) {
      try {
        boolean isOld =
            Files.getLastModifiedTime(other).toInstant().isBefore(Instant.now().minus(KEPT));
        if (!isOld && !isOfThisJob) {
          return;
        }
        ByteBuffer slots;
        // The lock is shared, so that a reader does not make a dead process seem alive.
        synchronized (CrashLog.class) {
          try (RandomAccessFile left = new RandomAccessFile(other.toFile(), "r")) {
            if (left.getChannel().tryLock(0, Long.MAX_VALUE, true) == null
                || !Files.exists(other)) {
              return;
            }
            slots = ByteBuffer.allocate((int) left.length());
            left.readFully(slots.array());
          }
        }
        if (isOld) {
          delete(other);
          return;
        }
        deaths.add(other);
        while (slots.remaining() >= SLOT_BYTES) {
          UUID record = new UUID(slots.getLong(), slots.getLong());
          deathsOn.merge(record, 1, Integer::sum);
          if (slots.get() != 0) {
            killedAlone.add(record);
          }
        }
      } catch (IOException e) {
        LOG.debug("Cannot read {}.", other, e);
      }
    }
  }
}
