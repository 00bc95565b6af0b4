package dev.deltaforge.connect.intake;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.formats.convert.PartitionFolders;
import dev.deltaforge.formats.source.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds files by their content: equal bytes after decompression, and equal values from folders such
 * as {@code day=1}, for the fields that the input has now.
 */
record ContentIndex(Intake intake, WatchedFolder folder) {
  /**
   * Begins the key of the mark that names the first file with a content. After the parser's
   * checksum come a line feed and the path's folders that might give values, if it has any.
   */
  static final String KEY = "/content ";

  private static final Pattern BEFORE_A_VALUE = Pattern.compile("/(?=[^/=]+=)");

  /**
   * A file with the checksum that its parser gave, which is that of the bytes, followed by the
   * values that it took from folders under the job of that time.
   */
  record Content(String path, String checksum) {
    String ofBytes() {
      return checksum.split("/", 2)[0];
    }

    String key() {
      String named =
          Source.foldersIn(path).stream()
              .filter(it -> it.contains("="))
              .collect(Collectors.joining("/"));
      return KEY + checksum + (named.isEmpty() ? "" : "\n" + named);
    }

    private Map<String, String> values() {
      Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      BEFORE_A_VALUE
          .splitAsStream(checksum)
          .skip(1)
          .map(it -> it.split("=", 2))
          .forEach(it -> values.put(it[0], it[1]));
      return values;
    }
  }

  /** Returns the mark by which a content is known from now on, unless it has one. */
  Map<String, String> noting(Content content) {
    return content.checksum.equals(FileMark.NO_CHECKSUM) || intake.mark(content.key()).isPresent()
        ? Map.of()
        : Map.of(content.key(), content.path);
  }

  /** Returns the marked files that have these bytes. */
  List<Content> withBytes(String checksum) {
    List<Content> found = new ArrayList<>();
    intake.forEachMarkKey(
        KEY + checksum,
        key ->
            intake
                .mark(key)
                .map(path -> new Content(path, key.substring(KEY.length()).split("\n", 2)[0]))
                .filter(it -> it.ofBytes().equals(checksum))
                .ifPresent(found::add));
    return found;
  }

  /** Returns whether two files with equal bytes would give equal records now. */
  boolean agree(Content one, Content other) {
    Input<?> input = intake.input();
    return Stream.concat(one.values().keySet().stream(), other.values().keySet().stream())
        .filter(
            field ->
                Stream.of(
                        input.shape().names().stream(),
                        input.orderField().stream(),
                        Stream.of(input.deleteMarker()))
                    .flatMap(names -> names)
                    .anyMatch(field::equalsIgnoreCase))
        .allMatch(field -> valuesOf(one, field).equals(valuesOf(other, field)));
  }

  /** Returns whether a file has the bytes that it had under a mark, whatever its time. */
  boolean isUnchanged(Found file, FileMark mark) {
    return !mark.checksum().equals(FileMark.NO_CHECKSUM)
        && folder.hasSizeOf(file, mark.stamp())
        && folder.checksumOf(file).equals(mark.checksum());
  }

  private List<String> valuesOf(Content file, String field) {
    String parsed = file.values().get(field);
    return parsed != null
        ? List.of(parsed)
        : PartitionFolders.valuesIn(Source.foldersIn(folder.nameOf(file.path)), field).stream()
            .map(Objects::toString)
            .toList();
  }
}
