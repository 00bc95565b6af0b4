package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.KeyText;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.engine.operator.RunningSums;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.operator.topk.TopKFilter;
import dev.deltaforge.engine.shuffle.Channel;
import dev.deltaforge.engine.shuffle.Weights;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.ZSetCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Counts and sums whose saved rows are their results. So if the results are published, its set is
 * the table's, and they are neither sent, sorted, looked up nor saved a second time.
 *
 * @param partitionKey the leading fields of the key, which choose its partition
 * @param topKFilters take the same rows as {@code output}
 */
public record Totals<T>(
    String name,
    String set,
    Subtotal.Format format,
    Shape partitionKey,
    Codec<T> results,
    Sink.Factory<T> output,
    List<TopKFilter<T>> topKFilters)
    implements Operator {
  @Override
  public Kind kind() {
    return Kind.INVERTIBLE;
  }

  @Override
  public List<String> sets() {
    return Stream.concat(Stream.of(set), topKFilters.stream().map(TopKFilter::set)).toList();
  }

  @Override
  public List<String> auditedSets() {
    return sets();
  }

  @Override
  public boolean savesRowsAsReceived() {
    return false;
  }

  @Override
  public Optional<Lookups> lookups() {
    return Optional.of(Lookups.ofKeys(format.key(), List.of(set)));
  }

  @Override
  public boolean canReplay() {
    return true;
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    ZSetCursor saved = context.saved(set);
    SetWriter changes = context.changes(set);
    Output changed = new Output(context);
    GroupCursor group = new GroupCursor(delta, format.key());
    Subtotal subtotal = new Subtotal(group, format);
    RowWriter oldRow = new RowWriter();
    RowWriter newRow = new RowWriter();
    RowReader in = new RowReader();
    Runnable update =
        () -> {
          subtotal.reset().add(group.in(saved)).settle(oldRow);
          subtotal.add(group).settle(newRow);
          if (changes.replace(oldRow, newRow)) {
            changed.add(oldRow, -1);
            changed.add(newRow, 1);
          }
        };
    for (int prefixEnd = Integer.MAX_VALUE; group.nextKey(); ) {
      // No other shard has keys that start like this one, so together they are one source.
      if (delta.shared() < prefixEnd) {
        partitionKey.skip(in.reset(delta.row(), Partitions.PREFIX));
        prefixEnd = in.position();
        changed.endPrefix();
        context.nextSource();
        changed.beginPrefix(delta.row(), prefixEnd);
      }
      group.withKey(name, update);
    }
    changed.endPrefix();
    context.declareChange(changed.cutoffs.digest());
    if (!context.scope().keeps(set)) {
      context.declareChange(changed.digest.digest());
    }
  }

  @Override
  public Cursor combine(Cursor rows) {
    return format.combine(rows);
  }

  @Override
  public Optional<Channel.ListKey> listKey() {
    return partitionKey.equals(format.key())
        ? Optional.empty()
        : Optional.of(new Channel.ListKey(partitionKey, format.key()));
  }

  /** Passes on the results that changed, and takes their digest for the audit. */
  private final class Output {
    private final Sink<T> sink;
    private final RowReader in = new RowReader();
    private final Digest.Sum digest = new Digest.Sum();
    private final Digest.Sum cutoffs = new Digest.Sum();
    private final List<TopKFilter.Update<T>> filters = new ArrayList<>();
    private final RowWriter keyPrefix = new RowWriter();

    Output(OperatorContext context) {
      sink = output.open(context);
      topKFilters.stream()
          .filter(filter -> !context.scope().keeps(filter.set()))
          .forEach(
              filter ->
                  filters.add(
                      new TopKFilter.Update<>(
                          filter, context, set, results, cutoffs, topKFilters.size())));
    }

    void beginPrefix(byte[] prefix, int length) {
      keyPrefix.truncate(0).writeBytes(prefix, 0, length);
      for (TopKFilter.Update<T> filter : filters) {
        filter.begin(prefix, length);
      }
    }

    void endPrefix() {
      if (keyPrefix.length() == 0) {
        return;
      }
      try {
        filters.forEach(TopKFilter.Update::end);
      } catch (RuntimeException e) {
        throw OperatorFailures.explain(
            e, name, KeyText.of(partitionKey, in.reset(keyPrefix.bytes(), Partitions.PREFIX)));
      }
    }

    void add(RowWriter row, int weight) {
      if (row.length() > 0) {
        digest.add(row.bytes(), row.length(), weight);
        if (sink.wantsRows()) {
          sink.acceptNew(() -> results.read(in.reset(row.bytes(), Partitions.PREFIX)), weight);
        }
        for (int i = 0; i < filters.size(); i++) {
          filters.get(i).accept(row, weight);
        }
      }
    }
  }

  /** The running count and sums of a group's current key. */
  public static final class Subtotal {
    private final GroupCursor group;
    private final RowReader in = new RowReader();
    private final RunningSums sums;
    private long count;

    /** A row of {@link Totals}, sent or saved: a key, a count of rows, and so many sums. */
    public record Format(Shape key, int sums) {
      /** Folds each key's rows into one. Those without sums are equal, and so are one already. */
      Cursor combine(Cursor rows) {
        if (sums == 0) {
          return rows;
        }
        GroupCursor group = new GroupCursor(rows, key);
        Subtotal subtotal = new Subtotal(group, this);
        return group.foldEachKey(row -> subtotal.reset().add(group).write(row));
      }
    }

    Subtotal(GroupCursor group, Format format) {
      this.group = group;
      this.sums = new RunningSums(format.sums());
    }

    Subtotal reset() {
      count = 0;
      sums.reset();
      return this;
    }

    Subtotal add(Cursor rows) {
      while (rows.next()) {
        in.reset(rows.row(), group.key().length());
        count = Weights.plus(count, Weights.times(rows.weight(), in.readLong()));
        sums.addRow(in, rows.length(), rows.weight());
      }
      return this;
    }

    /** Writes the row to save, or none if the key has no rows. */
    void settle(RowWriter row) {
      if (count < 0) {
        throw OperatorFailures.belowZero();
      } else if (count == 0) {
        row.truncate(0);
      } else {
        writeKeyAndCount(row);
        sums.writeTotals(row);
      }
    }

    private void write(RowWriter row) {
      writeKeyAndCount(row);
      sums.writeSubtotals(row);
    }

    private void writeKeyAndCount(RowWriter row) {
      row.truncate(0).writeBytes(group.key().bytes(), 0, group.key().length());
      row.writeLong(count);
    }
  }
}
