package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.TableWriter;
import dev.deltaforge.engine.operator.input.Fetch;
import dev.deltaforge.engine.operator.input.Mapper;
import dev.deltaforge.engine.operator.input.Scan;
import dev.deltaforge.engine.operator.input.Sieve;
import dev.deltaforge.engine.operator.join.Join;
import dev.deltaforge.engine.operator.join.Relay;
import dev.deltaforge.engine.operator.join.ShardJoin;
import dev.deltaforge.engine.operator.join.Tags;
import dev.deltaforge.engine.operator.join.Zip;
import dev.deltaforge.engine.operator.reduce.Contract;
import dev.deltaforge.engine.operator.reduce.Contraction;
import dev.deltaforge.engine.operator.reduce.Count;
import dev.deltaforge.engine.operator.reduce.Gather;
import dev.deltaforge.engine.operator.reduce.HeadAndTail;
import dev.deltaforge.engine.operator.reduce.MergeTree;
import dev.deltaforge.engine.operator.reduce.Spread;
import dev.deltaforge.engine.operator.reduce.Subtotal;
import dev.deltaforge.engine.operator.reduce.Sum;
import dev.deltaforge.engine.operator.reduce.Totals;
import dev.deltaforge.engine.operator.reduce.WholeGroup;
import dev.deltaforge.store.model.Table;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Walks back from the tables, and gives each node of the graph its operators, once. */
final class Planner {
  private final Stations stations = new Stations();
  private final Map<String, Flow<?>> inputs = new HashMap<>();
  private final Map<Node<?>, Flow<?>> flows = new IdentityHashMap<>();
  private final Map<Node<?>, Graph.Table<?>> publishedTotals = new IdentityHashMap<>();

  Plan plan(Graph graph) {
    graph.inputs().forEach(this::input);
    graph.tables().stream()
        .filter(table -> table.rows() instanceof Node.Totals<?, ?, ?> of && of.keyFields() > 0)
        .forEach(table -> publishedTotals.putIfAbsent(table.rows(), table));
    graph.tables().forEach(this::table);
    return stations.finish();
  }

  private <T extends Record> void input(Input<T> input) {
    String name = input.name();
    Codec<T> codec = Codec.of(input.type());
    Shape key = ((Shape.Struct) codec.shape()).first(input.keyFields());
    Flow<T> records = new Flow<>();
    int mapper = stations.add(new Mapper<>(name, key, codec, records), records);
    int fetch = stations.add(new Fetch(input, key, mapper), mapper);
    int sieve = stations.add(new Sieve(name, key, fetch, mapper), fetch, mapper);
    stations.add(new Scan(name, key, sieve), sieve);
    inputs.put(name, records);
  }

  private <T> void table(Graph.Table<T> table) {
    if (table.equals(publishedTotals.get(table.rows()))) {
      flowOf(table.rows());
      return;
    }
    int writer = stations.add(new TableWriter(table.name(), firstFieldOf(table.codec())));
    flowOf(table.rows())
        .into(Feeds.table(table.codec(), firstFieldOf(table.codec()), writer), writer);
  }

  private static Shape firstFieldOf(Codec<?> rows) {
    return ((Shape.Struct) rows.shape()).first(1);
  }

  @SuppressWarnings("unchecked") // A node's flow carries the node's own type.
  private <T> Flow<T> flowOf(Node<T> node) {
    if (!flows.containsKey(node)) {
      flows.put(node, newFlow(node));
    }
    return (Flow<T>) flows.get(node);
  }

  private Flow<?> newFlow(Node<?> node) {
    if (node instanceof Node.Source<?> source) {
      return inputs.get(source.input().name());
    } else if (node instanceof Node.FlatMap<?, ?> map) {
      return flatMap(map);
    } else if (node instanceof Node.Union<?> union) {
      return union(union);
    } else if (node instanceof Node.Reduce<?, ?, ?> reduce) {
      return reduce(reduce);
    } else if (node instanceof Node.Totals<?, ?, ?> totals) {
      return totals(totals);
    } else if (node instanceof Node.ReduceWhole<?, ?, ?> reduce) {
      return reduceWhole(reduce);
    } else if (node instanceof Node.Join<?, ?, ?, ?> join) {
      return join(join);
    }
    return zip((Node.Zip<?, ?>) node);
  }

  private <S, T> Flow<T> flatMap(Node.FlatMap<S, T> map) {
    Flow<T> mapped = new Flow<>();
    flowOf(map.from()).into(step -> new MapSink<>(map, mapped.open(step)), mapped);
    return mapped;
  }

  private <T> Flow<T> union(Node.Union<T> union) {
    Flow<T> all = new Flow<>();
    union.parts().forEach(part -> flowOf(part).into(all, all));
    return all;
  }

  @SuppressWarnings("unchecked") // A reducer of a supertype of S is a reducer of S.
  private <K, S, R> Flow<Pair<K, R>> reduce(Node.Reduce<K, S, R> reduce) {
    String name = stations.uniqueName(reduce.name());
    Reducer<S, R> reducer = (Reducer<S, R>) reduce.reducer();
    if (reducer instanceof Reducer.Invertible<S, ?, R> invertible) {
      return sum(name, reduce.groups(), invertible);
    } else if (reducer instanceof Reducer.Ordered<S, ?, R> ordered) {
      return ordered(name, reduce.groups(), ordered);
    }
    return mergeable(name, reduce.groups(), (Reducer.Mergeable<S, ?, R>) reducer);
  }

