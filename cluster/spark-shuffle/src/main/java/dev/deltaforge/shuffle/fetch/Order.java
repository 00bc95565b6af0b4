package dev.deltaforge.shuffle.fetch;

import static java.util.stream.Collectors.groupingBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.network.buffer.NioManagedBuffer;

/**
 * What a task asks for at one time: a single block, or a page of the blocks that one executor keeps
 * in {@link Stripe stripes}. A block that no page brings is then ordered singly, by any path.
 *
 * @param keeper null for a single block
 * @param blocks all of one partition of one shuffle
 * @param bytes about how much will arrive
 */
record Order(Peer keeper, int firstStripe, List<BlockRequest> blocks, long bytes) {
  record Block(BlockRequest request, Download download) {}

  /** Invariant: each block of an order has either arrived, or is in one of the next orders. */
  record Delivery(List<Block> arrived, List<Order> next) {}

  /** Returns the first orders for the blocks of one partition. */
  static List<Order> allFor(List<BlockRequest> blocks) {
    Map<Optional<Peer>, List<BlockRequest>> byKeeper =
        blocks.stream()
            .collect(groupingBy(it -> ReplicaLocations.keeperOf(it.location(), it.partition())));
    List<Order> orders = new ArrayList<>();
    byKeeper.forEach((keeper, kept) -> orders.addAll(of(keeper.orElse(null), 0, kept)));
    return orders;
  }

  private static List<Order> of(Peer keeper, int firstStripe, List<BlockRequest> blocks) {
    long all = blocks.stream().mapToLong(BlockRequest::bytes).sum();
    return keeper != null && blocks.size() > 1
        ? List.of(
            new Order(keeper, firstStripe, blocks, Math.min(all, KeptStripes.FULL_PAGE_BYTES)))
        : blocks.stream().map(block -> new Order(null, 0, List.of(block), block.bytes())).toList();
  }

  /** Only a single block can be lost. */
  Delivery fetch(Transfers transfers) throws Transfers.Lost, InterruptedException {
    BlockRequest first = blocks.get(0);
    if (keeper == null) {
      return new Delivery(List.of(new Block(first, transfers.fetch(first))), List.of());
    }
    var name = KeptStripes.Page.name(first.block().shuffleId(), first.partition(), firstStripe);
    KeptStripes.Page page = transfers.fetchPage(keeper, name);
    List<Block> arrived = new ArrayList<>();
    List<BlockRequest> missing = new ArrayList<>();
    for (BlockRequest block : blocks) {
      // The page may also have blocks of attempts that do not count.
      ByteBuffer bytes = page.byMap().get(block.block().mapId());
      if (bytes == null) {
        missing.add(block);
      } else {
        arrived.add(new Block(block, new Download(new NioManagedBuffer(bytes), null)));
      }
    }
    return new Delivery(
        arrived, of(page.next() > firstStripe ? keeper : null, page.next(), missing));
  }
}
