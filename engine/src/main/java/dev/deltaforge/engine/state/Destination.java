package dev.deltaforge.engine.state;

import dev.deltaforge.store.model.Table;
import java.io.Serializable;
import java.util.Optional;

/**
 * The folders for a run's new files. A dry run, which only takes digests, has none.
 *
 * @param separatesTables whether tables get files of their own. Older versions keep a run's files
 *     of tables for as long as they are kept, and with them whatever else is in those files.
 */
public record Destination(String inputFolder, String stateFolder, boolean separatesTables)
    implements Serializable {
  public static final Destination NOWHERE = new Destination("", "");

  public Destination(String inputFolder, String stateFolder) {
    this(inputFolder, stateFolder, false);
  }

  /** For a dry run that keeps its tables. */
  public static Destination ofTablesAlone(String folder) {
    return new Destination("", folder);
  }

  public boolean isDryRun() {
    return inputFolder.isEmpty();
  }

  public Destination separatingTables() {
    return new Destination(inputFolder, stateFolder, true);
  }

  Optional<String> folderOf(String set) {
    return Optional.of(SetNames.isSourceOfTruth(set) ? inputFolder : stateFolder)
        .filter(folder -> !folder.isEmpty() && (!isDryRun() || Table.isSet(set)));
  }
}
