package dev.deltaforge.connect.lake;

import dev.deltaforge.formats.convert.TableColumns.Naming;
import dev.deltaforge.formats.source.TableFile;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** A lake table as it was at one moment, with the snapshots that it still had. */
public interface LakeTable {
  /** Returns what tells it from a later table of the same name. */
  String id();

  /** Returns what names its newest snapshot. */
  String snapshot();

  /** Returns its newest columns, by which all snapshots are read. */
  List<LakeColumn> columns();

  /** Returns the ids of the columns by their names in a file that has no ids. */
  Naming naming();

  /**
   * Returns a snapshot's files, unless it has expired.
   *
   * @param key the columns that {@link DataFile#mayHold} will be asked about
   */
  Optional<List<DataFile>> filesOf(String snapshot, List<LakeColumn> key) throws IOException;

  /** A Parquet file, as one snapshot has it. */
  interface DataFile {
    TableFile file();

    /** Returns false if the table shows that another snapshot's file at its path is another. */
    boolean isSameAs(DataFile other) throws IOException;

    /** Returns names for its deletes. Two snapshots with equal names have the same rows of it. */
    List<String> deletes();

    /** Returns the positions of the rows that are not deleted. The caller may change the set. */
    BitSet liveRows() throws IOException;

    /** Returns whether the table, and no column of that name, gives this column's value. */
    boolean isPartitionedBy(int column);

    /** Returns the text of a column's value in case the file lacks the column, or null. */
    String valueIfAbsent(int column);

    /** Returns false only if no row has a value in this range of longs or strings. */
    boolean mayHold(LakeColumn column, Object least, Object greatest);
  }
}
