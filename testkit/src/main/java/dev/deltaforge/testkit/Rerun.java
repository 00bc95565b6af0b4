package dev.deltaforge.testkit;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.api.costly.ValueKey;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.graph.RowCopier;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.testkit.sample.Contents;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Evaluates a pipeline from scratch, over lists. It shares only the codecs and the {@link
 * RowCopier} with the engine.
 */
final class Rerun {
  private static final int MERGE_DEPTH = 7;

  private final Map<String, ? extends Collection<Record>> inputs;
  private final Published saved;
  private final Map<Node<?>, Held<?>> known = new IdentityHashMap<>();

  /** A key that a hash map finds by its contents, whatever its own {@code equals} does. */
  private record Key<K>(K value, Object contents) {
    Key(K value) {
      this(value, Contents.of(value));
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key<?> key && contents.equals(key.contents);
    }

    @Override
    public int hashCode() {
      return contents.hashCode();
    }
  }

  /** Saved answers are input too: a costly map is not called, as it might answer differently. */
  Rerun(Map<String, ? extends Collection<Record>> inputs, Published saved) {
    this.saved = saved;
    this.inputs = inputs;
  }

  /** Returns the table's rows as a reader would get them back, in order. */
  <T> List<T> rowsOf(Graph.Table<T> table) {
    return sorted(rowsOf(table.rows()), table.codec());
  }

  /** Returns the values as they would be read back, in the order of their encodings. */
  static <T> List<T> sorted(List<T> values, Codec<T> codec) {
    return values.stream()
        .map(value -> encode(value, codec))
        .sorted(Arrays::compareUnsigned)
        .map(bytes -> codec.read(new RowReader().reset(bytes, 0)))
        .toList();
  }

  private <T> List<T> rowsOf(Node<T> node) {
    List<T> rows = new ArrayList<>();
    read(node, rows::add);
    return rows;
  }

  /** Passes on each row as it was emitted. Rows that cannot be copied are made for each reader. */
  @SuppressWarnings("unchecked") // A node's rows are of the node's own type.
  private <T> void read(Node<T> node, Consumer<T> out) {
    Held<T> held = (Held<T>) known.get(node);
    if (held == null) {
      held = new Held<>();
      make(node, held);
      known.put(node, held);
    }
    held.copies().ifPresentOrElse(rows -> rows.forEach(out), () -> make(node, out));
  }

  @SuppressWarnings("unchecked") // A node's rows are of the node's own type.
  private <T> void make(Node<T> node, Consumer<T> out) {
    if (node instanceof Node.FlatMap<?, ?> any) {
      var map = (Node.FlatMap<Object, T>) any;
      read(map.from(), row -> map.function().accept(row, out));
    } else if (node instanceof Node.Union<T> union) {
      for (Node<T> part : union.parts()) {
        read(part, out);
      }
    } else if (node instanceof Node.Saved<T> kept) {
      read(kept.from(), row -> out.accept(readBack(row, kept.rows())));
    } else if (node instanceof Node.ReduceWhole<?, ?, T> reduce) {
      reduceWhole(reduce, out);
    } else {
      ((List<T>) evaluate(node)).forEach(out);
    }
  }

  private List<?> evaluate(Node<?> node) {
    if (node instanceof Node.Source<?> source) {
      return inputs.get(source.input().name()).stream()
          .map(it -> seenOf(source.input(), it))
          .toList();
    } else if (node instanceof Node.OneRow) {
      return List.of(new Unit());
    } else if (node instanceof Node.Costly<?, ?, ?> costly) {
      return costly(costly);
    } else if (node instanceof Node.Reduce<?, ?, ?> reduce) {
      return reduce(reduce);
    } else if (node instanceof Node.Totals<?, ?, ?> totals) {
      return totals(totals);
    } else if (node instanceof Node.Join<?, ?, ?, ?> join) {
      return join(join);
    } else if (node instanceof Node.SemiJoin<?, ?, ?> join) {
      return semiJoin(join);
    } else if (node instanceof Node.Loop<?, ?, ?, ?, ?, ?> loop) {
      return loop(loop);
    }
    return zip((Node.Zip<?, ?>) node);
  }

