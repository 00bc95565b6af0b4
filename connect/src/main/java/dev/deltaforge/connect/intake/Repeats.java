package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Resume;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * What a folder's source does with a file that has the content of a file taken under another name.
 * To take a copy would undo newer values, and to skip new data would lose it. The two look the
 * same, so only the operator can choose.
 */
enum Repeats {
  STOP,
  TAKE,
  SKIP;

  static final String OPTION = "repeats";

  /** Begins the key of the mark that names the first file with a checksum. No path begins so. */
  private static final String CONTENT = "/content ";

  static Repeats of(ConnectorSpec spec) {
    return valueOf(spec.options().getOrDefault(OPTION, "stop").toUpperCase(Locale.ROOT));
  }

  /** The choice for one sync overrides the source's option. */
  Repeats unless(Resume choice) {
    return choice == Resume.REPLAY_CHANGED ? TAKE : choice == Resume.SKIP_CHANGED ? SKIP : this;
  }

  /** Returns the marks of the files' contents, or throws if one of the files must not be taken. */
  Map<String, String> marksFor(
      Intake intake, WatchedFolder folder, List<Found> files, Map<String, String> checksums) {
    UnaryOperator<String> checksumOf = path -> checksums.get(folder.nameOf(path));
    // Marks cost least in the order of their keys. Equal files stay oldest first.
    List<String> paths =
        files.stream()
            .map(Found::path)
            .filter(path -> checksumOf.apply(path) != null)
            .sorted(Comparator.comparing(checksumOf))
            .toList();
    Map<String, String> marks = new HashMap<>();
    Set<String> toSkip = new HashSet<>();
    for (String path : paths) {
      String first =
          marks.computeIfAbsent(
              CONTENT + checksumOf.apply(path), key -> intake.mark(key).orElse(path));
      if (!first.equals(path) && this == STOP) {
        throw new DeltaForgeException(
            ErrorCode.BAD_INPUT,
            """
            %s has the same content as the earlier file %s, so the source has stopped. If it is a \
            copy or was moved, `source sync --skip-changed` goes on without all repeated or \
            changed files. If it is new data, `source sync --replay-changed` takes them all. To \
            choose for good, add the source again with --option repeats=skip or repeats=take."""
                .formatted(folder.nameOf(path), folder.nameOf(first)));
      } else if (!first.equals(path) && this == SKIP) {
        toSkip.add(path);
      }
    }
    if (!toSkip.isEmpty()) {
      throw new MustSkip(toSkip);
    }
    return marks;
  }

  /** Says that a batch must be read again without some files. */
  static final class MustSkip extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Set<String> paths;

    MustSkip(Set<String> paths) {
      super("These files are repeats: " + paths);
      this.paths = paths;
    }

    Set<String> paths() {
      return paths;
    }
  }
}
