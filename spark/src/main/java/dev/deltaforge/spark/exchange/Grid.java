package dev.deltaforge.spark.exchange;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where the tasks of one stage push their pieces.
 *
 * <p>Among many shards, small pieces take two hops. The n shards are cut into about √n groups of
 * neighbours, and each member of a group relays for a share of the senders. So a worker sends about
 * 2√n parcels in a stage, always to the same peers.
 *
 * @param id is the same for all tasks that run together, and unique in the application
 * @param hosts the {@link Address} of each shard's worker, with commas between them. One string is
 *     far quicker to serialize than hundreds of objects
 * @param senders the shards that have a task, or none if nothing is relayed
 */
public record Grid(long id, String hosts, BitSet senders) implements Serializable {
  public static Grid of(long id, List<Address> hosts, BitSet senders) {
    return new Grid(
        id, hosts.stream().map(Address::toString).collect(Collectors.joining(",")), senders);
  }

  /**
   * The shards from {@code start} up to the next group, as one sender sees them.
   *
   * @param relay the member that passes its pieces on
   */
  record Group(int start, int relay, Parcel.Gathering gathering) {}

  List<Address> addresses() {
    return Stream.of(hosts.split(",", -1)).map(Address::parse).toList();
  }

  /** Returns no groups if nothing is relayed. */
  List<Group> groupsFor(int fromShard, int shards) {
    List<Group> groups = new ArrayList<>();
    int count = senders.isEmpty() ? 0 : (int) Math.ceil(Math.sqrt(shards));
    for (int group = 0; group < count; group++) {
      int start = group * shards / count;
      int size = (group + 1) * shards / count - start;
      int relay = start + fromShard % size;
      int fellows = 0;
      for (int shard = fromShard % size; shard < shards; shard += size) {
        fellows += senders.get(shard) ? 1 : 0;
      }
      var gathering = new Parcel.Gathering(id * shards + relay, fromShard, fellows);
      groups.add(new Group(start, relay, gathering));
    }
    return groups;
  }
}