  private <S, V, A> List<Pair<ValueKey, A>> costly(Node.Costly<S, V, A> costly) {
    Map<ValueKey, A> answers = saved.answers(costly.map());
    Map<ValueKey, Pair<ValueKey, A>> used = new HashMap<>();
    for (S row : rowsOf(costly.from())) {
      V value = costly.value().apply(row);
      ValueKey key = ValueKey.of(costly.map().values(), value);
      if (!answers.containsKey(key)) {
        throw new AssertionError(
            "The costly map '%s' has no saved answer for %s."
                .formatted(costly.map().name(), value));
      }
      used.put(key, new Pair<>(key, answers.get(key)));
    }
    return List.copyOf(used.values());
  }

  private <K, S, R> List<Pair<K, R>> reduce(Node.Reduce<K, S, R> reduce) {
    List<Pair<K, R>> results = new ArrayList<>();
    groups(reduce.groups())
        .forEach(
            (key, rows) -> results.add(new Pair<>(key.value(), resultOf(reduce.reducer(), rows))));
    return results;
  }

  private static <S, R> R resultOf(Reducer<S, R> reducer, List<? extends S> rows) {
    if (reducer instanceof Reducer.Invertible<S, ?, R> invertible) {
      return sum(invertible, rows);
    } else if (reducer instanceof Reducer.Ordered<S, ?, R> ordered) {
      return first(ordered, rows);
    }
    return merge((Reducer.Mergeable<S, ?, R>) reducer, rows);
  }

  private static <S, V, R> R sum(Reducer.Invertible<S, V, R> reducer, List<? extends S> rows) {
    V sum =
        rows.stream()
            .map(row -> readBack(reducer.valueOf(row), reducer.values()))
            .reduce(readBack(reducer.zero(), reducer.values()), reducer::add);
    return reducer.result(readBack(sum, reducer.values()), rows.size());
  }

  private static <S, V, R> R first(Reducer.Ordered<S, V, R> reducer, List<? extends S> rows) {
    List<V> values = sorted(rows.stream().map(reducer::valueOf).toList(), reducer.values());
    return reducer.result(values.subList(0, Math.min(values.size(), reducer.limit())));
  }

  private static <S, V, R> R merge(Reducer.Mergeable<S, V, R> reducer, List<? extends S> rows) {
    Codec<V> codec = reducer.values();
    List<V> values = rows.stream().map(row -> readBack(reducer.valueOf(row), codec)).toList();
    V merged = values.stream().reduce(reducer::merge).orElseThrow();
    if (Scales.areKeptBy(codec)) {
      // Any order must give the same numbers, but only the engine's gives the same scales.
      V scaled = inEngineOrder(reducer, sorted(values, codec), 0);
      Codec<V> numbers = Scales.dropped(codec);
      merged = Arrays.equals(encode(merged, numbers), encode(scaled, numbers)) ? scaled : merged;
    }
    return reducer.result(readBack(merged, codec));
  }

  /** Merges sorted values along a tree of the digits of their hashes, and equal ones by halves. */
  private static <V> V inEngineOrder(
      Reducer.Mergeable<?, V, ?> reducer, List<V> values, int depth) {
    if (values.size() == 1) {
      return values.get(0);
    } else if (depth > MERGE_DEPTH) {
      V half = inEngineOrder(reducer, values.subList(0, values.size() / 2), depth);
      V even = reducer.merge(half, half);
      return values.size() % 2 == 0 ? even : reducer.merge(even, values.get(0));
    }
    Map<byte[], List<V>> children = new TreeMap<>(Arrays::compareUnsigned);
    for (V value : values) {
      byte[] bytes = encode(value, reducer.values());
      byte[] digit = {(byte) (Hashing.komihash5_0(2).hashBytesToLong(bytes) >>> 8 * depth & 7)};
      children
          .computeIfAbsent(depth < MERGE_DEPTH ? digit : bytes, it -> new ArrayList<>())
          .add(value);
    }
    return children.values().stream()
        .map(child -> inEngineOrder(reducer, child, depth + 1))
        .reduce(reducer::merge)
        .orElseThrow();
  }