  private <K, S, V, R> Flow<Pair<K, R>> sum(
      String name, Node.Grouped<K, S> groups, Reducer.Invertible<S, V, R> reducer) {
    Flow<Pair<K, R>> results = new Flow<>();
    if (reducer.zero() instanceof Unit) {
      Count<K, R> count =
          new Count<>(name, groups.keys(), rows -> reducer.result(reducer.zero(), rows), results);
      feed(groups, (out, row) -> {}, stations.add(count, results));
    } else {
      Sum<K, V, R> sum = new Sum<>(name, groups.keys(), reducer, results);
      feed(
          groups,
          (out, row) -> sum.writeValue(out, reducer.valueOf(row)),
          stations.add(sum, results));
    }
    return results;
  }

  private <K, S, V, R> Flow<Pair<K, R>> ordered(
      String name, Node.Grouped<K, S> groups, Reducer.Ordered<S, V, R> reducer) {
    Contraction<V, R> first = new HeadAndTail<>(reducer);
    return contract(name, groups, first, (out, row) -> first.writeValue(out, reducer.valueOf(row)));
  }

  private <K, S, V, R> Flow<Pair<K, R>> mergeable(
      String name, Node.Grouped<K, S> groups, Reducer.Mergeable<S, V, R> reducer) {
    Contraction<V, R> tree = new MergeTree<>(reducer);
    return contract(name, groups, tree, (out, row) -> tree.writeValue(out, reducer.valueOf(row)));
  }

  private <K, S, V, R> Flow<Pair<K, R>> contract(
      String name, Node.Grouped<K, S> groups, Contraction<V, R> how, Feeds.Value<S> value) {
    Flow<Pair<K, R>> results = new Flow<>();
    int home = stations.add(new Contract<>(name, groups.keys(), how, results), results);
    String spreadName = stations.uniqueName(name + " (hot keys)");
    int spread = stations.add(new Spread<>(spreadName, groups.keys().shape(), how, home), home);
    Feeds.Detour detour = new Feeds.Detour(spread, spreadName, how.mostSurvivors());
    flowOf(groups.from()).into(Feeds.spreading(groups, value, home, detour), home, spread);
    return results;
  }

  private <K, S, T> Flow<T> totals(Node.Totals<K, S, T> totals) {
    Flow<T> rows = new Flow<>();
    String name = stations.uniqueName(totals.name());
    Graph.Table<?> table = publishedTotals.get(totals);
    String set = table == null ? Operator.setOf(name) : Table.setOf(table.name());
    Shape key = totals.groups().keys().shape();
    Shape first = table == null || totals.keyFields() == 1 ? key : firstFieldOf(totals.rows());
    Subtotal.Format format = new Subtotal.Format(key, totals.values().size());
    int home = stations.add(new Totals<>(name, set, format, first, totals.rows(), rows), rows);
    Feeds.Value<S> value = Feeds.subtotal(totals.values());
    if (first.equals(key)) {
      feed(totals.groups(), value, home);
    } else {
      String gatherName = stations.uniqueName(name + " (hot keys)");
      int gather = stations.add(new Gather(gatherName, format, first, home), home);
      flowOf(totals.groups().from())
          .into(Feeds.gathering(totals.groups(), first, value, home, gather), home, gather);
    }
    return rows;
  }

  private <K, S, T> Flow<T> reduceWhole(Node.ReduceWhole<K, S, T> reduce) {
    Flow<T> rows = new Flow<>();
    String name = stations.uniqueName(reduce.name());
    WholeGroup<K, S, T> whole =
        new WholeGroup<>(name, reduce.groups().keys(), reduce.values(), reduce.reducer(), rows);
    feed(reduce.groups(), reduce.values()::write, stations.add(whole, rows));
    return rows;
  }

  private <K, L, R, T> Flow<T> join(Node.Join<K, L, R, T> join) {
    Flow<T> pairs = new Flow<>();
    String name = stations.uniqueName(join.name());
    Operator shardJoin = new ShardJoin<>(stations.uniqueName(name + " (hot keys)"), join, pairs);
    int shards = stations.add(shardJoin, pairs);
    Shape key = join.left().keys().shape();
    String relayName = stations.uniqueName(name + " (relay)");
    int relay = stations.add(new Relay(relayName, key, shardJoin.set(), shards), shards);
    int home = stations.add(new Join<>(name, join, relay, shards, pairs), pairs, relay, shards);
    flowOf(join.left().from())
        .into(Feeds.joining(join.left(), join.leftRows(), Tags.LEFT, home, relay), home, relay);
    flowOf(join.right().from())
        .into(Feeds.joining(join.right(), join.rightRows(), Tags.RIGHT, home, relay), home, relay);
    return pairs;
  }

  private <K, T> Flow<T> zip(Node.Zip<K, T> zip) {
    Flow<T> rows = new Flow<>();
    int channel = stations.add(new Zip<>(stations.uniqueName(zip.name()), zip, rows), rows);
    List<Node.Column<K, ?>> columns = zip.columns();
    for (int tag = 0; tag < columns.size(); tag++) {
      column(zip.keys(), columns.get(tag), tag, channel);
    }
    return rows;
  }

  private <K, V> void column(Codec<K> keys, Node.Column<K, V> column, int tag, int channel) {
    feed(
        new Node.Grouped<K, Pair<K, V>>(column.from(), keys, Pair::first),
        Feeds.tagged(tag, (out, entry) -> column.values().write(out, entry.second())),
        channel);
  }

  private <K, S> void feed(Node.Grouped<K, S> groups, Feeds.Value<S> value, int channel) {
    flowOf(groups.from()).into(Feeds.keyed(groups, value, channel), channel);
  }
}
