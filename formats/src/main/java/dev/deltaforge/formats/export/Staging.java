package dev.deltaforge.formats.export;

import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.Format;
import java.io.Serializable;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the files of one export, and the hidden folders in which they are written.
 *
 * @param partial the inputs that also have quarantined records, which no export holds
 */
public record Staging(String location, String id, long version, Format format, Set<String> partial)
    implements Serializable {
  static final String HIDDEN = ".exporting-";

  /** Has the form of a table's folder, so that earlier releases take it away too. */
  private static final String GATE = "-old-.gate";

  private static final Pattern FILE =
      Pattern.compile(
          "v(\\d{1,18})-\\d+-[0-9a-f]{8}(?:"
              + BatchFiles.WITHOUT_QUARANTINED
              + ")?\\.(jsonl|parquet)");

  /** What a table's hidden folder holds. */
  enum Phase {
    /** The files of any attempt, as they are written. */
    OPEN,
    /** The same, where no attempt can add to them. */
    CLOSED,
    /** Other exports' files, on their way out. */
    OLD
  }

  public Staging withPartial(Set<String> inputs) {
    return new Staging(location, id, version, format, Set.copyOf(inputs));
  }

  /** Returns a path within the location that no other attempt at this shard will get. */
  public String newFile(String table, int shard) {
    String attempt = UUID.randomUUID().toString().substring(0, 8);
    return String.format(
        Locale.ROOT,
        "%s/v%d-%05d-%s%s.%s",
        folder(Phase.OPEN, table),
        version,
        shard,
        attempt,
        partial.contains(table) ? BatchFiles.WITHOUT_QUARANTINED : "",
        format);
  }

  String folder(Phase phase, String table) {
    return HIDDEN + id + "-" + phase.name().toLowerCase(Locale.ROOT) + "-" + table;
  }

  /** Returns the folder through which tables come and go. See {@link ExportFolder}. */
  String gate() {
    return HIDDEN + id + GATE;
  }

  static boolean isGate(String stagingFolder) {
    return stagingFolder.endsWith(GATE);
  }

  /** Returns whether an export made the folder of this name. */
  static boolean isStagingFolder(String name) {
    return name.matches(Pattern.quote(HIDDEN) + "[0-9a-f-]{36}-(open|closed|old)-.+");
  }

  /** Returns the version that an exported file is of, or -1 if no export wrote it. */
  static long versionOf(String fileName) {
    Matcher name = FILE.matcher(fileName);
    return name.matches() ? Long.parseLong(name.group(1)) : -1;
  }
}
