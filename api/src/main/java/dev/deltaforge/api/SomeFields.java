package dev.deltaforge.api;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.Node;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Copies some fields of a table's rows into another record. It goes by their bytes, so the two
 * records may be of different modules, and the copy has what the table's readers see.
 */
final class SomeFields<S, T> implements BiConsumer<S, Consumer<T>> {
  // The shapes say all that matters to the plan's hash.
  private final transient Codec<S> from;
  private final transient Codec<T> to;
  private final List<Shape.Field> all;
  private final List<Shape.Field> wanted;

  private SomeFields(Graph.Table<S> table, Codec<T> to) {
    this.from = table.codec();
    this.to = to;
    all = table.shape().fields();
    wanted = ((Shape.Struct) to.shape()).fields();
    if (!all.stream().filter(wanted::contains).toList().equals(wanted)) {
      throw new IllegalArgumentException(
          "To read the table '%s', a record needs some of its fields, with their types and in their order: %s."
              .formatted(table.name(), table.shape().names()));
    }
  }

  static <S, T> Node<T> of(Graph.Table<S> table, Codec<T> to) {
    return new Node.FlatMap<>(table.name(), table.rows(), new SomeFields<>(table, to));
  }

  @Override
  public void accept(S row, Consumer<T> out) {
    RowWriter whole = new RowWriter();
    from.write(whole, row);
    RowWriter part = new RowWriter();
    RowReader in = new RowReader().reset(whole.bytes(), 0);
    int next = 0;
    for (int i = 0; next < wanted.size(); i++) {
      int start = in.position();
      all.get(i).shape().skip(in);
      if (all.get(i).name().equals(wanted.get(next).name())) {
        part.writeBytes(whole.bytes(), start, in.position());
        next++;
      }
    }
    out.accept(to.read(in.reset(part.bytes(), 0)));
  }
}
