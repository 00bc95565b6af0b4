package dev.deltaforge.connect.source;

import dev.deltaforge.formats.source.FileSource;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Some records, and the position that follows them.
 *
 * @param position is repeated in every entry of the batch log, so it may have 24,000 characters at
 *     most
 * @param lines writes the records, or is null if they are in {@code files}
 * @param marks see {@link #marking}
 * @param snapshot whether all other records of the input are deleted
 */
public record SourceBatch(
    Map<String, String> position,
    Lines lines,
    List<FileSource> files,
    Check whenRead,
    Map<String, String> marks,
    boolean snapshot) {
  /** Writes JSON Lines, as {@code submit} takes them. */
  public interface Lines {
    void writeTo(OutputStream out) throws IOException;
  }

  /** Is called once the records have been read, and throws if they must not count. */
  public interface Check {
    /**
     * Returns more marks to save.
     *
     * @param checksums by name, of the files that have records and {@linkplain
     *     FileSource#needsChecksum asked for one}
     */
    Map<String, String> marksFor(Map<String, String> checksums);

    /** Returns groups of files' names whose order is unknown, and so must decide no record. */
    default Collection<List<String>> ties() {
      return List.of();
    }
  }

  public static SourceBatch ofLines(Map<String, String> position, Lines lines) {
    return new SourceBatch(position, lines, List.of(), checksums -> Map.of(), Map.of(), false);
  }

  /**
   * Returns a batch of files in any format that {@code submit} takes. The workers parse those at
   * URLs.
   */
  public static SourceBatch ofFiles(
      Map<String, String> position, List<FileSource> files, Check whenRead) {
    return new SourceBatch(position, null, files, whenRead, Map.of(), false);
  }

  /**
   * Also saves these texts under their keys. Marks are part of the position, and there may be
   * millions.
   */
  public SourceBatch marking(Map<String, String> values) {
    return new SourceBatch(position, lines, files, whenRead, values, snapshot);
  }

  /** In a reload, deletes all records of the input that the reload does not give. */
  public SourceBatch asSnapshot() {
    return new SourceBatch(position, lines, files, whenRead, marks, true);
  }
}
