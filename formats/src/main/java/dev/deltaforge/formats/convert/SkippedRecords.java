package dev.deltaforge.formats.convert;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Submitted.LostPages;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The skipped records of web archives whose pages may well exist. A snapshot deletes all that it
 * does not hold, so it would delete those pages too.
 *
 * @param unchanged 304 responses and revisit records, which stand for a page but do not hold it
 * @param lost fetches that gave no usable page, and no sign that the page is gone
 */
public record SkippedRecords(Count unchanged, List<LostPages> lost) implements Serializable {

  private static final int LONGEST_EXAMPLE = 400;
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Cs}]");

  public static final SkippedRecords NONE = new SkippedRecords(new Count(0, ""), List.of());

  /** A number of records, and a description of one of them for messages. */
  public record Count(long records, String example) implements Serializable {
    public Count {
      example = printable(example);
    }

    Count plus(Count later) {
      return records == 0 ? later : new Count(records + later.records, example);
    }
  }

  /** The reason must be one of a few, so that the list of reasons stays short. */
  public static SkippedRecords ofFailed(String reason, String example) {
    return new SkippedRecords(
        NONE.unchanged, List.of(new LostPages(reason, 1, printable(example))));
  }

  /** An archive's text is untrusted, so its control characters must not reach a terminal. */
  public static String printable(String text) {
    return CONTROL
        .matcher(text.substring(0, Math.min(text.length(), LONGEST_EXAMPLE)))
        .replaceAll("?");
  }

  static SkippedRecords ofUnchanged(String reason, String url) {
    return new SkippedRecords(new Count(1, url + " (" + reason + ")"), List.of());
  }

  public SkippedRecords plus(SkippedRecords later) {
    Map<String, LostPages> byReason = new TreeMap<>();
    lost.forEach(some -> byReason.put(some.reason(), some));
    for (LostPages more : later.lost) {
      byReason.merge(
          more.reason(),
          more,
          (first, next) ->
              new LostPages(first.reason(), first.records() + next.records(), first.example()));
    }
    return new SkippedRecords(unchanged.plus(later.unchanged), List.copyOf(byReason.values()));
  }

  /** Refuses any snapshot that would delete a page which the crawler found unchanged. */
  public void checkNoneUnchanged() {
    refuseIfAny(
        unchanged,
        """
        This snapshot would delete pages that the crawler found unchanged, because a 304 response \
        or a revisit record does not hold its page. It has %,d such, for example %s. \
        None of it was accepted.
        Submit these files without --snapshot, which keeps those pages. For a snapshot, crawl \
        without conditional requests and deduplication.""");
  }

  /** Refuses a snapshot that would delete a page only because it could not be fetched or read. */
  public void checkNoneFailed() {
    refuseIfAny(
        lost.stream()
            .map(
                some ->
                    new Count(
                        some.records(), "%.200s (%s)".formatted(some.example(), some.reason())))
            .reduce(new Count(0, ""), Count::plus),
        """
        This snapshot would delete the pages whose responses cannot be used. It has %,d such, for \
        example %s. None of it was accepted.
        Submit these files without --snapshot to keep those pages, or again with --confirm to \
        delete them.""");
  }

  private static void refuseIfAny(Count count, String message) {
    if (count.records > 0) {
      throw new BatchRefusedException(
          ErrorCode.BAD_INPUT, message.formatted(count.records, count.example));
    }
  }
}
