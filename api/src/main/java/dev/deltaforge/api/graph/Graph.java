package dev.deltaforge.api.graph;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a job declared. Steps are found by walking back from the tables.
 *
 * @param loader the context class loader under which all of the job's code must run
 * @param borrowed inputs of other jobs, whose records this one keeps without using them. For
 *     example, a new job's input "memos" takes batches from {@code deploy} on. The old job
 *     publishes batches in order, so it borrows that input for each run that meets one
 */
public record Graph(
    List<Input<?>> inputs,
    List<Table<?>> tables,
    List<Check> checks,
    Modules modules,
    ClassLoader loader,
    List<InputLayout> borrowed) {

  /** Makes a graph that no job has defined, and that so has no modules. */
  public Graph(List<Input<?>> inputs, List<Table<?>> tables, ClassLoader loader) {
    this(inputs, tables, List.of(), new Modules(), loader, List.of());
  }

  /** Returns the same pipeline with these as its borrowed inputs. */
  public Graph borrowing(List<InputLayout> others) {
    return new Graph(inputs, tables, checks, modules, loader, List.copyOf(others));
  }

  /** Returns the inputs whose records a run stores: the declared ones, then the borrowed. */
  public List<InputLayout> storedInputs() {
    return Stream.concat(inputs.stream().map(InputLayout::of), borrowed.stream()).toList();
  }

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
