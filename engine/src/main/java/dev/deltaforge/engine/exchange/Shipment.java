package dev.deltaforge.engine.exchange;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Digest;
import dev.deltaforge.store.sorted.Partitions;
import java.util.BitSet;

/** Cuts one channel's sorted rows into blocks for their lanes, and takes the audit's digest. */
final class Shipment {
  private final int channel;
  private final Lanes lanes;
  private final BlockWriter block;
  private final int blockBytes;
  private final Delivery delivery;
  private final Digest.Sum digest = new Digest.Sum();
  private final BitSet reached = new BitSet();
  private final RowWriter unpacked = new RowWriter();
  private long grossWeight;
  private int lane;
  private int lastPartition = -1;

  /** Takes a finished block, and returns whether it has left the task. */
  @FunctionalInterface
  interface Delivery {
    boolean deliver(int lane, byte[] block);
  }

  Shipment(int channel, Lanes lanes, BlockWriter block, int blockBytes, Delivery delivery) {
    this.channel = channel;
    this.lanes = lanes;
    this.block = block;
    this.blockBytes = blockBytes;
    this.delivery = delivery;
  }

  void addRow(Cursor rows) {
    write(rows);
    count(rows.row(), rows.length(), rows.weight());
  }

  /** Adds a bag, which counts as the rows in it, so that the audit also covers unpacking. */
  void addBag(Cursor bags) {
    write(bags);
    Bag.forEachRow(
        bags.row(),
        bags.length(),
        unpacked,
        row -> count(row.bytes(), row.length(), bags.weight()));
  }

  Sent finish() {
    endBlock();
    return new Sent(digest.digest(), grossWeight, reached);
  }

  private void write(Cursor rows) {
    int partition = Partitions.of(rows.row());
    if (partition > lastPartition || block.hasReached(blockBytes)) {
      endBlock();
      lane = lanes.of(partition);
      lastPartition = lanes.last(lane);
    }
    block.add(rows);
  }

  private void count(byte[] row, int length, long weight) {
    digest.add(row, length, weight);
    grossWeight = Weights.plus(grossWeight, Math.abs(weight));
  }

  private void endBlock() {
    if (!block.isEmpty() && delivery.deliver(lane, block.finish(channel, lane))) {
      reached.set(lane);
    }
  }
}
