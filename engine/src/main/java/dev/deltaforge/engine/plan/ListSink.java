package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.codec.SplitCodec;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.operator.skew.HotKeyDetector;
import dev.deltaforge.engine.shuffle.RowList;
import java.util.Optional;

/**
 * Routes rows by their key's first field, or by way of the whole key if that field is hot.
 * Consecutive rows with one first field become a {@link RowList}, for which that field is encoded,
 * routed and counted only once.
 */
final class ListSink<K, S> implements Sink<S> {
  private final Route<K, S> route;
  private final OperatorContext context;
  private final HotKeyDetector hot;
  private final int listBytes;
  private final RowList list = new RowList();
  private final RowWriter out = new RowWriter().telling(SavedRecords::check);
  private final Runnable send = this::send;

  /** The first field of the list's keys, or null if each key is to be encoded whole. */
  private Object first;

  private boolean isWaiting;

  /**
   * @param split only for a key whose records provably keep their fields, and so need no check
   * @param partial the channel for the rows of a hot first field
   */
  private record Route<K, S>(
      String step,
      KeyedInput<K, S> input,
      Optional<SplitCodec<K>> split,
      Shape firstField,
      int owner,
      int partial) {}

  static <K, S> Sink.Factory<S> of(
      String step, KeyedInput<K, S> input, Shape firstField, int owner, int partial) {
    Optional<SplitCodec<K>> split =
        SplitCodec.of(input.groups().keys()).filter(it -> FieldTracer.keepsFields(it.type()));
    var route = new Route<>(step, input, split, firstField, owner, partial);
    return context -> new ListSink<>(route, context);
  }

  private ListSink(Route<K, S> route, OperatorContext context) {
    this.route = route;
    this.context = context;
    this.hot = new HotKeyDetector(context, 0);
    this.listBytes = context.thresholds().lists().listBytes();
  }

  @Override
  public void accept(S row, long weight) {
    K key = ChannelSinks.keyOf(route.step, route.input.groups(), row);
    SplitCodec<K> split = route.split.orElse(null);
    Object field = split == null ? null : split.firstOf(key);
    boolean hasRoom = weight == list.weight() && list.length() < listBytes;
    if (hasRoom && field != null && field.equals(first)) {
      RowWriter suffix = list.beginSuffix();
      split.writeRest(suffix, key);
      route.input.value().write(suffix, row);
      list.endSuffix();
    } else {
      route.input.groups().keys().write(OperatorContext.begin(out), key);
      route.input.value().write(out, row);
      if (!hasRoom || !list.hasPrefixOf(out)) {
        sendList();
        list.begin(route.owner, out.bytes(), context.endOf(route.firstField, out), weight);
      }
      list.add(out);
      first = field;
    }
    if (!isWaiting) {
      isWaiting = true;
      context.sendLater(send);
    }
  }

  private void send() {
    isWaiting = false;
    sendList();
  }

  private void sendList() {
    if (list.count() == 0) {
      return;
    }
    if (hot.route(list)) {
      int partitions = context.shardInput().shards().partitions();
      list.spread(route.partial, route.input.groups().keys().shape(), partitions);
    }
    context.output().send(list);
    list.clear();
  }
}
