package dev.deltaforge.formats.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A shell passes a wildcard on as it is, once a first try has taken all that it stood for. This
 * tells such a repeat from another batch, by a sample of the first try's paths.
 */
final class Wildcards {
  /** The sample is kept for ever. */
  private static final int MOST_SAMPLED = 8;

  private Wildcards() {}

  /** Returns a {@linkplain ContentNotes note} of the first and last path, and some between. */
  static String sampleOf(List<String> paths) {
    return IntStream.range(0, MOST_SAMPLED)
        .mapToObj(i -> paths.get(i * (paths.size() - 1) / (MOST_SAMPLED - 1)))
        .distinct()
        .map(it -> HexFormat.of().formatHex(it.getBytes(UTF_8)))
        .collect(Collectors.joining("-"));
  }

  /** Returns whether paths with a wildcard stand for that sample, and for nothing that is left. */
  static boolean standFor(List<String> patterns, String sample, Storage storage) {
    List<String> taken =
        Stream.of(sample.split("-", -1))
            .map(it -> new String(HexFormat.of().parseHex(it), UTF_8))
            .toList();
    return patterns.stream().anyMatch(Wildcards::hasWildcard)
        && taken.stream().allMatch(path -> patterns.stream().anyMatch(it -> matches(it, path)))
        && patterns.stream().allMatch(it -> taken.stream().anyMatch(path -> matches(it, path)))
        && patterns.stream().allMatch(it -> expand(it, storage).isEmpty());
  }

  private static List<String> expand(String pattern, Storage storage) {
    if (!hasWildcard(pattern)) {
      return storage.status(pattern).isPresent() ? List.of(pattern) : List.of();
    }
    String last = Folders.nameOf(pattern);
    return expand(Folders.parentOf(pattern), storage).stream()
        .filter(it -> storage.status(it).filter(Wildcards::isFolder).isPresent())
        .flatMap(
            folder ->
                storage.list(folder).stream()
                    .filter(
                        it -> matches(last, it) && (last.startsWith(".") || !it.startsWith(".")))
                    .map(it -> folder + "/" + it))
        .toList();
  }

  private static boolean isFolder(FileStatus status) {
    return status.kind() == FileStatus.Kind.FOLDER;
  }

  private static boolean hasWildcard(String path) {
    return path.matches(".*[*?\\[].*");
  }

  private static boolean matches(String pattern, String path) {
    try {
      return FileSystems.getDefault()
          .getPathMatcher("glob:" + pattern.replaceAll("[{}\\\\]", "\\\\$0"))
          .matches(Path.of(path));
    } catch (IllegalArgumentException noPattern) {
      return pattern.equals(path);
    }
  }
}
