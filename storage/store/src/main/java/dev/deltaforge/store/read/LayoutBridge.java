package dev.deltaforge.store.read;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.read.KeyChanges.Receiver;
import dev.deltaforge.store.text.FieldText;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * Takes the deletes of all keys in a table's old layout, and then the upserts of all in its new
 * one. It passes on only those that a follower needs. Keys are equal if their JSON is.
 */
final class LayoutBridge implements Receiver<IOException> {
  private final KeyChanges next;
  private final Shape.Struct oldKey;
  private final Shape.Struct newKey;
  private final ResumingCursor oldRows;
  private final ResumingCursor newRows;
  private final Receiver<IOException> inOldLayout;
  private final Receiver<IOException> inNewLayout;
  private final boolean keepsKeyNames;
  private final boolean keepsWantedFields;
  private final Projection wanted;
  private final RowReader in = new RowReader();
  private final RowWriter copy = new RowWriter();

  LayoutBridge(
      KeyChanges old,
      KeyChanges next,
      SegmentReader reader,
      LongFunction<SignedSegments> tables,
      Receiver<IOException> inOldLayout,
      Receiver<IOException> inNewLayout) {
    this.next = next;
    this.inOldLayout = inOldLayout;
    this.inNewLayout = inNewLayout;
    oldKey = old.keyShape();
    newKey = next.keyShape();
    oldRows = old.changedRows(reader, tables);
    newRows = next.targetRows(reader, tables);
    keepsKeyNames = Set.copyOf(oldKey.names()).equals(Set.copyOf(newKey.names()));
    keepsWantedFields = oldKey.equals(newKey) && old.shape().equals(next.shape());
    wanted = new Projection(old.table().shape(), old.shape());
  }

  @Override
  public void delete(byte[] row) throws IOException {
    if (!keepsKeyNames || !copyAsNewKey(row)) {
      inOldLayout.delete(row);
    } else if (newKey.fields().isEmpty()
        ? next.table().digest().rows() == 0
        : !newRows.select(copy.bytes(), copy.length()).next()) {
      inNewLayout.delete(copy.bytes());
    }
  }

  @Override
  public void upsert(byte[] row) throws IOException {
    if (!keepsWantedFields || !isUnchanged(row)) {
      inNewLayout.upsert(row);
    }
  }

  private boolean isUnchanged(byte[] row) {
    newKey.skip(in.reset(row, Partitions.PREFIX));
    if (newKey.fields().isEmpty() || !oldRows.select(row, in.position()).next()) {
      return false;
    }
    wanted.copy(oldRows.row(), copy);
    next.shape().skip(in.reset(row, Partitions.PREFIX));
    return Arrays.equals(copy.bytes(), 0, copy.length(), row, 0, in.position()) && !oldRows.next();
  }

  /** Returns false if the new layout has no such key. */
  private boolean copyAsNewKey(byte[] row) {
    copy.truncate(0).writeFixed(0, Partitions.PREFIX);
    for (int i = 0; i < newKey.fields().size(); i++) {
      Shape.Field field = newKey.fields().get(i);
      in.reset(row, Partitions.PREFIX);
      for (Shape.Field old : oldKey.fields()) {
        int start = in.position();
        old.shape().skip(in);
        if (old.equals(field)) {
          copy.writeBytes(row, start, in.position());
        } else if (old.name().equals(field.name())
            && !convert(
                old, Arrays.copyOfRange(row, start - Partitions.PREFIX, in.position()), field)) {
          return false;
        }
      }
      if (i == 0) {
        Partitions.route(copy.bytes(), copy.length(), next.end());
      }
    }
    return true;
  }

  /** Appends the only field of a row in another type, and returns whether it reads the same. */
  private boolean convert(Shape.Field old, byte[] row, Shape.Field field) {
    byte[] json = RowJson.render(new Shape.Struct(List.of(old)), row);
    var shape = new Shape.Struct(List.of(field));
    int start = copy.length() - Partitions.PREFIX;
    try {
      FieldText.encode(shape, WIRE.read(json, JsonNode.class), copy);
    } catch (IllegalArgumentException doesNotFit) {
      return false;
    }
    return Arrays.equals(
        json, RowJson.render(shape, Arrays.copyOfRange(copy.bytes(), start, copy.length())));
  }
}
