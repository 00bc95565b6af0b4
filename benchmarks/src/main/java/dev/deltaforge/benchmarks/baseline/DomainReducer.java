package dev.deltaforge.benchmarks.baseline;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.Arrays;
import java.util.Iterator;
import java.util.StringJoiner;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.functions;

/**
 * Stage 3 by hand, with one shuffled row for each page and external link, where plain SQL would
 * shuffle one for each term. A giant domain is cut into slices, which are summed up apart.
 */
final class DomainReducer extends AbstractIterator<Row> {
  private final PeekingIterator<Row> texts;

  private DomainReducer(Iterator<Row> texts) {
    this.texts = Iterators.peekingIterator(texts);
  }

  /**
   * Returns a {@link Slice#SUMMARY} for each domain and slice.
   *
   * @param texts a domain, a slice, its share of some terms, and any link that they came with
   */
  static Dataset<Row> reduce(Dataset<Row> texts) {
    return texts
        .repartition(functions.col("domain"), functions.col("slice"))
        .sortWithinPartitions("domain", "slice")
        .mapPartitions(
            (MapPartitionsFunction<Row, Row>) DomainReducer::new, Encoders.row(Slice.SUMMARY));
  }

  /** Deals terms out among slices, so that a term always falls in the same one. */
  static String[] cut(String terms, int slices) {
    StringJoiner[] parts = new StringJoiner[slices];
    Arrays.setAll(parts, slice -> new StringJoiner(" "));
    for (String term : terms.split(" ")) {
      parts[Math.floorMod(term.hashCode(), slices)].add(term);
    }
    return Arrays.stream(parts).map(StringJoiner::toString).toArray(String[]::new);
  }

  @Override
  protected Row computeNext() {
    if (!texts.hasNext()) {
      return endOfData();
    }
    String domain = texts.peek().getString(0);
    int number = texts.peek().getInt(1);
    Slice slice = new Slice();
    while (texts.hasNext()
        && texts.peek().getInt(1) == number
        && texts.peek().getString(0).equals(domain)) {
      Row text = texts.next();
      slice.addTerms(text.getString(2));
      if (!text.isNullAt(3)) {
        slice.addLink(text.getString(3), text.getString(4), text.getString(5), text.getLong(6));
      }
    }
    return slice.summary(domain);
  }
}