  private <K, S, T> List<T> totals(Node.Totals<K, S, T> totals) {
    List<T> results = new ArrayList<>();
    groups(totals.groups())
        .forEach(
            (key, rows) -> {
              RowWriter fields = new RowWriter();
              totals.groups().keys().write(fields, key.value());
              fields.writeLong(rows.size());
              totals.values().forEach(v -> fields.writeLong(sumOf(rows.stream().mapToLong(v))));
              results.add(totals.rows().read(new RowReader().reset(fields.bytes(), 0)));
            });
    return results;
  }

  private static long sumOf(LongStream terms) {
    return terms
        .mapToObj(BigInteger::valueOf)
        .reduce(BigInteger.ZERO, BigInteger::add)
        .longValueExact();
  }

  private <K, S, T> void reduceWhole(Node.ReduceWhole<K, S, T> reduce, Consumer<T> out) {
    groups(reduce.groups())
        .forEach(
            (key, rows) ->
                reduce.reducer().reduce(key.value(), sorted(rows, reduce.values()), out));
  }

  private <K, L, R, T> List<T> join(Node.Join<K, L, R, T> join) {
    Map<Key<K>, List<L>> left = groups(join.left());
    Map<Key<K>, List<R>> right = groups(join.right());
    Set<Key<K>> keys = new LinkedHashSet<>(left.keySet());
    keys.addAll(right.keySet());
    List<T> pairs = new ArrayList<>();
    for (Key<K> key : keys) {
      for (Optional<L> l : side(left.get(key), join.kind() == Node.JoinKind.OUTER)) {
        for (Optional<R> r : side(right.get(key), join.kind() != Node.JoinKind.INNER)) {
          pairs.add(
              join.pair()
                  .apply(
                      l.map(row -> readBack(row, join.leftRows())),
                      r.map(row -> readBack(row, join.rightRows()))));
        }
      }
    }
    return pairs;
  }

  private static <V> List<Optional<V>> side(List<V> rows, boolean mayBeAbsent) {
    if (rows == null) {
      return mayBeAbsent ? List.of(Optional.empty()) : List.of();
    }
    return rows.stream().map(Optional::of).toList();
  }

  private <K, L, R> List<L> semiJoin(Node.SemiJoin<K, L, R> join) {
    Set<Key<K>> partners = groups(join.right()).keySet();
    return groups(join.left()).entrySet().stream()
        .filter(group -> partners.contains(group.getKey()) == (join.keep() == Node.Keep.MATCHED))
        .flatMap(group -> group.getValue().stream())
        .map(row -> readBack(row, join.leftRows()))
        .toList();
  }

