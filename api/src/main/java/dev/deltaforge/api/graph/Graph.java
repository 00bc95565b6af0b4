package dev.deltaforge.api.graph;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import java.util.List;

/**
 * What a job declared. Steps are found by walking back from the tables.
 *
 * @param loader the job's class loader, under which all of its code must run
 */
public record Graph(List<Input<?>> inputs, List<Table<?>> tables, ClassLoader loader) {
  /** An output table, whose key is the first {@code keyFields} fields of its rows. */
  public record Table<T>(String name, Node<T> rows, Codec<T> codec, int keyFields) {
    /** Returns the layout of its rows. */
    public Shape.Struct shape() {
      return (Shape.Struct) codec.shape();
    }

    /** Returns the layout of the field that decides a row's partition. */
    public Shape firstField() {
      return shape().first(1);
    }
  }
}
