package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.join.BucketJoin;
import dev.deltaforge.engine.operator.join.BucketRouter;
import dev.deltaforge.engine.operator.join.Join;
import dev.deltaforge.engine.operator.join.JoinTags;
import dev.deltaforge.engine.operator.join.JoinType;
import dev.deltaforge.engine.operator.join.UniqueSide;
import dev.deltaforge.engine.operator.skew.SkewedKeys;
import dev.deltaforge.engine.operator.topk.Projection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/** Plans a join, always with the two operators that split a hot key into buckets. */
final class JoinRule {
  /** The unique sides so far, each as the first join that has it saves it. */
  private final Map<Keying, Saver> savers = new HashMap<>();

  /** An input's records, under a key that is made of their fields. */
  private record Keying(String input, Shape key, Projection fields) {}

  private record Saver(String join, UniqueSide side) {}

  <K, L, R, T> void plan(StepBuilder step, Node.Join<K, L, R, T> join) {
    Added added =
        addOperators(step, join.name(), JoinType.of(join), List.of(join.left(), join.right()));
    feedSide(step, join.left(), join.leftRows(), JoinTags.LEFT, added);
    feedSide(step, join.right(), join.rightRows(), JoinTags.RIGHT, added);
    step.applied(
        "'%s' saves both sides by key. If a key turns out hot, '%s' splits its larger side into buckets, and copies the smaller side to each.",
        added.name(), added.bucketJoinName());
  }

  /**
   * Plans a semi or anti join. Its right rows are bare keys, which add up before they are sent. So
   * they cannot make a key hot, and always go to the owning partition.
   */
  <K, L, R> void planSemi(StepBuilder step, Node.SemiJoin<K, L, R> join) {
    Added added = addOperators(step, join.name(), JoinType.of(join), List.of(join.left()));
    feedSide(step, join.left(), join.leftRows(), JoinTags.LEFT, added);
    ChannelSinks.Value<R> tag = (out, row) -> out.writeLong(JoinTags.RIGHT);
    // A join's key is only compared, and so needs no check.
    var keys =
        ChannelSinks.keyed(added.name(), join.right(), tag, added.owner(), (key, out, start) -> {});
    step.inputs().add(new KeyedInput<>(join.right(), tag, keys, List.of(added.owner())));
    step.applied(
        "'%s' keeps the left rows that have %s partner, so it saves the left side by key, and of the right only a count for each key. If a key turns out hot, '%s' splits its left rows into buckets, and copies the count to each.",
        added.name(), join.keep() == Node.Keep.MATCHED ? "a" : "no", added.bucketJoinName());
  }

  /** The names that {@code explain} gives, and the channels that senders need. */
  private record Added(
      String name, String bucketJoinName, int owner, int bucketRouter, Set<Integer> uniqueSides) {}

  /** {@code sides} are those whose rows it saves, by their tags. */
  private <T> Added addOperators(
      StepBuilder step, String wanted, JoinType<T> type, List<Node.Grouped<?, ?>> sides) {
    Flow<T> results = step.output();
    String name = step.uniqueName(wanted);
    Operator bucketJoin = new BucketJoin<>(step.uniqueName(name + " (hot keys)"), type, results);
    int buckets = step.add(bucketJoin, results);
    String routerName = step.uniqueName(name + " (relay)");
    int bucketRouter =
        step.add(new BucketRouter(routerName, type, bucketJoin.set(), buckets), buckets);
    Map<Integer, UniqueSide> unique = new HashMap<>();
    for (int tag = 0; tag < sides.size(); tag++) {
      Keying keying = uniqueKeyingOf(sides.get(tag)).orElse(null);
      if (keying != null) {
        unique.put(tag, placeOf(keying, step, name, tag));
      }
    }
    int owner =
        step.add(
            new Join<>(name, type, Map.copyOf(unique), bucketRouter, buckets, results),
            results,
            bucketRouter,
            buckets);
    step.coordinatedBy(SkewedKeys::new);
    return new Added(name, bucketJoin.name(), owner, bucketRouter, unique.keySet());
  }

  private UniqueSide placeOf(Keying keying, StepBuilder step, String join, int tag) {
    Saver own = new Saver(join, new UniqueSide(Operator.setOf(join), tag, true));
    Saver first = savers.putIfAbsent(keying, own);
    if (first == null) {
      return own.side();
    }
    step.applied(
        "'%s' saves no copy of '%s', since '%s' saves those records under the same key.",
        join, keying.input(), first.join());
    return first.side().shared();
  }

  /** Returns nothing unless the groups are an input's records, and their key includes its own. */
  private static Optional<Keying> uniqueKeyingOf(Node.Grouped<?, ?> groups) {
    if (!(groups.from() instanceof Node.Source<?> source) || source.input().reading().isPresent()) {
      return Optional.empty();
    }
    Input<?> input = source.input();
    Shape key = groups.keys().shape();
    return Projections.of(groups.key(), input.shape(), key)
        .filter(
            fields ->
                fields.columns().stream()
                        .mapToInt(Projection.Column::index)
                        .filter(index -> index < input.keyFields())
                        .distinct()
                        .count()
                    == input.keyFields())
        .map(fields -> new Keying(input.name(), key, fields));
  }

  private static <K, S> void feedSide(
      StepBuilder step, Node.Grouped<K, S> groups, Codec<S> rows, int side, Added to) {
    step.flowOf(groups.from())
        .into(
            ChannelSinks.joining(
                to.name(),
                groups,
                rows,
                side,
                to.owner(),
                to.uniqueSides().contains(side)
                    ? OptionalInt.empty()
                    : OptionalInt.of(to.bucketRouter())),
            to.owner(),
            to.bucketRouter());
  }
}
