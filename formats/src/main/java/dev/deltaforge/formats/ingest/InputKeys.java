package dev.deltaforge.formats.ingest;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.OrderEvent;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.formats.ingest.DeletionGuard.Contents;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;

/**
 * Reads what an input keeps and has pending for its keys, for the guards that judge a batch by it.
 */
record InputKeys(Store store, String input, Shape.Struct shape) {
  /**
   * Returns the input after the pending batches. While a rollback is pending, the batches after it
   * apply to the version that it returns to.
   */
  Contents after(Version head, List<Batch> batches) {
    PendingRollback rollback = PendingRollback.of(batches);
    State state = store.state(rollback.toVersion().orElse(head.number()));
    PendingInput pending = PendingInput.of(rollback.later());
    return new Contents(
        state,
        pending.allParts(input),
        pending.operations().getOrDefault(input, PendingInput.PendingOperations.EMPTY));
  }

  /** A pending line counts as a record, though it may be a delete. */
  boolean mayHaveAny(Version head, List<Batch> batches) {
    Contents contents = after(head, batches);
    return contents.lineCount() > 0
        || new DeletionGuard(store, input, shape).recordsIn(contents.state()) > 0;
  }

  /** Starts the order of each of these keys from what the state has for it. */
  <T> void start(
      State state, Map<ByteBuffer, T> keys, Function<T, KeyOrder> orderOf, KeptKeys.Owners owners) {
    Map<byte[], T> sorted = inSavedOrder(keys);
    var question = new KeptKeys(KeptKeys.Sets.of(state, input), List.copyOf(sorted.keySet()));
    Iterator<T> values = sorted.values().iterator();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (byte[] saved : question.complete(owners.ask(question), reader)) {
        orderOf.apply(values.next()).start(saved);
      }
    }
  }

  /** Brings the order of each of these keys to the end of the pending batches. */
  <T> void replay(
      Contents before,
      Map<ByteBuffer, T> keys,
      Function<T, KeyOrder> orderOf,
      KeptKeys.Owners owners) {
    start(before.state(), keys, orderOf, owners);
    KeyFilter filter = KeyFilter.ofKeys(this, keys.keySet());
    List<OrderEvent> events = before.operations().orderEvents();
    for (int i = 0; i < before.lines().size(); i++) {
      int part = i;
      if (part < before.operations().supersededParts()
          && !before.operations().stampedParts().get(part)) {
        continue;
      }
      forEachLine(
          filter.select(List.of(before.lines().get(part))),
          (line, keyEnd) -> {
            T known = keys.get(keyOf(line, HEADER, keyEnd));
            if (known != null) {
              orderOf.apply(known).advanceTo(part, events);
              var unused = orderOf.apply(known).take(line.row(), keyEnd, line.length());
            }
          });
    }
    keys.values().forEach(it -> orderOf.apply(it).advanceTo(before.lines().size(), events));
  }

  /** Returns the same values by the start of their keys' saved rows. Each key fills its array. */
  <T> Map<byte[], T> inSavedOrder(Map<ByteBuffer, T> keys) {
    Map<byte[], T> inOrder = new TreeMap<>(Arrays::compareUnsigned);
    keys.forEach(
        (key, value) -> {
          byte[] row = new byte[Partitions.PREFIX + key.limit()];
          key.get(0, row, Partitions.PREFIX, key.limit());
          Partitions.route(row, row.length, store.partitions());
          inOrder.put(row, value);
        });
    return inOrder;
  }

  /** Gives each row of the parts' indexes, and where its key ends. */
  void forEachLine(List<Part> parts, ObjIntConsumer<Cursor> action) {
    for (Part part : parts) {
      try (SegmentReader reader = new SegmentReader(store.storage())) {
        for (Cursor line = reader.cursor(part.index()); line.next(); ) {
          action.accept(line, keyEnd(line, HEADER));
        }
      }
    }
  }

  int keyEnd(Cursor row, int keyStart) {
    RowReader in = new RowReader().reset(row.row(), keyStart);
    shape.skip(in);
    return in.position();
  }

  /** The buffer is valid only until the cursor moves. */
  static ByteBuffer keyOf(Cursor row, int keyStart, int keyEnd) {
    return ByteBuffer.wrap(row.row(), keyStart, keyEnd - keyStart);
  }

  static ByteBuffer copyOf(ByteBuffer key) {
    return ByteBuffer.wrap(Arrays.copyOfRange(key.array(), key.position(), key.limit()));
  }

  static long hashOf(ByteBuffer key) {
    return Hashing.xxh3_64().hashBytesToLong(key.array(), key.position(), key.remaining());
  }
}
