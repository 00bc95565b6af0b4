package dev.deltaforge.api;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.TwinCodecs;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Twins;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Hands what one module's {@code define} has returned to another, with steps for its rows. */
final class ModuleBorder {
  private final Twins twins;
  private final Consumer<Node<?>> onNode;

  /**
   * {@code onNode} is told the node of each {@link Rows} and {@link Keyed} that is handed over, in
   * the same order in every process.
   */
  ModuleBorder(ClassLoader from, ClassLoader to, Consumer<Node<?>> onNode) {
    twins = new Twins(from, to);
    this.onNode = onNode;
  }

  Object cross(Object result) {
    return twins.copy(result, this::crossSteps);
  }

  private Object crossSteps(Object value) {
    if (value instanceof Rows<?> rows) {
      return crossRows(rows);
    } else if (value instanceof Keyed<?, ?> keyed) {
      return keyed.across(this);
    }
    checkSavable(value.getClass());
    return value;
  }

  private static void checkSavable(Class<?> type) {
    try {
      var unused = Codec.of(type);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "A module cannot hand %s to another, but only Rows, Keyed, and types that can be saved. %s"
              .formatted(type.getSimpleName(), e.getMessage()),
          e);
    }
  }

  private <T> Rows<T> crossRows(Rows<T> rows) {
    checkSavable(rows.type());
    return new Rows<>(handOver(rows.node(), rows.type().getSimpleName()), twins.of(rows.type()));
  }

  /** Returns a step that yields a copy of each row of the node. */
  @SuppressWarnings("unchecked") // To the compiler, a class and its twin are one type.
  <T> Node<T> handOver(Node<T> node, String name) {
    onNode.accept(node);
    return new Node.FlatMap<T, T>(name, node, new Node.Handover<>((UnaryOperator<T>) twins));
  }

  /** Returns a codec of the copies, which writes the same bytes as the codec of the originals. */
  <T> Codec<T> codecOfCopies(Codec<T> originals) {
    return TwinCodecs.of(originals, twins::of).orElseGet(() -> byWayOfCopies(originals, twins));
  }

  private static <T> Codec<T> byWayOfCopies(Codec<T> originals, Twins forth) {
    return Codec.from(
        originals.shape(),
        (out, copy) -> originals.write(out, forth.back().copy(copy)),
        in -> forth.copy(originals.read(in)));
  }
}
