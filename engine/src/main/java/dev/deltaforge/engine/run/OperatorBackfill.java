package dev.deltaforge.engine.run;

import dev.deltaforge.engine.operator.BackfillScope;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.ShardScan;
import dev.deltaforge.engine.shuffle.Channel.ChannelInput;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Segment;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/**
 * One operator's part in {@link BackfillRun}.
 *
 * <p>An operator that {@link Operator#canReplay} saves rows in the form in which it receives them.
 * So if it starts empty and is given its own saved rows, it passes on all of its results, as it did
 * in the last full run. No operator needs code of its own for this.
 *
 * @param saved the segments whose rows it is given, in place of any that it is sent
 */
public record OperatorBackfill(BackfillScope scope, List<Segment> saved) implements Serializable {
  OperatorBackfill within(Shards shards, int shard) {
    return new OperatorBackfill(
        scope,
        saved.stream().filter(it -> it.overlaps(shards.first(shard), shards.last(shard))).toList());
  }

  /** Runs the operator, and returns what it wrote. */
  Map<String, List<Segment>> run(Operator operator, Cursor sent, OperatorContext context) {
    context.restrictTo(scope);
    if (saved.isEmpty()) {
      operator.run(sent, context);
      return context.finish();
    }
    ChannelInput read = new ChannelInput(new ShardScan(context, context.reader().set(saved)));
    operator.run(read, context);
    context.stats().replayed = read.digest();
    return context.finish();
  }
}
