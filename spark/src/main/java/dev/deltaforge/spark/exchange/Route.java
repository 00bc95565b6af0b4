package dev.deltaforge.spark.exchange;

import dev.deltaforge.spark.fetch.Wanted;
import dev.deltaforge.spark.fetch.Wanted.Range;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.ShuffleDependency;

/** Which part of a shuffle each lane reads: some senders' output, for some partitions. */
sealed interface Route extends Serializable {
  ShuffleDependency<byte[], Object, Object> shuffle();

  /** Returns the blocks that hold a lane's parcels. */
  List<Wanted> blocks(int lane);

  static List<Wanted> blocksOf(List<Route> routes, int lane) {
    return routes.stream().flatMap(route -> route.blocks(lane).stream()).toList();
  }

  /** A lane's own parcels, from every sender. Lane 0 has partition {@code offset}. */
  record Direct(ShuffleDependency<byte[], Object, Object> shuffle, int offset) implements Route {
    @Override
    public List<Wanted> blocks(int lane) {
      Range partitions = new Range(offset + lane, offset + lane + 1);
      return Wanted.locate(shuffle.shuffleId(), new Range(0, Integer.MAX_VALUE), partitions);
    }
  }

  /** The parcels of a lane's whole group, from that lane's share of the senders. */
  record FirstHop(
      ShuffleDependency<byte[], Object, Object> shuffle, int offset, int senders, Groups groups)
      implements Route {
    @Override
    public List<Wanted> blocks(int lane) {
      int start = groups.start(lane);
      int size = groups.end(lane) - start;
      Range share = new Range((lane - start) * senders / size, (lane - start + 1) * senders / size);
      return Wanted.locate(
          shuffle.shuffleId(), share, new Range(offset + start, offset + start + size));
    }
  }

  /** As {@link SecondHop}, after a {@link Transit}. Lane 0 has partition {@code offset}. */
  record FromTransit(ShuffleDependency<byte[], Object, Object> shuffle, int offset, Groups groups)
      implements Route {
    @Override
    public List<Wanted> blocks(int lane) {
      Range group = new Range(groups.start(lane), groups.end(lane));
      return Wanted.locate(shuffle.shuffleId(), group, new Range(offset + lane, offset + lane + 1));
    }
  }

  /** A lane's own parcels, from what its group gathered in the first hop. */
  record SecondHop(ShuffleDependency<byte[], Object, Object> shuffle, Groups groups)
      implements Route {
    @Override
    public List<Wanted> blocks(int lane) {
      int start = groups.start(lane);
      Range place = new Range(lane - start, lane - start + 1);
      return Wanted.locate(shuffle.shuffleId(), new Range(start, groups.end(lane)), place);
    }
  }
}
