package dev.deltaforge.lifecycle.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.protocol.Hold.FailedCheck;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.read.Difference;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.LongStream;

/** The rows of a table that must be empty, apart from those that are published or approved. */
record NewRows(List<String> examples, ShownRows rows) {
  static final NewRows NONE = new NewRows(List.of(), new ShownRows(List.of()));

  private static final int MOST_EXAMPLES = 5;
  private static final int LONGEST_EXAMPLE = 300;

  /** Returns the rows that a table has gained, and whose hashes are not {@code approved}. */
  static NewRows in(
      Store store, Table table, List<Segment> before, List<Segment> after, Set<Long> approved) {
    List<String> examples = new ArrayList<>();
    List<Long> hashes = new ArrayList<>();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      Difference change = new Difference(reader, before, after);
      RowWriter prefix = new RowWriter();
      for (int partition = 0;
          partition < store.partitions() && hashes.size() < ShownRows.MOST;
          partition++) {
        prefix.truncate(0).writeFixed(partition, Partitions.PREFIX);
        Cursor row = change.select(prefix.bytes(), prefix.length());
        while (hashes.size() < ShownRows.MOST && row.next()) {
          long hash = Hashing.xxh3_64().hashBytesToLong(row.row(), 0, row.length());
          List<Long> copies =
              LongStream.range(0, row.weight())
                  .mapToObj(copy -> hash + copy)
                  .filter(it -> !approved.contains(it))
                  .limit(ShownRows.MOST - hashes.size())
                  .toList();
          if (hashes.addAll(copies) && examples.size() < MOST_EXAMPLES) {
            examples.add(textOf(table, row));
          }
        }
      }
    }
    return new NewRows(examples, new ShownRows(hashes));
  }

  FailedCheck asFindingOn(Table table) {
    long all = table.digest().rows();
    String message =
        String.format(
            Locale.ROOT,
            "The table '%s' must be empty, but would have %,d %s. New among them:",
            table.name(),
            all,
            all == 1 ? "row" : "rows");
    return new FailedCheck(table.name(), all, null, table.digest().hex(), message, examples);
  }

  private static String textOf(Table table, Cursor row) {
    String text = new String(RowJson.render(table.shape(), row.row()), UTF_8);
    return text.length() <= LONGEST_EXAMPLE
        ? text
        : text.substring(0, text.offsetByCodePoints(LONGEST_EXAMPLE - 1, 1)) + "…";
  }
}
