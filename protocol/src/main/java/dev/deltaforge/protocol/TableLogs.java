package dev.deltaforge.protocol;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.File;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Refuses a file that lies anywhere under a table with a log: Delta Lake, Hudi, Iceberg or Spark's
 * streaming sink. Such a table keeps superseded and uncommitted files beside its live ones. A shell
 * expands wildcards, so a file that is named is no safer than one that is found in a folder.
 */
public final class TableLogs {
  private static final List<String> MARKERS =
      List.of(
          "_delta_log",
          "_spark_metadata",
          ".hoodie",
          ".hoodie_partition_metadata",
          ".hoodie_partition_metadata.parquet");

  private static final Pattern ICEBERG_METADATA =
      Pattern.compile(
          "(v[0-9]+|[0-9]{5,}-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})"
              + "(\\.gz)?\\.metadata\\.json(\\.gz)?");

  private final Predicate<String> exists;
  private final Function<String, List<String>> list;
  private final Set<String> checked = new HashSet<>();

  /** Both functions take paths like those that will be checked. */
  public TableLogs(Predicate<String> exists, Function<String, List<String>> list) {
    this.exists = exists;
    this.list = list;
  }

  /** Checks local files, as they are named and behind their links. */
  public static void checkNoneAbove(List<Path> files) {
    TableLogs logs =
        new TableLogs(
            path -> new File(path).exists(),
            path -> List.of(Objects.requireNonNullElse(new File(path).list(), new String[0])));
    for (Path file : files) {
      Path named = LocalPaths.absolute(file);
      logs.checkNoneAbove(named.toString());
      logs.checkNoneAbove(LocalPaths.real(named).toString());
    }
  }

  /** Checks each folder above a file, unless an earlier file had that folder too. */
  public void checkNoneAbove(String file) {
    for (int end = file.lastIndexOf('/'); end > 0; end = file.lastIndexOf('/', end - 1)) {
      String folder = file.substring(0, end);
      if (!checked.add(folder)) {
        return;
      }
      for (String marker : MARKERS) {
        if (exists.test(folder + "/" + marker)) {
          throw refusal(file, folder + "/" + marker);
        }
      }
      String parent = folder.substring(0, folder.lastIndexOf('/') + 1);
      if (folder.equals(parent + "data")
          && list.apply(parent + "metadata").stream()
              .anyMatch(ICEBERG_METADATA.asMatchPredicate())) {
        throw refusal(file, parent + "metadata");
      }
    }
  }

  private static DeltaForgeException refusal(String file, String marker) {
    return new BatchRefusedException(
        ErrorCode.BAD_USAGE,
        """
        %s belongs to a table whose log says which of its files count, as %s shows. That log is not \
        read, so deleted, replaced or uncommitted rows could come back. None of the batch was accepted.
        Write the table's rows to a plain folder, or name only the files that count and add \
        --ignore-table-log. A source can follow an Iceberg or Delta table: see `source add`."""
            .formatted(file, marker));
  }
}
