package dev.deltaforge.shuffle.fetch;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.storage.BlockManagerId;
import scala.Option;

/**
 * Writes the executors that hold a map output as the single location that Spark records for it.
 *
 * <p>An output on executors 7 and 12 is at the made-up executor {@code holders:7+12}, with their
 * addresses as its topology. When a fetch from there fails, Spark forgets only the outputs of that
 * pair, and takes no action against either real executor.
 */
public final class ReplicaLocations {
  private static final String PREFIX = "holders:";

  private ReplicaLocations() {}

  public static BlockManagerId encode(List<Peer> holders) {
    String name = holders.stream().map(Peer::executor).collect(joining("+", PREFIX, ""));
    String addresses =
        holders.stream()
            .map(peer -> peer.executor() + " " + peer.host() + " " + peer.port())
            .collect(joining(","));
    return BlockManagerId.apply(name, "holders", 1, Option.apply(addresses));
  }

  public static List<Peer> decode(BlockManagerId location) {
    return Stream.of(location.topologyInfo().get().split(",", -1))
        .filter(address -> !address.isEmpty())
        .map(address -> address.split(" ", -1))
        .map(words -> new Peer(words[0], words[1], Integer.parseInt(words[2])))
        .toList();
  }

  /** Returns the name under which Spark knows the outputs that only {@code executor} holds. */
  public static String only(String executor) {
    return PREFIX + executor;
  }
}
