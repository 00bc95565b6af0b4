package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.Contents.Content;
import dev.deltaforge.connect.intake.FolderMarks.Marked;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The files that can stand in for taken files, as in an archive within the folder. */
final class Copies {
  private record Copy(Content content, boolean isCorrected) {}

  private final Contents contents;
  private final Map<String, List<Copy>> byChecksum = new HashMap<>();

  /** A mark of format 6 has no checksum. */
  private final Map<String, List<Copy>> byFirstPath = new HashMap<>();

  private final Set<String> used = new HashSet<>();

  Copies(Contents contents) {
    this.contents = contents;
  }

  /** Adds a file by the content that it has. */
  void add(Content content) {
    index(new Copy(content, false));
  }

  /** Adds a file by the content that it had before the operator corrected it. */
  void addCorrected(Content content) {
    index(new Copy(content, true));
  }

  /** Returns the path of a copy that stands in for no other file. */
  Optional<String> claimFor(Marked taken) {
    String checksum = taken.mark().checksum();
    Optional<String> path =
        (checksum.equals(FileMark.NO_CHECKSUM)
                ? byFirstPath.getOrDefault(taken.path(), List.of())
                : byChecksum.getOrDefault(checksum, List.of()))
            .stream()
                .filter(it -> !used.contains(it.content.path()) && agrees(taken.path(), it.content))
                .min(Comparator.comparing(Copy::isCorrected))
                .map(it -> it.content.path());
    path.ifPresent(used::add);
    return path;
  }

  private void index(Copy copy) {
    List<Content> originals = contents.everWithBytes(copy.content.ofBytes());
    if (!originals.isEmpty()) {
      byChecksum.computeIfAbsent(copy.content.ofBytes(), it -> new ArrayList<>()).add(copy);
    }
    originals.stream()
        .filter(it -> contents.agree(it, copy.content))
        .forEach(it -> byFirstPath.computeIfAbsent(it.path(), path -> new ArrayList<>()).add(copy));
  }

  /** A content's key has the folders that may give values, so any file in such folders will do. */
  private boolean agrees(String path, Content copy) {
    return contents.everWithBytes(copy.ofBytes()).stream()
        .filter(it -> it.key().equals(new Content(path, it.checksum()).key()))
        .allMatch(it -> contents.agree(it, copy));
  }
}
