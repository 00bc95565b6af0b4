package dev.deltaforge.iceberg;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentCursor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;

/**
 * A Parquet file of a table, with its <em>index</em>: a sorted segment of the same rows, whose
 * weights are their positions plus one. The index says where a key's row is, and compaction reads
 * its rows, so the sink never decodes Parquet.
 *
 * @param name of the Parquet file. It describes the index, so a manifest tells all that a lookup
 *     needs
 */
record RowFile(String name, long rows, long bytes) {
  static RowFile of(DataFile file) {
    return new RowFile(Folders.nameOf(file.location()), file.recordCount(), file.fileSizeInBytes());
  }

  static String nameFor(Segment index) {
    return Stream.of(
            Folders.nameOf(index.file()),
            index.id(),
            index.rootOffset(),
            index.rootSize(),
            index.firstPartition(),
            index.lastPartition())
        .map(String::valueOf)
        .collect(Collectors.joining("_", "", ".parquet"));
  }

  /** Returns the position in the Parquet file of the row that a cursor of the index stands on. */
  static int positionOf(SegmentCursor row) {
    return Math.toIntExact(row.weight() - 1);
  }

  Segment index() {
    String[] parts = name.split("[_.]", -1);
    long rootOffset = Long.parseLong(parts[2]);
    int rootSize = Integer.parseInt(parts[3]);
    return new Segment(
        TableFolder.PRIVATE + "/" + parts[0],
        Integer.parseInt(parts[1]),
        rootOffset,
        rootSize,
        Integer.parseInt(parts[4]),
        Integer.parseInt(parts[5]),
        rows,
        rootOffset + rootSize,
        Digest.EMPTY);
  }

  DataFile describe(TableFolder folder) {
    return DataFiles.builder(PartitionSpec.unpartitioned())
        .withPath(String.join("/", folder.location(), TableFolder.DATA, name))
        .withFormat(FileFormat.PARQUET)
        .withRecordCount(rows)
        .withFileSizeInBytes(bytes)
        .build();
  }
}
