package dev.deltaforge.server.schedule;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.election.Activity.Failure;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Version;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The latest runs that failed or were cancelled on a server, each as a small file in the store, so
 * that every server lists them, also after a restart. They are only notes: nothing depends on one.
 */
public record FailedRuns(Store store) {
  static final int KEPT = 20;

  private static final String FOLDER = Folders.FAILED_RUNS;
  private static final int RECORDS_KEPT = 5;

  /**
   * A run that published nothing, and its retries that failed in the same way.
   *
   * @param version the version that it was to make
   * @param since when the first of those attempts failed
   * @param failure that of the last attempt
   */
  public record FailedRun(long version, Instant since, Failure failure) {}

  /** Returns them newest first. */
  public List<FailedRun> list() {
    List<String> paths = paths().stream().limit(KEPT).toList();
    return store.storage().each(paths, this::read).stream().flatMap(Optional::stream).toList();
  }

  /** Returns the failure that keeps the pending batches from the next version, if one is noted. */
  public Optional<Failure> unresolved() {
    Version head = store.head();
    return paths().stream()
        .findFirst()
        .flatMap(this::read)
        .filter(run -> run.version() == store.numberAfter(head.number()))
        .map(FailedRun::failure)
        .filter(it -> it.code() != ErrorCode.CANCELLED && store.accepted() > head.inputVersion());
  }

  /** Notes a failure. A retry replaces its note, so that it cannot push out all the others. */
  void add(long version, Failure failure) {
    Storage storage = store.storage();
    List<String> paths = paths();
    deleteLeftovers(paths);
    Optional<FailedRun> repeated =
        paths.stream()
            .findFirst()
            .flatMap(this::read)
            .filter(last -> failure.attempts() > 1 && last.version() == version)
            .filter(last -> last.failure().message().equals(failure.message()));
    var shortened =
        new Failure(
            failure.at(),
            failure.code(),
            failure.message(),
            repeated.map(last -> last.failure().attempts() + 1).orElse(1),
            failure.records().stream().limit(RECORDS_KEPT).toList());
    Instant since = repeated.map(FailedRun::since).orElse(failure.at());
    byte[] note = WIRE.write(new FailedRun(version, since, shortened));

    long number = paths.isEmpty() ? 1 : part(paths.get(0), 1) + 1;
    storage.prepare(FOLDER);
    // A reader must know a file's size, so the name tells it.
    if (storage.putIfAbsent("%s/%s-%s".formatted(FOLDER, number, note.length), note)) {
      storage.delete(
          repeated.isPresent() ? paths.subList(0, 1) : paths.stream().skip(KEPT - 1).toList());
    }
  }

  /**
   * A write that fails may leave a hidden file, or a note too many, and clean-up does not look
   * here. Deleting them before each write bounds the folder, however many writes fail.
   */
  private void deleteLeftovers(List<String> paths) {
    Stream<String> hidden =
        store.storage().list(FOLDER).stream()
            .filter(name -> name.startsWith("."))
            .map(name -> FOLDER + "/" + name);
    store.storage().delete(Stream.concat(hidden, paths.stream().skip(KEPT)).toList());
  }

  private List<String> paths() {
    return store.storage().list(FOLDER).stream()
        .filter(name -> name.matches("\\d{1,15}-\\d{1,6}"))
        .map(name -> FOLDER + "/" + name)
        .sorted(Comparator.comparingLong(path -> -part(path, 1)))
        .toList();
  }

  private Optional<FailedRun> read(String path) {
    byte[] note = new byte[(int) part(path, 2)];
    try (var file = store.storage().open(path)) {
      file.read(0, note, 0, note.length);
      return Optional.ofNullable(WIRE.read(note, FailedRun.class))
          .filter(run -> run.failure() != null);
    } catch (DeltaForgeException | UncheckedIOException replacedOrUnreadable) {
      return Optional.empty();
    }
  }

  /** Returns a note's number (1) or size (2). */
  private static long part(String path, int which) {
    return Long.parseLong(path.substring(FOLDER.length()).split("[/-]")[which]);
  }
}
