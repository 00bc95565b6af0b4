package dev.deltaforge.engine.operator.loop;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.zset.Cursor;
import java.util.List;

/**
 * One round of a loop. It reads the state of the loop's {@link LoopResult}, and saves nothing.
 *
 * @param number 0 for the start, which takes the changes of bases and edges
 * @param next the channel of the next round, unless this is the last
 * @param result the channel of the {@link LoopResult}
 */
public record Round<K, B, V, E, M, R>(
    String loopName,
    Node.Loop<K, B, V, E, M, R> loop,
    RowWriter.RecordListener check,
    int number,
    int next,
    int result)
    implements Operator {
  @Override
  public String name() {
    return "%s (round %s)".formatted(loopName, number);
  }

  @Override
  public Kind kind() {
    return Kind.LOOP;
  }

  @Override
  public List<String> sets() {
    return List.of(Operator.setOf(loopName));
  }

  @Override
  public List<String> ownedSets() {
    return List.of();
  }

  /** Each sender adds up its messages to a key, so many edges to one key make no hot key. */
  @Override
  public Cursor combine(Cursor rows) {
    return number > 0 && loop.gather() instanceof Reducer.Invertible<?, ?, ?>
        ? new SummedMessages<>(
            name(), new GroupCursor(rows, loop.keys().shape()), Inbox.maker(loop.gather()))
        : rows;
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    GroupCursor group = new GroupCursor(delta, loop.keys().shape());
    if (context.config(Boolean.class)) {
      // No key is due any more. The audit still counts the rows.
      context.forEachKey(group, () -> {});
    } else {
      RoundPass<K, B, V, E, M, R> pass = new RoundPass<>(this, group, context);
      context.forEachKey(group, pass::visit);
      context.report(pass.lastRoundWithWork());
    }
  }

  boolean isLast() {
    return number == loop.rounds();
  }
}
