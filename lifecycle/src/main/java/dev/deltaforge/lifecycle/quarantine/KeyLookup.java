package dev.deltaforge.lifecycle.quarantine;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.input.DeclaredOrder;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.operator.input.KeyHistory;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds out what some keys hold at the end of the log, pending batches included. */
final class KeyLookup {
  private final Input<?> input;
  private final Map<String, KeyHistory> histories = new HashMap<>();
  private final Map<String, String> published = new HashMap<>();
  private final Map<String, DeclaredOrder.Key> orders = new HashMap<>();
  private DamagedFileException unread;

  /**
   * Reads the keys' rows in {@code state}, and every pending key of the input, but a body only for
   * its order value.
   */
  KeyLookup(Store store, Input<?> input, State state, PendingInput pending, List<RecordKey> keys) {
    this.input = input;
    PendingOperations operations =
        pending.operations().getOrDefault(input.name(), PendingOperations.EMPTY);
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      ZSetCursor live = reader.set(state.segments(SetNames.records(input.name())));
      ZSetCursor quarantined = reader.set(state.segments(SetNames.quarantined(input.name())));
      ZSetCursor stamps = reader.set(state.segments(SetNames.order(input.name())));
      var config =
          DeclaredOrder.Config.of(store, InputLayout.of(input), Schemas.in(store), state, pending);
      DeclaredOrder declared =
          new DeclaredOrder(config, reader, set -> reader.set(state.segments(set)));
      for (RecordKey key : keys) {
        Optional<Cursor> liveRow = key.findIn(live);
        Optional<Cursor> quarantinedRow = key.findIn(quarantined);
        KeyOrder order = new KeyOrder();
        order.start(
            quarantinedRow.or(() -> liveRow).orElse(null),
            key.findIn(stamps).orElse(null),
            key.routed().length);
        KeyHistory history = new KeyHistory(operations, key.hex(), order.ownValidator());
        liveRow.ifPresent(row -> history.startLive(row, key.routed().length));
        published.put(key.hex(), history.fingerprint());
        quarantinedRow.ifPresent(row -> history.startQuarantined(row, key.routed().length));
        histories.put(key.hex(), history);
        RowWriter routed = new RowWriter();
        routed.writeBytes(key.routed(), 0, key.routed().length);
        orders.put(key.hex(), declared.start(routed, order));
      }
      replayAll(store, pending, operations);
    }
  }

  private void replayAll(Store store, PendingInput pending, PendingOperations operations) {
    List<Part> parts = pending.allParts(input.name());
    for (int part = 0; part < parts.size(); part++) {
      try (SegmentReader reader = new SegmentReader(store.storage())) {
        replay(part, reader.cursor(parts.get(part).index()));
      } catch (DamagedFileException e) {
        if (part >= operations.supersededParts()) {
          throw e;
        }
        // The later snapshot decides which record a key has, but not whether that is quarantined.
        unread = e;
      }
    }
    histories.values().forEach(KeyHistory::finish);
  }

  /**
   * Returns the names of the key's record. If a pending batch deletes it, this is that of the
   * published record, whose retraction may be what fails.
   */
  List<String> present(RecordKey key) {
    List<String> names = histories.get(key.hex()).names();
    return names.isEmpty() ? Stream.ofNullable(published.get(key.hex())).toList() : names;
  }

  /** Returns the names of the key's record, if that is quarantined. */
  List<String> quarantined(RecordKey key) {
    if (unread != null) {
      throw unread;
    }
    KeyHistory history = histories.get(key.hex());
    return history.note() == null ? List.of() : history.names();
  }

  /** Returns why the key's record is quarantined, if it is. */
  Optional<String> reason(RecordKey key) {
    return quarantined(key).isEmpty()
        ? Optional.empty()
        : Optional.of(histories.get(key.hex()).note().reason());
  }

  /**
   * Returns the key, in hexadecimal, for which a {@linkplain FailedRecord#hashedKey word} stands.
   * It reads the pending keys first, and then all that are kept.
   */
  static Optional<String> withHash(
      Store store, Input<?> input, State state, PendingInput pending, String hash) {
    for (Part part : pending.parts().getOrDefault(input.name(), List.of())) {
      try (SegmentReader reader = new SegmentReader(store.storage())) {
        Optional<String> key =
            withHash(reader.cursor(part.index()), PartLayout.HEADER, input, hash);
        if (key.isPresent()) {
          return key;
        }
      }
    }
    for (String set :
        List.of(SetNames.quarantined(input.name()), SetNames.fingerprints(input.name()))) {
      try (SegmentReader reader = new SegmentReader(store.storage())) {
        ZSetCursor rows = reader.set(state.segments(set));
        for (int partition = 0; partition < store.partitions(); partition++) {
          Optional<String> key =
              withHash(rows.selectPartition(partition), Partitions.PREFIX, input, hash);
          if (key.isPresent()) {
            return key;
          }
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<String> withHash(Cursor rows, int keyStart, Input<?> input, String hash) {
    Shape shape = input.keyShape();
    RowReader in = new RowReader();
    while (rows.next()) {
      shape.skip(in.reset(rows.row(), keyStart));
      String key = HexFormat.of().formatHex(rows.row(), keyStart, in.position());
      if (FailedRecord.hashedKey(key).equals(hash)) {
        return Optional.of(key);
      }
    }
    return Optional.empty();
  }

  private void replay(int part, Cursor lines) {
    Shape key = input.keyShape();
    RowReader in = new RowReader();
    for (int line = 0; lines.next(); line++) {
      key.skip(in.reset(lines.row(), PartLayout.HEADER));
      int keyEnd = in.position();
      String hex = HexFormat.of().formatHex(lines.row(), PartLayout.HEADER, keyEnd);
      DeclaredOrder.Key order = orders.get(hex);
      if (order != null && order.wins(part, line, lines.row(), keyEnd, lines.length())) {
        histories
            .get(hex)
            .line(
                part,
                PartLayout.isUpsert(lines, keyEnd)
                    ? KeyHistory.fingerprintAt(lines.row(), keyEnd)
                    : null,
                order);
      }
    }
  }
}
