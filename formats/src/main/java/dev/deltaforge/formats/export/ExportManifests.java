package dev.deltaforge.formats.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Storage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Lists the files that exports have written to a folder, which alone a later export may delete.
 *
 * <p>Each export writes one manifest for each table, with its origin and then a file's name on each
 * line, before that table's folder appears. Manifests are hidden files beside the tables' folders,
 * whose readers take every file for rows.
 */
record ExportManifests(Storage storage) {
  static final String PREFIX = ".manifest-";

  /** No file has such a name. Release 0.3.0 wrote no such line. */
  private static final Pattern ORIGIN = Pattern.compile("([0-9]{1,18})/(\\w+)/(\\w+)");

  /** Makes a manifest durable. {@code exportId} is a UUID. */
  void add(String exportId, String table, ExportOrigin origin, Collection<String> fileNames) {
    String text =
        "%s/%s/%s\n%s"
            .formatted(
                origin.version(), origin.versionId(), origin.kind(), String.join("\n", fileNames));
    storage.putIfAbsent(PREFIX + exportId + "-" + table, text.getBytes(UTF_8));
    storage.sync("");
  }

  /** Returns the paths of a table's manifests. */
  List<String> of(String table) {
    return storage.list("").stream()
        .filter(
            name -> name.matches(Pattern.quote(PREFIX) + "[0-9a-f-]{36}-" + Pattern.quote(table)))
        .toList();
  }

  /** Returns the names in all of a table's manifests. */
  Set<String> filesOf(String table) {
    return linesOf(table).stream().flatMap(List::stream).collect(Collectors.toSet());
  }

  /** Returns where these files of a table came from, as far as its manifests say. */
  List<ExportOrigin> originsOf(String table, Collection<String> files) {
    Set<String> present = Set.copyOf(files);
    return linesOf(table).stream()
        .filter(lines -> lines.stream().anyMatch(present::contains))
        .map(lines -> ORIGIN.matcher(lines.get(0)))
        .filter(Matcher::matches)
        .map(it -> new ExportOrigin(Long.parseLong(it.group(1)), it.group(2), it.group(3)))
        .toList();
  }

  private List<List<String>> linesOf(String table) {
    List<List<String>> all = new ArrayList<>();
    for (String manifest : of(table)) {
      byte[] bytes = new byte[Math.toIntExact(storage.size(manifest).orElse(0))];
      try (var file = storage.open(manifest)) {
        file.read(0, bytes, 0, bytes.length);
        all.add(new String(bytes, UTF_8).lines().toList());
      } catch (DeltaForgeException e) {
        // An export that has just replaced the table deletes the earlier manifests.
        if (storage.size(manifest).isPresent()) {
          throw e;
        }
      }
    }
    return all;
  }

  /** Deletes manifests whose files are gone. */
  void discard(List<String> manifests) {
    try {
      storage.delete(manifests);
    } catch (DeltaForgeException e) {
      // They do no harm, and the next export tries again.
    }
  }
}
