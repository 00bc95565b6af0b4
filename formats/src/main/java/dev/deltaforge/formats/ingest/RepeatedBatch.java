package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.OrderNote;
import dev.deltaforge.engine.schema.BatchSchema.BatchContent;
import dev.deltaforge.formats.json.LineReader;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.source.Reading;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import java.util.stream.Collectors;

/**
 * A batch whose id is in the log. Its lines are parsed as they were then, and only compared. No
 * later job has a say: if one refused them, their producer would send them under a new id.
 *
 * @param first what the log remembers of the accepted batch
 */
record RepeatedBatch(Receipt first) {
  private static final String SNAPSHOT = "snapshot-";
  private static final String OFFERED = "+";
  private static final String STAMPS = OrderNote.DELIMITER;

  /** A release that makes other records of the same bytes must change this. */
  private static final String RULES_NOW = "9";

  /**
   * Marks a receipt with the way in which files are read. Release 0.2 wrote {@code !}, and earlier
   * ones nothing.
   */
  private static final String READ_NOW = OrderNote.SINCE_FORMAT_6;

  /**
   * Returns what the log is to remember of these lines. If a job's checks skipped pages of a web
   * archive, that includes a hash with those pages, which is the same under any other job.
   */
  static String contentOf(
      ParsedFile lines, Input<?> input, Submission.Kind kind, int schemaVersion) {
    String text =
        recordsOf(lines, kind.isSnapshot())
            + stampsOf(lines, input)
            + READ_NOW
            + (kind.isSnapshot() && !kind.resetsOrder() ? OrderNote.KEEPS_VALUES : "");
    text =
        ContentNotes.with(
            text, ContentNotes.CASE, LineReader.matchesAnyCase(input) ? "any" : "exact");
    text = ContentNotes.with(text, ContentNotes.RULES, RULES_NOW);
    if (lines.offeredStamps().lines() > 0) {
      text = ContentNotes.with(text, ContentNotes.STAMPS, lines.offeredStamps().text());
    }
    return BatchContent.inVersion(text, schemaVersion);
  }

  private static String recordsOf(ParsedFile lines, boolean snapshot) {
    String kind = snapshot ? SNAPSHOT : "";
    String offered =
        lines.offered().equals(lines.content()) ? "" : OFFERED + kind + lines.offered().text();
    return kind + lines.content().text() + offered;
  }

  private static String stampsOf(ParsedFile lines, Input<?> input) {
    boolean hasOrder = input.orderField().isPresent() || lines.stamps().lines() > 0;
    String kinds =
        lines.orderKinds().stream().sorted().map(OrderNote::ofKind).collect(Collectors.joining());
    return hasOrder
        ? OrderNote.of(input.orderField()) + lines.stamps().text() + kinds + STAMPS
        : "";
  }

  /** Returns the input with the order that it had for the accepted batch, which may be none. */
  <T extends Record> Input<T> orderedAsThen(Input<T> now) {
    return new Input<>(
        now.name(),
        now.type(),
        now.shape(),
        now.keyFields(),
        now.deleteMarker(),
        OrderNote.fieldIn(first.content()),
        now.keyCheck(),
        now.recordCheck());
  }

  Reading reading() {
    return !first.content().contains(READ_NOW)
        ? Reading.REPEAT_IN_EXACT_CASE
        : ContentNotes.in(first.content(), ContentNotes.CASE)
            .map(it -> it.equals("any") ? Reading.REPEAT_IN_ANY_CASE : Reading.REPEAT_IN_EXACT_CASE)
            .orElse(Reading.REPEAT);
  }

  int schemaVersion() {
    return BatchContent.versionOf(first.content());
  }

  /** Returns false for a rollback, a quarantine or a release. */
  boolean hasLines() {
    return isOfKind(false) || isOfKind(true);
  }

  /** Returns whether the accepted batch has lines, and is of this kind. */
  boolean isOfKind(boolean snapshot) {
    return first.content().matches((snapshot ? SNAPSHOT : "") + "[0-9].*");
  }

  /**
   * Returns whether an earlier release accepted it, which may have read the same files otherwise.
   */
  boolean isOfEarlierRelease() {
    return ContentNotes.in(first.content(), ContentNotes.RULES).filter(RULES_NOW::equals).isEmpty();
  }

  /** Returns whether these are the lines that were accepted. Their order values count too. */
  boolean hasSame(ParsedFile lines, Input<?> input, boolean snapshot) {
    if (ContentNotes.in(first.content(), ContentNotes.CASE).isPresent()) {
      return hasSameRecords(lines, snapshot)
          && ContentNotes.in(first.content(), ContentNotes.STAMPS)
              .map(lines.offeredStamps().text()::equals)
              .orElse(lines.offeredStamps().lines() == 0);
    }
    // Before format 7, a receipt had only the stamps of the lines that the job's checks let pass.
    boolean maySkipOthers =
        lines.offeredStamps().lines() > lines.stamps().lines()
            && !first
                .content()
                .contains(OrderNote.of(input.orderField()) + lines.stamps().lines() + "-");
    boolean comparesStamps =
        !maySkipOthers
            && first
                .content()
                .startsWith(recordsOf(lines, snapshot) + OrderNote.of(input.orderField()));
    return hasSameRecords(lines, snapshot)
        && (!comparesStamps || first.content().contains(stampsOf(lines, input)));
  }

  private boolean hasSameRecords(ParsedFile lines, boolean snapshot) {
    String kind = snapshot ? SNAPSHOT : "";
    String text =
        BatchContent.textOf(ContentNotes.without(first.content()))
            .replaceFirst(STAMPS + ".*" + STAMPS, "")
            .replace("!", "");
    int mark = text.indexOf(OFFERED);
    String content = mark < 0 ? text : text.substring(0, mark);
    return (kind + lines.content().text()).equals(content)
        || (kind + lines.offered().text()).equals(text.substring(mark + 1));
  }
}
