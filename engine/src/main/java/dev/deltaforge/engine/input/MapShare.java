package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.zset.Partitions;
import java.io.Serializable;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The kept records that one slice of a full run maps. Each partition's records are dealt out to
 * {@code count} shares in the order of their keys, so all shards have work in every slice.
 *
 * @param from the first of the slice's shares
 * @param until the one after its last
 * @param bytesEach about how large a share is
 * @param smallInputs those whose records are all in the first share
 * @param deferred by input, the keys in hexadecimal of the poison records that it leaves out
 */
public record MapShare(
    int from,
    int until,
    int count,
    long bytesEach,
    List<String> smallInputs,
    Map<String, Set<String>> deferred)
    implements Serializable {
  /** For a slice that only changes the kept records. */
  public static final MapShare NOTHING = new MapShare(0, 0, 1, 0, List.of(), Map.of());

  /** So many neighbours stay together, since their bodies lie side by side. */
  private static final int NEIGHBOURS = 64;

  /** Returns whether it has the record at this place in a partition. */
  public boolean includes(String input, int partition, long place) {
    long share = smallInputs.contains(input) ? 0 : (partition + place / NEIGHBOURS) % count;
    return from <= share && share < until;
  }

  public MapShare without(Map<String, Set<String>> keys) {
    return new MapShare(from, until, count, bytesEach, smallInputs, keys);
  }

  /** Returns whether it leaves out the record with this routed key. */
  public boolean defers(String input, RowWriter key) {
    Set<String> keys = deferred.get(input);
    return keys != null
        && keys.contains(HexFormat.of().formatHex(key.bytes(), Partitions.PREFIX, key.length()));
  }

  public boolean isLast() {
    return until == count;
  }

  public long bytes() {
    return bytesEach * (until - from);
  }
}
