package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Finds the files of one batch that may be taken files under new names. Such a file begins like a
 * taken one, and either has its path but for a compression suffix, or has {@linkplain
 * WatchedFolder#keptByAMove what a move keeps} while the taken one is gone. Content alone says
 * nothing, since a new file may repeat an old one.
 */
final class Lookalikes {
  /** Bounds the cost of a producer that repeats one file for ever. */
  private static final int PATHS_IN_A_MARK = 8;

  private static final String SEPARATOR = "\0";
  private static final Pattern COMPRESSED = Pattern.compile("\\.(gz|gzip|zst|zstd)$");

  /** What a file would keep under a new name, as the key of a mark that lists such files. */
  private record Trait(String key, Found file, boolean mustBeGone) {}

  private final WatchedFolder folder;
  private final Intake intake;
  private final Map<String, String> marks = new HashMap<>();

  Lookalikes(WatchedFolder folder, Intake intake) {
    this.folder = folder;
    this.intake = intake;
  }

  /** Notes the batch's files, and returns the paths that some of them may have had before. */
  Map<Found, String> formerPathsOf(List<Found> files) {
    List<Optional<String>> starts = folder.storage().each(files, folder::hashOfStart);
    List<Trait> traits = new ArrayList<>();
    for (int i = 0; i < files.size(); i++) {
      Found file = files.get(i);
      if (starts.get(i).isPresent()) {
        String start = " " + starts.get(i).get();
        String plainPath = COMPRESSED.matcher(file.path()).replaceFirst("");
        traits.add(new Trait("/name " + plainPath + start, file, false));
        traits.add(new Trait("/move " + folder.keptByAMove(file) + start, file, true));
      }
    }
    // Marks cost least in the order of their keys.
    traits.sort(Comparator.comparing(Trait::key));
    Map<Found, String> former = new HashMap<>();
    traits.forEach(trait -> note(trait).ifPresent(path -> former.put(trait.file, path)));
    return former;
  }

  /** Returns the marks that the batch must save. Their keys begin with a slash, as no path does. */
  Map<String, String> marks() {
    return marks;
  }

  private Optional<String> note(Trait trait) {
    List<String> paths = new ArrayList<>();
    Optional.ofNullable(marks.get(trait.key))
        .or(() -> intake.mark(trait.key))
        .ifPresent(mark -> paths.addAll(List.of(mark.split(SEPARATOR, -1))));
    paths.remove(trait.file.path());
    Optional<String> former =
        paths.stream()
            .filter(path -> intake.mark(path).isPresent())
            .filter(path -> !trait.mustBeGone || folder.find(path).isEmpty())
            .findFirst();
    former.ifPresent(paths::remove);
    paths.add(0, trait.file.path());
    marks.put(trait.key, String.join(SEPARATOR, paths.stream().limit(PATHS_IN_A_MARK).toList()));
    return former;
  }
}
