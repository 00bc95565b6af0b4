package dev.deltaforge.formats.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Submitted.Refetch;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;

/**
 * Keeps the URLs that a batch leaves to be fetched again, for at least a day. If the answer is
 * lost, a repeat cannot find them anew once its files have left the inbox, or were staged and have
 * been published. Each try saves its own list, and a repeat gets all of them.
 */
record RefetchLists(Storage storage, String batchId) {
  private static final String FOLDER = Folders.REFETCH;

  // Release 0.3.0 also saved a hash of the paths.
  @JsonIgnoreProperties("paths_hash")
  private record Saved(Refetch refetch) {}

  /** Also deletes the lists from before yesterday. */
  void add(Refetch refetch) {
    if (refetch.count() == 0) {
      return;
    }
    long today = today();
    storage.prepare(FOLDER);
    storage.delete(
        storage.list(FOLDER).stream()
            .filter(day -> day.matches("\\d{5}") && Long.parseLong(day) < today - 1)
            .map(day -> FOLDER + "/" + day)
            .toList());
    byte[] list = WIRE.write(new Saved(refetch));
    storage.prepare(FOLDER + "/" + today);
    for (int number = 0; !storage.putIfAbsent(pathOf(today, number), list); number++) {
      if (storage.size(pathOf(today, number)).isEmpty()) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE, "Cannot write to the store's refetch/. Send the batch again.");
      }
    }
  }

  /** Returns the URLs of all tries, some of which may have been fetched again since. */
  Refetch all() {
    Set<String> urls = new LinkedHashSet<>();
    long count = 0;
    long today = today();
    for (long day = today - 1; day <= today + 1; day++) {
      OptionalLong size;
      for (int number = 0; (size = storage.size(pathOf(day, number))).isPresent(); number++) {
        Saved saved = read(pathOf(day, number), (int) size.getAsLong());
        urls.addAll(saved.refetch.urls());
        count = Math.max(count, saved.refetch.count());
      }
    }
    return new Refetch(Math.max(count, urls.size()), List.copyOf(urls));
  }

  private Saved read(String path, int size) {
    byte[] list = new byte[size];
    try (var file = storage.open(path)) {
      file.read(0, list, 0, size);
    }
    return WIRE.read(list, Saved.class);
  }

  private String pathOf(long day, int number) {
    return "%s/%s/%s.%s".formatted(FOLDER, day, hash(batchId), number);
  }

  private static String hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
  }

  private static long today() {
    return LocalDate.now(ZoneOffset.UTC).toEpochDay();
  }
}
