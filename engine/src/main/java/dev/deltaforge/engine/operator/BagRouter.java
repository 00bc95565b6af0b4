package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.exchange.Bag;
import dev.deltaforge.engine.exchange.Outbox;
import dev.deltaforge.engine.exchange.Trial;
import dev.deltaforge.engine.task.Thresholds;

/**
 * Routes rows to published totals, which live by their key's first field. Consecutive rows of one
 * source that share this field and their weight go as one {@link Bag}. While most bags turn out too
 * small to be of use, rows go one by one.
 *
 * <p>If the field is hot, its rows go one by one to {@code gather}, routed by their whole key.
 * Nothing is saved on either way, so a retraction need not go the way that its addition went.
 */
final class BagRouter {
  private static final double LEAST_SHARE_IN_USEFUL_BAGS = 0.5;

  private final Step step;
  private final Outbox outbox;
  private final Shape firstField;
  private final Shape key;
  private final int home;
  private final int gather;
  private final int bagBytes;
  private final int usefulRows;
  private final Trial trial;
  private final HotKeys hot;
  private final Bag bag = new Bag();
  private final RowWriter unpacked = new RowWriter();
  private long source;

  /** The weight of each row in the bag, or zero if no bag is open. */
  private long weight;

  BagRouter(Step step, Outbox outbox, Shape firstField, Shape key, int home, int gather) {
    this.step = step;
    this.outbox = outbox;
    this.firstField = firstField;
    this.key = key;
    this.home = home;
    this.gather = gather;
    Thresholds.Spills spills = step.thresholds().spills();
    this.bagBytes = spills.bags().bagBytes();
    this.usefulRows = spills.bags().usefulRows();
    this.trial = new Trial(spills.trialRows(), LEAST_SHARE_IN_USEFUL_BAGS);
    this.hot = new HotKeys(step, 0);
  }

  void add(RowWriter row, long rowWeight) {
    boolean packs = trial.admitsRow();
    if (packs
        && rowWeight == weight
        && source == step.source()
        && bag.size() < bagBytes
        && bag.tryToAdd(row)) {
      return;
    }
    flush();
    int prefixEnd = step.endOf(firstField, row);
    if (packs && Bag.canHold(row, prefixEnd)) {
      bag.start(row, prefixEnd);
      weight = rowWeight;
      source = step.source();
    } else {
      sendAlone(row, hot.route(row, prefixEnd), rowWeight);
    }
  }

  /** Sends the open bag, if there is one. */
  void flush() {
    if (weight == 0) {
      return;
    }
    // A hot bag counts too. Else a short run of them would pause packing for the keys that follow.
    trial.countHelped(bag.rows() < usefulRows ? 0 : bag.rows());
    RowWriter packed = bag.finish();
    boolean isHot = hot.routeBag(packed, bag.prefixLength(), bag.rows(), source);
    if (isHot || bag.rows() == 1) {
      Bag.forEachRow(
          packed.bytes(), packed.length(), unpacked, row -> sendAlone(row, isHot, weight));
    } else {
      outbox.addBag(home, packed.bytes(), packed.length(), weight);
    }
    weight = 0;
  }

  /** Sends a row that is routed home, or routes it anew if its first field is hot. */
  private void sendAlone(RowWriter row, boolean isHot, long rowWeight) {
    if (isHot) {
      step.route(row, step.endOf(key, row));
    }
    outbox.add(isHot ? gather : home, row.bytes(), row.length(), rowWeight);
  }
}
