package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.engine.shuffle.Weights;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.ZSetCursor;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Saves the change to an output table, having checked that each row that it retracts is there.
 *
 * @param totals those that take its rows, added up by first field
 * @param looksUp false if its senders have made that check
 */
public record TableWriter(String table, Shape.Struct shape, List<Fed> totals, boolean looksUp)
    implements Operator {
  /** Totals that are sent a first field, its count of rows, and the sums of these fields. */
  public record Fed(int channel, List<Integer> summed) {}

  /** Returns a writer that also feeds those totals. */
  public TableWriter feeding(Fed more) {
    return new TableWriter(
        table, shape, Stream.concat(totals.stream(), Stream.of(more)).toList(), looksUp);
  }

  public TableWriter trustingRetractions() {
    return new TableWriter(table, shape, totals, false);
  }

  @Override
  public String name() {
    return "table " + table;
  }

  @Override
  public Kind kind() {
    return Kind.TABLE;
  }

  @Override
  public String set() {
    return Table.setOf(table);
  }

  @Override
  public List<String> auditedSets() {
    return sets();
  }

  @Override
  public Placement placement() {
    return totals.isEmpty() ? Placement.ROW_BY_ROW : Placement.AFTER_SENDERS;
  }

  @Override
  public Optional<Lookups> lookups() {
    return Optional.of(new Lookups(row -> row.weight() < 0 ? row.length() : 0, sets()))
        .filter(any -> looksUp);
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    ZSetCursor saved = context.saved(set());
    GroupCursor rows = new GroupCursor(delta, shape.first(1)).savedTo(context.changes(set()));
    Sums sums = new Sums();
    context.forEachKey(
        rows,
        () -> {
          while (rows.next()) {
            if (looksUp
                && rows.weight() < 0
                && saved.weightOf(rows.row(), rows.length()) < -rows.weight()) {
              throw OperatorFailures.belowZero();
            }
            sums.add(rows);
          }
          sums.send(rows.key(), context);
        });
  }

  /** What the rows of one first field add to the {@link #totals}. */
  private final class Sums {
    private final BitSet wanted = new BitSet();
    private final long[] byField = new long[shape.fields().size()];
    private final RowReader in = new RowReader();
    private final RowWriter out = new RowWriter();
    private final List<RunningSums> byTotals =
        totals.stream().map(fed -> new RunningSums(fed.summed().size())).toList();
    private long count;

    Sums() {
      totals.forEach(fed -> fed.summed().forEach(wanted::set));
    }

    void add(Cursor row) {
      count = Weights.plus(count, row.weight());
      in.reset(row.row(), Partitions.PREFIX);
      for (int field = 0, end = wanted.length(); field < end; field++) {
        if (wanted.get(field)) {
          byField[field] = in.readLong();
        } else {
          shape.fields().get(field).shape().skip(in);
        }
      }
      for (int i = 0; i < totals.size(); i++) {
        List<Integer> summed = totals.get(i).summed();
        for (int sum = 0; sum < summed.size(); sum++) {
          byTotals.get(i).add(sum, byField[summed.get(sum)], row.weight());
        }
      }
    }

    void send(RowWriter key, OperatorContext context) {
      for (int i = 0; i < totals.size(); i++) {
        RunningSums sums = byTotals.get(i);
        if (count != 0 || !sums.areZero()) {
          out.truncate(0).writeBytes(key.bytes(), 0, key.length());
          out.writeLong(count);
          sums.writeSubtotals(out);
          context.send(totals.get(i).channel(), out, 1);
        }
        sums.reset();
      }
      count = 0;
    }
  }
}
