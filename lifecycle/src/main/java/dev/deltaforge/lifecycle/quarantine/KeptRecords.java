package dev.deltaforge.lifecycle.quarantine;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.InputScan;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.SegmentReader;
import java.util.List;
import java.util.Optional;

/**
 * Looks single records of one input up in a state, as JSON objects that {@code submit} would take.
 *
 * @param job declares the input
 */
public record KeptRecords(Store store, State state, JobCode job, Input<?> input) {
  /** Returns the record with this key, unless it is deleted or quarantined. */
  public Optional<byte[]> current(List<String> key) {
    return find(
        key,
        SetNames.records(input.name()),
        InputScan.ofCurrent(store, state, job.identity(), input));
  }

  Optional<byte[]> quarantined(List<String> key) {
    return find(
            key,
            SetNames.quarantined(input.name()),
            InputScan.ofQuarantined(store, state, job.identity(), input))
        .map(json -> withOrderValue(json, key));
  }

  /** No export has a line for a quarantined key, so this one must bring its value along. */
  private byte[] withOrderValue(byte[] json, List<String> fields) {
    String field = input.orderField().orElse(Stamp.ARCHIVE_DATE);
    RecordKey key = RecordKey.parseAll(input, fields, store.partitions()).get(0);
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      Optional<Stamp> value =
          key.findIn(reader.set(state.segments(SetNames.order(input.name()))))
              .map(row -> Stamp.read(row.row(), key.routed().length, row.length()))
              .filter(it -> it.hasValueOf(field));
      boolean isDeclared = input.shape().names().contains(field);
      if (value.isEmpty() && (isDeclared || input.orderField().isEmpty())) {
        return json;
      }
      // A record from before its job declared the field has a null there.
      ObjectNode line = (ObjectNode) Json.WIRE.read(json, JsonNode.class);
      if (line.hasNonNull(field)) {
        return json;
      } else if (value.isEmpty()) {
        line.putNull(field);
      } else if (value.get().isTime() || isText(field)) {
        line.put(field, value.get().toString());
      } else {
        line.put(field, value.get().number());
      }
      return Json.WIRE.write(line);
    }
  }

  private boolean isText(String field) {
    return input
        .shape()
        .fields()
        .contains(new Shape.Field(field, new Shape.Maybe(Shape.Scalar.STRING)));
  }

  private Optional<byte[]> find(List<String> fields, String set, InputScan scan) {
    Usage.require(
        fields.size() == input.keyFields(),
        "Give the key of one record of '%s', which is (%s)."
            .formatted(input.name(), String.join(", ", input.keyShape().names())));
    List<RecordKey> keys = RecordKey.parseAll(input, fields, store.partitions());

    try (SegmentReader reader = new SegmentReader(store.storage())) {
      InputScan.Reader records = scan.open(reader);
      return keys.get(0)
          .findIn(reader.set(state.segments(set)))
          .map(row -> store.damagedBodies().noting(() -> records.recordOf(row)))
          .map(record -> RowJson.render(scan.shape(), records.asTableRow(record)));
    }
  }
}
