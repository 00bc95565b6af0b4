package dev.deltaforge.spark.exchange;

import java.io.Serializable;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import scala.Product2;
import scala.collection.Iterator;

/** Which part of a shuffle each lane reads: some senders' output, for some partitions. */
sealed interface Route extends Serializable {
  ShuffleDependency<byte[], Object, Object> shuffle();

  /** Starts to fetch a lane's parcels. */
  Iterator<byte[]> read(int lane, TaskContext context);

  /** A lane's own parcels, from every sender. Lane 0 has partition {@code offset}. */
  record Direct(ShuffleDependency<byte[], Object, Object> shuffle, int offset) implements Route {
    @Override
    public Iterator<byte[]> read(int lane, TaskContext context) {
      Range partitions = new Range(offset + lane, offset + lane + 1);
      return fetch(shuffle, new Range(0, Integer.MAX_VALUE), partitions, context);
    }
  }

  /** The parcels of a lane's whole group, from that lane's share of the senders. */
  record FirstHop(
      ShuffleDependency<byte[], Object, Object> shuffle, int offset, int senders, Groups groups)
      implements Route {
    @Override
    public Iterator<byte[]> read(int lane, TaskContext context) {
      int start = groups.start(lane);
      int size = groups.end(lane) - start;
      Range share = new Range((lane - start) * senders / size, (lane - start + 1) * senders / size);
      return fetch(shuffle, share, new Range(offset + start, offset + start + size), context);
    }
  }

  /** A lane's own parcels, from what its group gathered in the first hop. */
  record SecondHop(ShuffleDependency<byte[], Object, Object> shuffle, Groups groups)
      implements Route {
    @Override
    public Iterator<byte[]> read(int lane, TaskContext context) {
      int start = groups.start(lane);
      Range place = new Range(lane - start, lane - start + 1);
      return fetch(shuffle, new Range(start, groups.end(lane)), place, context);
    }
  }

  /** From {@code start}, and before {@code end}. */
  record Range(int start, int end) {}

  private static Iterator<byte[]> fetch(
      ShuffleDependency<byte[], Object, Object> shuffle,
      Range senders,
      Range partitions,
      TaskContext context) {
    return SparkEnv.get()
        .shuffleManagerFor(shuffle)
        .<byte[], Object>getReader(
            shuffle.shuffleHandle(),
            senders.start(),
            senders.end(),
            partitions.start(),
            partitions.end(),
            context,
            context.taskMetrics().createTempShuffleReadMetrics())
        .read()
        .map(Product2::_1);
  }
}
