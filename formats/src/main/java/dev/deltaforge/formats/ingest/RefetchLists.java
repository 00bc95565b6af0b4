package dev.deltaforge.formats.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Submitted.Refetch;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.OpenFile;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Keeps the URLs that a batch leaves to be fetched again, for 30 days. If the answer is lost, a
 * repeat cannot find them anew once its files have left the inbox, or were staged and have been
 * published. Each try saves the list of its answer, and in further pages what that leaves out.
 */
public record RefetchLists(Storage storage, String batchId) {

  private static final String ANSWER = "";
  private static final String OVERFLOW = "more.";
  private static final String FOLDER = Folders.REFETCH;

  // Release 0.3.0 also saved a hash of the paths.
  @JsonIgnoreProperties("paths_hash")
  private record Saved(Refetch refetch) {}

  /** Saves the list of an answer. */
  void add(Refetch refetch) {
    if (refetch.count() > 0) {
      save(ANSWER, refetch);
    }
  }

  void addOverflow(List<String> urls) {
    save(OVERFLOW, new Refetch(urls.size(), urls));
  }

  /**
   * Returns a page of the whole list, counting from 0, or no URL after the last. Pages may overlap.
   */
  public Refetch page(int wanted) {
    int left = wanted;
    for (String folder : foldersOf(days())) {
      for (String kind : List.of(ANSWER, OVERFLOW)) {
        OptionalLong size;
        for (int number = 0;
            (size = storage.size(pathOf(folder, kind, number))).isPresent();
            number++) {
          if (left-- == 0) {
            List<String> urls =
                read(pathOf(folder, kind, number), (int) size.getAsLong()).refetch.urls();
            return new Refetch(urls.size(), urls);
          }
        }
      }
    }
    return Refetch.NONE;
  }

  /** Saves a page unless it is there. */
  private void save(String kind, Refetch refetch) {
    long today = today();
    storage.prepare(FOLDER);
    byte[] list = WIRE.write(new Saved(refetch));
    storage.prepare(FOLDER + "/" + today);
    storage.prepare(folderOf(today));
    for (int number = 0; ; number++) {
      String path = pathOf(folderOf(today), kind, number);
      if (storage.size(path).isEmpty() && storage.putIfAbsent(path, list)) {
        return;
      }
      OptionalLong size = storage.size(path);
      if (size.isEmpty()) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE, "Cannot write to the store's refetch/. Send the batch again.");
      } else if (size.getAsLong() == list.length
          && read(path, list.length).refetch.equals(refetch)) {
        return;
      }
    }
  }

  private List<Long> days() {
    return storage.list(FOLDER).stream()
        .filter(day -> day.matches("\\d{5}"))
        .map(Long::valueOf)
        .sorted()
        .toList();
  }

  /** Returns the URLs of all tries, some of which may have been fetched again since. */
  Refetch all() {
    Set<String> urls = new LinkedHashSet<>();
    long count = 0;
    long today = today();
    for (String folder : foldersOf(List.of(today - 1, today, today + 1))) {
      OptionalLong size;
      for (int number = 0;
          (size = storage.size(pathOf(folder, ANSWER, number))).isPresent();
          number++) {
        Saved saved = read(pathOf(folder, ANSWER, number), (int) size.getAsLong());
        urls.addAll(saved.refetch.urls());
        count = Math.max(count, saved.refetch.count());
      }
    }
    return new Refetch(Math.max(count, urls.size()), List.copyOf(urls));
  }

  private Saved read(String path, int size) {
    return WIRE.read(OpenFile.readStart(storage, path, size), Saved.class);
  }

  /** A day has 256 folders, since one on HDFS takes only a million names. */
  private String folderOf(long day) {
    return "%s/%s/%.2s".formatted(FOLDER, day, hash(batchId));
  }

  /** Before format 9, the lists lay in the day's own folder. */
  private List<String> foldersOf(List<Long> days) {
    return days.stream().flatMap(day -> Stream.of(FOLDER + "/" + day, folderOf(day))).toList();
  }

  private String pathOf(String folder, String kind, int number) {
    return "%s/%s.%s%s".formatted(folder, hash(batchId), kind, number);
  }

  private static String hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
  }

  private static long today() {
    return LocalDate.now(ZoneOffset.UTC).toEpochDay();
  }
}
