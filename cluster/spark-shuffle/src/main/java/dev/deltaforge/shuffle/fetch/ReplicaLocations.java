package dev.deltaforge.shuffle.fetch;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.storage.BlockManagerId;
import scala.Option;

/**
 * Writes the executors that hold a map output as the single location that Spark records for it.
 *
 * <p>An output on executors 7 and 12 is at the made-up executor {@code holders:7+12}, with their
 * addresses as its topology. When a fetch from there fails, Spark forgets only the outputs of that
 * pair, and takes no action against either real executor.
 *
 * <p>An output of executor 7 in shuffle 3 whose replica is in {@link Stripe stripes} is at {@code
 * holders:7@3}. Its topology has that executor's address, the number of shards, and then the
 * address of each stripe's keeper, if it has one.
 */
public final class ReplicaLocations {
  private static final String PREFIX = "holders:";

  private ReplicaLocations() {}

  public static BlockManagerId encode(List<Peer> holders) {
    String name = holders.stream().map(Peer::executor).collect(joining("+", PREFIX, ""));
    return at(name, holders.stream().map(ReplicaLocations::addressOf).collect(joining(",")));
  }

  /** Returns the location of an output whose stripes have those keepers. */
  static BlockManagerId encode(Peer maker, int shuffle, int shards, List<Optional<Peer>> keepers) {
    return at(
        only(maker.executor()) + "@" + shuffle,
        keepers.stream()
            .map(keeper -> keeper.map(ReplicaLocations::addressOf).orElse(""))
            .collect(joining(";", addressOf(maker) + ";" + shards + ";", "")));
  }

  /** Returns the executors that have a block. The keeper of its stripe comes first. */
  public static List<Peer> holdersOf(BlockManagerId location, int partition) {
    String whole = location.topologyInfo().get().split(";", 2)[0];
    return Stream.concat(
            keeperOf(location, partition).stream(),
            Stream.of(whole.split(",", -1)).flatMap(address -> peerAt(address).stream()))
        .toList();
  }

  /** Returns the executor that keeps a block in a stripe, if any does. */
  static Optional<Peer> keeperOf(BlockManagerId location, int partition) {
    String[] fields = location.topologyInfo().get().split(";", -1);
    if (fields.length == 1) {
      return Optional.empty();
    }
    int shards = Integer.parseInt(fields[1]);
    int groups = fields.length - 2;
    return peerAt(fields[2 + Stripe.groupOf(partition, shards, groups)]);
  }

  private static BlockManagerId at(String name, String topology) {
    return BlockManagerId.apply(name, "holders", 1, Option.apply(topology));
  }

  private static String addressOf(Peer peer) {
    return peer.executor() + " " + peer.host() + " " + peer.port();
  }

  private static Optional<Peer> peerAt(String address) {
    String[] words = address.split(" ", -1);
    return address.isEmpty()
        ? Optional.empty()
        : Optional.of(new Peer(words[0], words[1], Integer.parseInt(words[2])));
  }

  /** Returns the name under which Spark knows the outputs that only {@code executor} holds. */
  public static String only(String executor) {
    return PREFIX + executor;
  }
}
