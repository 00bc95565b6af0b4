package dev.deltaforge.iceberg;

import dev.deltaforge.zset.Segment;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.roaringbitmap.RoaringBitmap;

/** A data file, with its rows that were deleted earlier and those that this step deletes. */
final class LiveFile {
  final DataFile data;
  final Segment index;

  /** Null if no row was deleted earlier. */
  final DeleteFile vector;

  final RoaringBitmap newlyDeleted = new RoaringBitmap();

  private final TableFolder folder;
  private PositionDeleteIndex deletedEarlier;

  LiveFile(DataFile data, DeleteFile vector, TableFolder folder) {
    this.data = data;
    this.index = RowFile.of(data).index();
    this.vector = vector;
    this.folder = folder;
  }

  void delete(int position) {
    if (!deletedEarlier().isDeleted(position)) {
      newlyDeleted.add(position);
    }
  }

  boolean isDeleted(int position) {
    return newlyDeleted.contains(position) || deletedEarlier().isDeleted(position);
  }

  long liveRows() {
    return data.recordCount()
        - newlyDeleted.getLongCardinality()
        - (vector == null ? 0 : vector.recordCount());
  }

  double liveShare() {
    return (double) liveRows() / data.recordCount();
  }

  PositionDeleteIndex deletedEarlier() {
    if (deletedEarlier == null) {
      deletedEarlier =
          vector == null
              ? PositionDeleteIndex.empty()
              : PositionDeleteIndex.deserialize(
                  folder.read(
                      vector.location(), vector.contentOffset(), vector.contentSizeInBytes()),
                  vector);
    }
    return deletedEarlier;
  }
}
