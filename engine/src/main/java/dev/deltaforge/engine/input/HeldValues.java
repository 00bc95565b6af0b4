package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.ShardScan;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The order values that an input's records hold from before it was ordered by their field. */
public record HeldValues(Store store, Input<?> input, SegmentReader reader) {
  /** An upload waits for the search, so it ends after so many kept values, and so many pending. */
  private static final int MOST_VALUES = 1000;

  /** Returns the only kind that the order field can hold, if the record declares it as no text. */
  public static Optional<Stamp.Kind> kindOfType(Input<?> input) {
    return typeOf(input)
        .filter(type -> !type.holds(Shape.Scalar.STRING))
        .map(type -> type.holds(Shape.Scalar.INSTANT) ? Stamp.Kind.TIME : Stamp.Kind.NUMBER);
  }

  private static Optional<Shape> typeOf(Input<?> input) {
    return input.shape().fields().stream()
        .filter(field -> input.orderField().equals(Optional.of(field.name())))
        .map(Shape.Field::shape)
        .findAny();
  }

  /** Looks for a text of this kind in the kept records, and in those of some pending parts. */
  public Optional<Stamp> find(Stamp.Kind kind, State state, List<Part> pending) {
    if (typeOf(input).isEmpty() || kindOfType(input).isPresent()) {
      return Optional.empty();
    }
    Schemas schemas = Schemas.in(store);
    List<Stamp> values = new ArrayList<>(pendingValues(pending, schemas));
    values.addAll(keptValues(state, schemas.of(input)));
    return values.stream().filter(value -> value.kind() == kind).findFirst();
  }

  private List<Stamp> keptValues(State state, InputSchema schema) {
    List<Stamp> values = new ArrayList<>();
    Consumer<RowWriter> collector = collector(schema, values);
    String set = SetNames.records(input.name());
    BlobReader bodies =
        new BlobReader(
            reader, state.blobFiles(set), RecordDecoder.namer(input.name(), schema.key()));
    Cursor rows = new ShardScan(reader.set(state.segments(set)), 0, store.partitions() - 1);
    while (values.size() < MOST_VALUES && rows.next()) {
      // A batch may be what replaces a damaged record.
      Damage.unlessDamaged(() -> bodies.read(rows.row(), rows.length(), new RowWriter()))
          .ifPresent(collector);
    }
    return values;
  }

  private List<Stamp> pendingValues(List<Part> parts, Schemas schemas) {
    List<Stamp> values = new ArrayList<>();
    Consumer<RowWriter> collector = collector(schemas.of(input), values);
    RowReader in = new RowReader();
    RowWriter record = new RowWriter();
    for (int i = 0; i < parts.size() && values.size() < MOST_VALUES; i++) {
      Part part = parts.get(i);
      BasisRecords bases = BasisRecords.of(store, input.name(), List.of(part));
      try (BodyReader bodies =
          new BodyReader(
              reader, part, InputLayout.of(input), schemas, bases.open(reader)::append)) {
        Cursor index = reader.cursor(part.index());
        for (int line = 0; values.size() < MOST_VALUES && index.next(); line++) {
          input.keyShape().skip(in.reset(index.row(), PartLayout.HEADER));
          if (PartLayout.isUpsert(index, in.position())) {
            bodies.read(line, OperatorContext.begin(record));
            collector.accept(record);
          }
        }
      }
    }
    return values;
  }

  /** Returns what adds a stored record's value, if it holds one, to the list. */
  private Consumer<RowWriter> collector(InputSchema schema, List<Stamp> values) {
    RecordDecoder decoder = new RecordDecoder(schema, schema.current(), schema.key());
    return record -> {
      RowReader in = new RowReader().reset(record.bytes(), Partitions.PREFIX);
      schema.key().skip(in);
      in.reset(decoder.fieldsOf(record, in.position()).bytes(), 0);
      Stamp value = Stamp.heldBy(schema.current(), in, input.orderField().orElseThrow());
      if (value.hasValue()) {
        values.add(value);
      }
    };
  }
}
