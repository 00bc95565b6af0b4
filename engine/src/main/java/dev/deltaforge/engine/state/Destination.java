package dev.deltaforge.engine.state;

import java.io.Serializable;
import java.util.Optional;

/** The folders for a run's new files. A dry run, which only takes digests, has none. */
public record Destination(String inputFolder, String stateFolder) implements Serializable {
  public static final Destination NOWHERE = new Destination("", "");

  Optional<String> folderOf(String set) {
    return Optional.of(Sets.isPrecious(set) ? inputFolder : stateFolder)
        .filter(folder -> !folder.isEmpty());
  }
}
