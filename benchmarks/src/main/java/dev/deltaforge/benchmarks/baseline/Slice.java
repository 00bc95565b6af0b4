package dev.deltaforge.benchmarks.baseline;

import com.google.common.collect.Ordering;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * The running totals of a domain, or of one slice of it. No term and no referring domain is in two
 * slices, so slices add up.
 */
final class Slice {
  /** Terms are joined by spaces. A rank is a negated count or weight, so that lists sort by it. */
  static final StructType SUMMARY =
      StructType.fromDDL(
          """
          domain STRING, inlinks LONG, score LONG, referring_domains LONG,
          terms STRING, counts ARRAY<LONG>,
          top_links ARRAY<STRUCT<rank: LONG, source: STRING, target: STRING>>,
          top_terms ARRAY<STRUCT<rank: LONG, term: STRING>>""");

  private static final Comparator<String> BY_UTF8 =
      Comparator.comparing(UTF8String::fromString, UTF8String::binaryCompare);
  private static final Ordering<Term> COMMONEST_FIRST =
      Ordering.from(
          Comparator.<Term>comparingLong(term -> -term.count)
              .thenComparing(term -> term.text, BY_UTF8));
  private static final Comparator<Link> HEAVIEST_FIRST =
      Comparator.comparingLong(Link::rank)
          .thenComparing(Link::source, BY_UTF8)
          .thenComparing(Link::target, BY_UTF8);

  private final Map<String, Term> terms = new HashMap<>();
  private final Set<String> referrers = new HashSet<>();
  private final PriorityQueue<Link> topLinks = new PriorityQueue<>(HEAVIEST_FIRST.reversed());
  private long inlinks;
  private long score;

  private record Link(long rank, String source, String target) {}

  private static final class Term {
    final String text;
    long count;

    Term(String text) {
      this.text = text;
    }
  }

  void addTerms(String joined) {
    for (int start = 0, end; start < joined.length(); start = end + 1) {
      int space = joined.indexOf(' ', start);
      end = space < 0 ? joined.length() : space;
      terms.computeIfAbsent(joined.substring(start, end), Term::new).count++;
    }
  }

  void addLink(String sourceDomain, String source, String target, long weight) {
    inlinks++;
    score += weight;
    referrers.add(sourceDomain);
    Link link = new Link(-weight, source, target);
    if (topLinks.size() < 10) {
      topLinks.add(link);
    } else if (HEAVIEST_FIRST.compare(link, topLinks.peek()) < 0) {
      topLinks.poll();
      topLinks.add(link);
    }
  }

  Row summary(String domain) {
    Term[] all = terms.values().toArray(Term[]::new);
    StringBuilder texts = new StringBuilder();
    long[] counts = new long[all.length];
    for (int i = 0; i < all.length; i++) {
      texts.append(i == 0 ? "" : " ").append(all[i].text);
      counts[i] = all[i].count;
    }
    return RowFactory.create(
        domain,
        inlinks,
        score,
        (long) referrers.size(),
        texts.toString(),
        counts,
        topLinks.stream()
            .map(link -> RowFactory.create(link.rank, link.source, link.target))
            .toArray(Row[]::new),
        COMMONEST_FIRST.leastOf(Arrays.asList(all), 20).stream()
            .map(term -> RowFactory.create(-term.count, term.text))
            .toArray(Row[]::new));
  }
}