  private <K, B, V, E, M, R> List<Pair<K, V>> loop(Node.Loop<K, B, V, E, M, R> loop) {
    Map<Key<K>, B> bases = new LinkedHashMap<>();
    for (Pair<K, B> entry : rowsOf(loop.from())) {
      bases.put(
          new Key<>(readBack(entry.first(), loop.keys())), readBack(entry.second(), loop.bases()));
    }
    Map<Key<K>, List<E>> edges = groups(loop.edges());
    Map<Key<K>, V> values = new LinkedHashMap<>();
    bases.forEach(
        (key, base) ->
            values.put(key, readBack(loop.start().apply(key.value(), base), loop.values())));
    boolean changes = true;
    for (int round = 1; round <= loop.rounds() && changes; round++) {
      Map<Key<K>, List<M>> inboxes = new HashMap<>();
      for (Map.Entry<Key<K>, V> sender : values.entrySet()) {
        for (E row : edges.getOrDefault(sender.getKey(), List.of())) {
          E edge = readBack(row, loop.edgeRows());
          inboxes
              .computeIfAbsent(
                  new Key<>(readBack(loop.target().apply(edge), loop.keys())),
                  key -> new ArrayList<>())
              .add(loop.message().apply(sender.getValue(), edge));
        }
      }
      changes = false;
      for (Map.Entry<Key<K>, B> base : bases.entrySet()) {
        Optional<R> gathered =
            Optional.ofNullable(inboxes.get(base.getKey())).map(it -> resultOf(loop.gather(), it));
        V next = loop.update().apply(new Pair<>(base.getKey().value(), base.getValue()), gathered);
        V last = values.put(base.getKey(), readBack(next, loop.values()));
        changes |= !Arrays.equals(encode(last, loop.values()), encode(next, loop.values()));
      }
    }
    if (changes && loop.mustSettle()) {
      throw new AssertionError("The loop '%s' does not settle.".formatted(loop.name()));
    }
    return values.entrySet().stream()
        .map(entry -> new Pair<>(entry.getKey().value(), entry.getValue()))
        .toList();
  }

  private <K, T> List<T> zip(Node.Zip<K, T> zip) {
    Map<Key<K>, Object[]> byKey = new LinkedHashMap<>();
    int width = zip.columns().size();
    for (int column = 0; column < width; column++) {
      for (Pair<K, ?> entry : entriesOf(zip.columns().get(column))) {
        byKey.computeIfAbsent(new Key<>(entry.first()), key -> new Object[width])[column] =
            entry.second();
      }
    }
    return byKey.entrySet().stream()
        .map(e -> zip.row().apply(e.getKey().value(), e.getValue()))
        .toList();
  }

  private <K, V> List<Pair<K, V>> entriesOf(Node.Column<K, V> column) {
    return rowsOf(column.from()).stream()
        .map(entry -> new Pair<>(entry.first(), readBack(entry.second(), column.values())))
        .toList();
  }

  private <K, S> Map<Key<K>, List<S>> groups(Node.Grouped<K, S> grouped) {
    Map<Key<K>, List<S>> groups = new LinkedHashMap<>();
    for (S row : rowsOf(grouped.from())) {
      Key<K> key = new Key<>(readBack(grouped.key().apply(row), grouped.keys()));
      groups.computeIfAbsent(key, k -> new ArrayList<>()).add(row);
    }
    return groups;
  }

  static <T> T readBack(T value, Codec<T> codec) {
    return codec.read(new RowReader().reset(encode(value, codec), 0));
  }

  static <T> byte[] encode(T value, Codec<T> codec) {
    RowWriter out = new RowWriter();
    codec.write(out, value);
    return out.toArray();
  }

  /** Copies of a node's rows, which no function of the job's has seen. */
  private static final class Held<T> implements Consumer<T> {
    private static final long MOST_BYTES_A_ROW = 256 << 10;

    private final RowCopier copier = RowCopier.forHolding();

    /** Null once a row could not be copied. */
    private List<T> rows = new ArrayList<>();

    @Override
    public void accept(T row) {
      try {
        if (rows != null) {
          rows.add(copier.allow(MOST_BYTES_A_ROW, MOST_BYTES_A_ROW).copy(row));
        }
      } catch (RowCopier.CannotCopy e) {
        rows = null;
      }
    }

    Optional<List<T>> copies() {
      if (rows == null) {
        return Optional.empty();
      }
      Held<T> again = new Held<>();
      rows.forEach(again);
      return Optional.ofNullable(again.rows);
    }
  }

  private static <T extends Record> Object seenOf(Input<T> input, Object record) {
    return input.reading().isEmpty()
        ? record
        : input.reading().get().function().apply(input.type().cast(record));
  }
}
