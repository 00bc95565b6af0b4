package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;
import java.util.Optional;

/**
 * Saves rows and passes them on, so that a backfill can start from here. Rows are routed by all
 * their bytes, so no key can be hot.
 */
public record SavedRows<T>(String name, Codec<T> codec, Sink.Factory<T> output)
    implements Operator {
  @Override
  public Kind kind() {
    return Kind.SAVED;
  }

  @Override
  public List<String> auditedSets() {
    return sets();
  }

  @Override
  public Optional<Lookups> lookups() {
    return Optional.of(new Lookups(row -> row.weight() < 0 ? row.length() : 0, sets()));
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    ZSetCursor saved = context.saved(set());
    Sink<T> sink = output.open(context);
    RowReader in = new RowReader();
    GroupCursor rows = new GroupCursor(delta, shownInErrors()).savedTo(context.changes(set()));
    context.forEachKey(
        rows,
        () -> {
          while (rows.next()) {
            if (rows.weight() < 0 && saved.weightOf(rows.row(), rows.length()) < -rows.weight()) {
              throw OperatorFailures.belowZero();
            }
            if (sink.wantsRows()) {
              sink.acceptNew(
                  () -> codec.read(in.reset(rows.row(), Partitions.PREFIX)), rows.weight());
            }
          }
        });
  }

  private Shape shownInErrors() {
    return codec.shape() instanceof Shape.Struct record && !record.fields().isEmpty()
        ? record.first(1)
        : codec.shape();
  }
}
