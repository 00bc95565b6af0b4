package dev.deltaforge.engine.operator.join;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.Sink;
import java.util.List;
import java.util.function.Supplier;

/**
 * Passes on the left rows of a key for as long as it has a partner or, in an anti join, has none.
 *
 * <p>The right side's rows come without their fields, so they add up to one row for each key, whose
 * weight is their count. All left rows are read only when that count leaves or reaches zero, and
 * then they all come or go.
 */
final class SemiJoinMatcher<L> implements Matcher {
  private final Node.Keep keep;
  private final GroupCursor group;
  private final OperatorContext context;
  private final Sink<L> sink;
  private final JoinSide<L> left;
  private final JoinSide<Unit> right;

  SemiJoinMatcher(
      Node.SemiJoin<?, L, ?> join,
      GroupCursor group,
      OperatorContext context,
      String set,
      Sink<L> sink) {
    this.keep = join.keep();
    this.group = group;
    this.context = context;
    this.sink = sink;
    left = new JoinSide<>(JoinTags.LEFT, join.leftRows(), group, context, set);
    right = new JoinSide<>(JoinTags.RIGHT, Codec.of(Unit.class), group, context, set);
  }

  @Override
  public List<JoinSide<?>> sides() {
    return List.of(left, right);
  }

  @Override
  public void take(boolean onRow) {
    right.take(left.take(onRow));
  }

  @Override
  public void emit() {
    JoinSide.Presence partners = right.presence();
    boolean keptBefore = keeps(partners.before());
    boolean keptAfter = keeps(partners.after());
    if (keptBefore != keptAfter) {
      left.forEach(row -> emit(row.values(), keptAfter ? row.after() : -row.before()));
    } else {
      // Also if they are not kept, since this is what finds a row that falls below zero.
      left.forEachChanged((row, change) -> emit(row, keptAfter ? change : 0));
    }
    context.stats().cost(left.rowsRead(), group::keyText);
  }

  @Override
  public boolean onlyChangesCount() {
    JoinSide.Presence partners = right.presence();
    return partners.before() && partners.after() && !left.changedRows().next();
  }

  private boolean keeps(boolean hasPartner) {
    return hasPartner == (keep == Node.Keep.MATCHED);
  }

  private void emit(Supplier<L> row, long weight) {
    if (weight != 0) {
      sink.acceptNew(row, weight);
    }
  }
}
