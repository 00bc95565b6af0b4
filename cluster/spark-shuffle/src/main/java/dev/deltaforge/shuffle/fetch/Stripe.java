package dev.deltaforge.shuffle.fetch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The blocks of one map output that one group of neighbouring shards will read, laid end to end.
 *
 * @param partitions those of the blocks, ascending
 * @param starts where each block starts, and then where the last one ends
 */
@SuppressWarnings("ArrayRecordComponent") // Stripes are never compared.
record Stripe(int shuffle, long mapId, int[] partitions, long[] starts) {
  /** Returns the group that reads a partition. Partitions come in ranges of one for each shard. */
  static int groupOf(int partition, int shards, int groups) {
    return partition % shards * groups / shards;
  }

  /** Cuts a map output into a stripe for each group. */
  static List<Stripe> cut(int shuffle, long mapId, long[] partitionBytes, int shards, int groups) {
    List<IntStream.Builder> byGroup = Stream.generate(IntStream::builder).limit(groups).toList();
    for (int partition = 0; partition < partitionBytes.length; partition++) {
      if (partitionBytes[partition] > 0) {
        byGroup.get(groupOf(partition, shards, groups)).add(partition);
      }
    }
    return byGroup.stream()
        .map(group -> of(shuffle, mapId, group.build().toArray(), partitionBytes))
        .toList();
  }

  private static Stripe of(int shuffle, long mapId, int[] partitions, long[] partitionBytes) {
    long[] starts = new long[partitions.length + 1];
    for (int block = 0; block < partitions.length; block++) {
      starts[block + 1] = starts[block] + partitionBytes[partitions[block]];
    }
    return new Stripe(shuffle, mapId, partitions, starts);
  }

  static Stripe readHeader(ByteBuffer in) {
    int shuffle = in.getInt();
    long mapId = in.getLong();
    // A damaged count ends at the buffer's end, and not in a huge array.
    int[] partitions = IntStream.generate(in::getInt).limit(in.getInt()).toArray();
    long[] starts = new long[partitions.length + 1];
    Arrays.setAll(starts, block -> in.getLong());
    return new Stripe(shuffle, mapId, partitions, starts);
  }

  byte[] header() {
    ByteBuffer out = ByteBuffer.allocate((Integer.BYTES + Long.BYTES) * (partitions.length + 2));
    out.putInt(shuffle).putLong(mapId).putInt(partitions.length);
    Arrays.stream(partitions).forEach(out::putInt);
    Arrays.stream(starts).forEach(out::putLong);
    return out.array();
  }

  long bytes() {
    return starts[partitions.length];
  }

  /** Returns the number of a partition's block, which is negative if there is none. */
  int blockOf(int partition) {
    return Arrays.binarySearch(partitions, partition);
  }

  long bytesOf(int block) {
    return starts[block + 1] - starts[block];
  }
}
