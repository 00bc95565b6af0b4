package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import java.io.Serializable;
import java.util.BitSet;
import java.util.List;

/**
 * Emits one row whenever it starts empty, as in a full run or a backfill, and saves that it has.
 * Nothing sends to it. The row is in the first partition.
 */
public record OneRow(String name, Sink.Factory<Unit> output) implements Operator {
  /** Gives it a task in every run. */
  public static Coordinator<?, ?> coordinator() {
    return new Coordinator<Serializable, Serializable>() {
      @Override
      public void addBusyShards(Operator operator, boolean full, BitSet busy) {
        busy.set(0);
      }
    };
  }

  @Override
  public Kind kind() {
    return Kind.SAVED;
  }

  @Override
  public List<String> auditedSets() {
    return sets();
  }

  @Override
  public void run(Cursor replayed, OperatorContext context) {
    RowWriter row = OperatorContext.begin(new RowWriter());
    if (context.shardInput().shard() > 0) {
      return;
    }
    boolean isReplay = false;
    while (replayed.next()) {
      isReplay = true;
    }
    if (!isReplay) {
      if (context.saved(set()).weightOf(row.bytes(), row.length()) > 0) {
        return;
      }
      context.changes(set()).add(row.bytes(), row.length(), 1);
      var digest = new Digest.Sum();
      digest.add(row.bytes(), row.length(), 1);
      context.declareChange(digest.digest());
    }
    output.open(context).accept(new Unit(), 1);
  }
}
