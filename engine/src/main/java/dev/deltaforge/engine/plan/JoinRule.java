package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.join.BucketJoin;
import dev.deltaforge.engine.operator.join.BucketRouter;
import dev.deltaforge.engine.operator.join.Join;
import dev.deltaforge.engine.operator.join.JoinTags;
import dev.deltaforge.engine.operator.join.JoinType;
import dev.deltaforge.engine.operator.skew.SkewedKeys;
import java.util.List;

/** Plans a join, always with the two operators that split a hot key into buckets. */
final class JoinRule {
  private JoinRule() {}

  static <K, L, R, T> void plan(StepBuilder step, Node.Join<K, L, R, T> join) {
    Added added = addOperators(step, join.name(), JoinType.of(join));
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
  static <K, L, R> void planSemi(StepBuilder step, Node.SemiJoin<K, L, R> join) {
    Added added = addOperators(step, join.name(), JoinType.of(join));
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
  private record Added(String name, String bucketJoinName, int owner, int bucketRouter) {}

  private static <T> Added addOperators(StepBuilder step, String wanted, JoinType<T> type) {
    Flow<T> results = step.output();
    String name = step.uniqueName(wanted);
    Operator bucketJoin = new BucketJoin<>(step.uniqueName(name + " (hot keys)"), type, results);
    int buckets = step.add(bucketJoin, results);
    String routerName = step.uniqueName(name + " (relay)");
    int bucketRouter =
        step.add(new BucketRouter(routerName, type, bucketJoin.set(), buckets), buckets);
    int owner =
        step.add(
            new Join<>(name, type, bucketRouter, buckets, results), results, bucketRouter, buckets);
    step.coordinatedBy(SkewedKeys::new);
    return new Added(name, bucketJoin.name(), owner, bucketRouter);
  }

  private static <K, S> void feedSide(
      StepBuilder step, Node.Grouped<K, S> groups, Codec<S> rows, int side, Added to) {
    step.flowOf(groups.from())
        .into(
            ChannelSinks.joining(to.name(), groups, rows, side, to.owner(), to.bucketRouter()),
            to.owner(),
            to.bucketRouter());
  }
}
