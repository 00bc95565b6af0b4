package dev.deltaforge.engine.plan;

import static dev.deltaforge.engine.plan.FieldTracer.require;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.operator.topk.Projection;
import dev.deltaforge.engine.operator.topk.Projection.Column;
import dev.deltaforge.engine.plan.FieldTracer.Opaque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Recognizes the job's functions whose encoded result can be cut from the bytes of their row. */
final class Projections {
  static final int NO_FIELD = -1;

  private final FieldTracer tracer = new FieldTracer();
  private final List<Column> columns = new ArrayList<>();
  private final Shape.Struct row;

  private Projections(Shape.Struct row) {
    this.row = row;
  }

  /** Both shapes must be those of codecs that were derived from their types. */
  static Optional<Projection> of(Function<?, ?> function, Shape.Struct row, Shape result) {
    Projections found = new Projections(row);
    try {
      found.add(found.tracer.resultOf(function), result, false);
      return Optional.of(new Projection(row, List.copyOf(found.columns)));
    } catch (Opaque | LinkageError e) {
      return Optional.empty();
    }
  }

  /**
   * Returns the index of the row's field that has the bytes of a function's result, or {@link
   * #NO_FIELD}.
   *
   * @param toRow makes the row from the function's argument, unless that is the row
   */
  static int fieldOf(Object function, Optional<Object> toRow, Shape.Struct row, Shape result) {
    Projections found = new Projections(row);
    try {
      Object field = found.tracer.resultOf(function);
      require(field instanceof FieldTracer.Field);
      if (toRow.isPresent()) {
        Object made = found.tracer.resultOf(toRow.get());
        require(made instanceof FieldTracer.Instance);
        List<Object> fields = found.tracer.componentsOf((FieldTracer.Instance) made);
        require(fields.contains(field));
        field = new FieldTracer.Field(fields.indexOf(field));
      }
      found.add(field, result, false);
      return found.columns.get(0).isInverted() ? NO_FIELD : found.columns.get(0).index();
    } catch (Opaque | LinkageError e) {
      return NO_FIELD;
    }
  }

  private void add(Object value, Shape shape, boolean isReversed) throws Opaque {
    if (shape instanceof Shape.Reversed reversed) {
      add(value, reversed.value(), !isReversed);
    } else if (value instanceof FieldTracer.Instance record
        && shape instanceof Shape.Struct struct) {
      List<Object> components = tracer.componentsOf(record);
      require(components.size() == struct.fields().size());
      for (int i = 0; i < components.size(); i++) {
        add(components.get(i), struct.fields().get(i).shape(), isReversed);
      }
    } else if (value instanceof FieldTracer.Field field) {
      // A decimal loses its scale in a key, and a nested record has a constructor.
      require(
          shape instanceof Shape.Choice
              || (shape instanceof Shape.Scalar && shape != Shape.Scalar.DECIMAL));
      Shape stored = row.fields().get(field.index()).shape();
      require(stored.equals(shape) || stored.equals(new Shape.Reversed(shape)));
      columns.add(new Column(field.index(), stored.equals(shape) == isReversed));
    } else {
      throw new Opaque();
    }
  }
}
