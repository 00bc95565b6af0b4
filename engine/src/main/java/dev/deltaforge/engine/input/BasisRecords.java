package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.io.Serializable;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The records of one input in the versions that some markers name. Equal fingerprints mean equal
 * bytes, so a marker may take its body from whichever of them has its key and fingerprint.
 */
public record BasisRecords(String input, int partitions, List<BasisRecords.Records> versions)
    implements Serializable {
  public static final BasisRecords NONE = new BasisRecords("", 1, List.of());

  /** The files of the input's current records in one version. */
  public record Records(List<Segment> rows, List<BlobFile> blobs) implements Serializable {
    static Records of(State state, String set) {
      return new Records(state.segments(set), state.blobFiles(set));
    }

    List<Records> byShard(Shards shards) {
      var ownRows = shards.deal(rows, Segment::firstPartition, Segment::lastPartition);
      var ownBlobs = shards.deal(blobs, BlobFile::firstPartition, BlobFile::lastPartition);
      return IntStream.range(0, shards.count())
          .mapToObj(shard -> new Records(ownRows.get(shard), ownBlobs.get(shard)))
          .toList();
    }
  }

  /** Returns the bases of these parts, which last while the parts are pending. */
  public static BasisRecords of(Store store, String input, Collection<Part> parts) {
    return ofVersions(store, input, Part.basesOf(parts).descendingSet());
  }

  public static BasisRecords ofVersions(Store store, String input, Collection<Long> numbers) {
    String set = SetNames.records(input);
    return new BasisRecords(
        input,
        store.partitions(),
        numbers.stream().map(store::state).map(state -> Records.of(state, set)).toList());
  }

  /** Returns the share of the partitions from {@code first} to {@code last}. */
  public BasisRecords within(int first, int last) {
    return new BasisRecords(
        input,
        partitions,
        versions.stream()
            .map(
                all ->
                    new Records(
                        all.rows.stream().filter(it -> it.overlaps(first, last)).toList(),
                        all.blobs.stream().filter(it -> it.overlaps(first, last)).toList()))
            .toList());
  }

  /** Returns each shard's share, for the cost of one {@link #within}. */
  List<BasisRecords> byShard(Shards shards) {
    List<List<Records>> dealt = versions.stream().map(all -> all.byShard(shards)).toList();
    return IntStream.range(0, shards.count())
        .mapToObj(shard -> dealt.stream().map(version -> version.get(shard)).toList())
        .map(own -> new BasisRecords(input, partitions, own))
        .toList();
  }

  public Reader open(SegmentReader files) {
    return new Reader(this, files);
  }

  /** Finds the records of markers, best in the order of their routed keys. For one thread. */
  public static final class Reader {
    private final BasisRecords bases;
    private final SegmentReader files;
    private final Opened[] opened;
    private final RowWriter routed = new RowWriter();
    private final RowWriter found = new RowWriter();

    private record Opened(ZSetCursor rows, BlobReader bodies) {}

    private Reader(BasisRecords bases, SegmentReader files) {
      this.bases = bases;
      this.files = files;
      opened = new Opened[bases.versions.size()];
    }

    /** Appends the key, fingerprint and other fields of the marker that an index stands on. */
    public void append(Cursor marker, RowWriter out) {
      PartLayout.routeMarker(marker, bases.partitions, routed);
      read(routed.bytes(), routed.length(), found);
      out.writeBytes(found.bytes(), Partitions.PREFIX, found.length());
    }

    /** Makes {@code record} the one that starts with a routed key and most of a fingerprint. */
    public void read(byte[] start, int length, RowWriter record) {
      DamagedFileException damage = null;
      for (int version = 0; version < opened.length; version++) {
        try {
          Opened basis = open(version);
          if (basis.rows.select(start, length).next()) {
            basis.bodies.read(basis.rows.row(), basis.rows.length(), record);
            return;
          }
        } catch (DamagedFileException e) {
          // A cursor that failed stands nowhere.
          opened[version] = null;
          damage = e;
        }
      }
      throw damage != null
          ? damage
          : new DeltaForgeException(
              ErrorCode.AUDIT_FAILED,
              """
              A pending line of '%s' repeats a record that its version lacks. Nothing was \
              published. Roll back to the newest version, and send the pending batches again."""
                  .formatted(bases.input));
    }

    private Opened open(int version) {
      if (opened[version] == null) {
        Records records = bases.versions.get(version);
        opened[version] = new Opened(files.set(records.rows), new BlobReader(files, records.blobs));
      }
      return opened[version];
    }
  }
}
