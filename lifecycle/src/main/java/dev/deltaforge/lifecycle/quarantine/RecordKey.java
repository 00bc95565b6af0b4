package dev.deltaforge.lifecycle.quarantine;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.input.KeyHistory;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.store.text.FieldText;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.ZSetCursor;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The key of one input record.
 *
 * @param routed the record's partition and its encoded key, with which its row starts
 * @param fields the key as the user wrote it
 */
@SuppressWarnings("ArrayRecordComponent") // Keys are compared by their hex().
record RecordKey(byte[] routed, List<String> fields) {
  /** Reads the fields of one key after another. */
  static List<RecordKey> parseAll(Input<?> input, List<String> words, int partitions) {
    int width = input.keyFields();
    QuarantineRequest.require(
        !words.isEmpty() && words.size() % width == 0,
        "The key of input '%s' is (%s), but %d fields were given."
            .formatted(input.name(), String.join(", ", input.keyShape().names()), words.size()));
    return IntStream.range(0, words.size() / width)
        .mapToObj(i -> parse(input, words.subList(i * width, (i + 1) * width), partitions))
        .toList();
  }

  static RecordKey of(FailedRecord record, int partitions) {
    byte[] key = HexFormat.of().parseHex(record.keyHex());
    RowWriter row = OperatorContext.begin(new RowWriter());
    row.writeBytes(key, 0, key.length);
    Partitions.route(row.bytes(), row.length(), partitions);
    return new RecordKey(row.toArray(), record.keyFields());
  }

  String hex() {
    return KeyHistory.keyOf(routed, routed.length);
  }

  /** Returns a cursor on this key's row of a set, if it has one. */
  Optional<Cursor> findIn(ZSetCursor set) {
    return set.select(routed, routed.length).next() ? Optional.of(set) : Optional.empty();
  }

  @Override
  public String toString() {
    return "'" + String.join(", ", fields) + "'";
  }

  private static RecordKey parse(Input<?> input, List<String> fields, int partitions) {
    RowWriter row = OperatorContext.begin(new RowWriter());
    for (int i = 0; i < fields.size(); i++) {
      Shape.Field field = input.shape().fields().get(i);
      try {
        FieldText.encode(field.shape(), fields.get(i), row);
      } catch (IllegalArgumentException e) {
        throw new BatchRefusedException(
            ErrorCode.BAD_USAGE,
            "'%s' cannot be the field '%s' of input '%s'. %s"
                .formatted(fields.get(i), field.name(), input.name(), e.getMessage()),
            e);
      }
    }
    Partitions.route(row.bytes(), row.length(), partitions);
    return new RecordKey(row.toArray(), fields);
  }
}
