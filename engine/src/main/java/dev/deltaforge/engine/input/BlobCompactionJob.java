package dev.deltaforge.engine.input;

import static java.util.stream.Collectors.toSet;

import dev.deltaforge.engine.input.BasisRecords.Records;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Blob files of one set whose bodies are to be moved. A large one gives up only a slice of them, so
 * that no job is long. It is then deader than before, and the next job goes on with it.
 *
 * @param victims their ids
 * @param partitions where the rows that point into them lie
 * @param segments the set's segments
 * @param files all of the set's blob files
 */
record BlobCompactionJob(
    String set,
    Set<Long> victims,
    long sliceBytes,
    BitSet partitions,
    List<Segment> segments,
    List<BlobFile> files)
    implements Serializable {
  static BlobCompactionJob of(
      State state, String set, Collection<BlobFile> victims, long sliceBytes) {
    BitSet partitions = new BitSet();
    victims.forEach(file -> partitions.set(file.firstPartition(), file.lastPartition() + 1));
    Set<Long> ids = victims.stream().map(BlobFile::id).collect(toSet());
    return new BlobCompactionJob(
        set, ids, sliceBytes, partitions, state.segments(set), state.blobFiles(set));
  }

  /** Returns how many bytes a victim gives up. No remainder is smaller than a slice. */
  static long bytesToMove(BlobFile victim, long sliceBytes) {
    return victim.live().bytes() / 2 <= sliceBytes ? victim.live().bytes() : sliceBytes;
  }

  /** Returns the job for those of its victims that a later state still names. */
  BlobCompactionJob in(State later) {
    return of(
        later, set, later.blobFiles(set).stream().filter(this::isVictim).toList(), sliceBytes);
  }

  boolean isVictim(BlobFile file) {
    return victims.contains(file.id());
  }

  /** Returns whether all of the file's bodies must move. */
  boolean empties(BlobFile file) {
    return isVictim(file) && bytesToMove(file, sliceBytes) == file.live().bytes();
  }

  /** Returns about how many bytes it reads: the bodies, and the rows of its partitions. */
  long bytes() {
    double rows = 0;
    for (Segment segment : segments) {
      BitSet scanned = partitions.get(segment.firstPartition(), segment.lastPartition() + 1);
      rows += segment.bytesPerPartition() * scanned.cardinality();
    }
    return (long) rows
        + files.stream().filter(this::isVictim).mapToLong(it -> bytesToMove(it, sliceBytes)).sum();
  }

  /** Returns each shard's share, which may have no partitions. */
  List<BlobCompactionJob> byShard(Shards shards) {
    List<BlobCompactionJob> shares = new ArrayList<>();
    for (Records own : new Records(segments, files).byShard(shards)) {
      BitSet range = new BitSet();
      range.set(shards.first(shares.size()), shards.last(shares.size()) + 1);
      range.and(partitions);
      Set<Long> ids =
          own.blobs().stream().filter(this::isVictim).map(BlobFile::id).collect(toSet());
      shares.add(new BlobCompactionJob(set, ids, sliceBytes, range, own.rows(), own.blobs()));
    }
    return shares;
  }
}
