package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.operator.join.JoinRouter;
import dev.deltaforge.engine.operator.reduce.Combiner;
import dev.deltaforge.engine.operator.reduce.Sum;
import dev.deltaforge.engine.operator.skew.SkewedKeys;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** The ends of flows, where an object becomes a row of bytes and is routed to its partition. */
final class ChannelSinks {
  private ChannelSinks() {}

  /** Writes what follows a row's key. */
  @FunctionalInterface
  interface Value<S> {
    void write(RowWriter out, S row);
  }

  /** The channel that takes a hot key's values, and how many partial values it makes of them. */
  record SkewPath(int channel, int mostPartials) {}

  /** Writes nothing, as for a count, whose rows are bare keys. */
  static <S> Value<S> nothing() {
    return (out, row) -> {};
  }

  /** Writes what one row adds to a sum. */
  static <S, V> Value<S> summand(
      String step, Sum<?, V, ?> sum, Reducer.Invertible<S, V, ?> reducer) {
    return (out, row) -> {
      V value;
      try {
        value = Objects.requireNonNull(reducer.valueOf(row), OperatorFailures.NULL_RESULT);
      } catch (RuntimeException e) {
        throw OperatorFailures.inValueFunction(step, e);
      }
      sum.writeValue(out, value);
    };
  }

  /** Writes a row's value for an ordered or mergeable reducer. */
  static <S, V> Value<S> valueFor(String step, Combiner<V, ?> combiner, Function<S, V> valueOf) {
    return (out, row) -> {
      V value;
      try {
        value = Objects.requireNonNull(valueOf.apply(row), OperatorFailures.NULL_RESULT);
      } catch (RuntimeException e) {
        throw OperatorFailures.inValueFunction(step, e);
      }
      combiner.writeValue(out, value);
    };
  }

  /** Writes the number of a zip's column, and its value. */
  static <K, V> Value<Pair<K, V>> column(int number, Codec<V> values) {
    return (out, entry) -> {
      out.writeLong(number);
      values.write(out, entry.second());
    };
  }

  /** Writes what one row adds to a {@code Subtotal}. */
  static <S> Value<S> subtotal(String step, List<ToLongFunction<? super S>> values) {
    return (out, row) -> {
      out.writeLong(1);
      for (int i = 0; i < values.size(); i++) {
        try {
          out.writeLong(values.get(i).applyAsLong(row));
        } catch (RuntimeException e) {
          throw OperatorFailures.inValueFunction(step, e);
        }
      }
    };
  }

  /** Calls the job's key function, so that a failure names it and not the map before it. */
  static <K, S> K keyOf(String step, Node.Grouped<K, S> groups, S row) {
    try {
      return Objects.requireNonNull(groups.key().apply(row), OperatorFailures.NULL_RESULT);
    } catch (RuntimeException e) {
      throw OperatorFailures.inKeyFunction(step, e);
    }
  }

  /** Routes by key. */
  static <K, S> Sink.Factory<S> keyed(
      String step, Node.Grouped<K, S> groups, Value<S> value, int channel) {
    return keyed(step, groups, value, channel, SavedRecords::check);
  }

  /** The same, with another check of each record that is written. */
  static <K, S> Sink.Factory<S> keyed(
      String step,
      Node.Grouped<K, S> groups,
      Value<S> value,
      int channel,
      RowWriter.RecordListener check) {
    return context -> {
      RowWriter out = new RowWriter().telling(check);
      return (row, weight) -> {
        groups.keys().write(OperatorContext.begin(out), keyOf(step, groups, row));
        context.route(out, out.length());
        value.write(out, row);
        context.send(channel, out, weight);
      };
    };
  }

  /** Routes by key, or by key and value if the key is hot. */
  static <K, S> Sink.Factory<S> withSkewPath(
      String step, Node.Grouped<K, S> groups, Value<S> value, int owner, SkewPath skewPath) {
    return context -> {
      RowWriter out = new RowWriter().telling(SavedRecords::check);
      SkewedKeys.Router router =
          new SkewedKeys.Router(context, skewPath.channel(), skewPath.mostPartials());
      return (row, weight) -> {
        groups.keys().write(OperatorContext.begin(out), keyOf(step, groups, row));
        boolean spread = router.route(out, out.length());
        value.write(out, row);
        if (spread) {
          context.route(out, out.length());
        }
        context.send(owner, spread ? skewPath.channel() : owner, out, weight);
      };
    };
  }

  /** Routes to one side of a join. */
  static <K, S> Sink.Factory<S> joining(
      String step,
      Node.Grouped<K, S> groups,
      Codec<S> rows,
      int side,
      int owner,
      int bucketRouter) {
    return context -> {
      RowWriter out = new RowWriter();
      JoinRouter router = new JoinRouter(context, side, owner, bucketRouter);
      return (row, weight) -> {
        // A join's key is only compared, and never read back.
        groups.keys().write(OperatorContext.begin(out.telling(null)), keyOf(step, groups, row));
        int keyEnd = out.length();
        out.writeLong(side);
        rows.write(out.telling(SavedRecords::check), row);
        router.send(out, keyEnd, weight);
      };
    };
  }

  /** Routes by the whole row. */
  static <T> Sink.Factory<T> whole(Codec<T> codec, int channel) {
    return context -> {
      RowWriter out = new RowWriter().telling(SavedRecords::check);
      return (row, weight) -> {
        codec.write(OperatorContext.begin(out), row);
        context.route(out, out.length());
        context.send(channel, out, weight);
      };
    };
  }

  /** Routes by the first field, so that a reader finds all rows under a key in one partition. */
  static <T> Sink.Factory<T> table(Codec<T> codec, Shape firstField, int channel) {
    return context -> {
      RowWriter out = new RowWriter();
      return (row, weight) -> {
        codec.write(OperatorContext.begin(out), row);
        context.route(out, context.endOf(firstField, out));
        context.send(channel, out, weight);
      };
    };
  }
}
