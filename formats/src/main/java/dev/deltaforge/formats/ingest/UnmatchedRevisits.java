package dev.deltaforge.formats.ingest;

import static dev.deltaforge.engine.batch.PartLayout.FINGERPRINT;
import static dev.deltaforge.engine.batch.PartLayout.HEADER;
import static dev.deltaforge.formats.ingest.InputKeys.keyOf;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.KeyOrder.Outcome;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.batch.StandIn;
import dev.deltaforge.engine.operator.KeyText;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.formats.convert.FetchStamps;
import dev.deltaforge.formats.convert.FetchStamps.Evidence;
import dev.deltaforge.formats.ingest.DeletionGuard.Contents;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Finds the URLs whose latest fetch is a revisit of this batch that does not match their page. It
 * plays each revisited key's kept, pending and new lines through a {@link KeyOrder}, as a run will.
 */
final class UnmatchedRevisits {
  private static final int BYTES_BESIDE_A_KEY = 400;

  /** Those that are known to have another page, or to have one that the store lacks. */
  final Urls stale = new Urls();

  /** Those whose revisit and kept page have nothing by which they could be compared. */
  final Urls unconfirmed = new Urls();

  private final InputKeys keys;
  private final KeptKeys.Owners owners;
  private final Contents before;
  private final List<Part> batch;
  private final Predicate<byte[]> repeatAtEnd;
  private final Consumer<List<String>> overflow;
  private final Map<ByteBuffer, Page> round = new HashMap<>();
  private long roundBytes;
  private long linesRead;

  /** A count of URLs, and as many of them as an answer has room for. */
  final class Urls {
    private static final int MOST_CHARACTERS = 1 << 20;

    final List<String> first = new ArrayList<>();
    long count;
    private long characters;
    private final List<String> more = new ArrayList<>();

    private void add(String url) {
      count++;
      (characters < MOST_CHARACTERS ? first : more).add(url);
      characters += url.length();
      if (characters >= 2L * MOST_CHARACTERS) {
        flush();
      }
    }

    private void flush() {
      if (!more.isEmpty()) {
        overflow.accept(List.copyOf(more));
        more.clear();
        characters = MOST_CHARACTERS;
      }
    }
  }

  /**
   * Judges the batch in rounds of about {@code mostBytes} of memory.
   *
   * @param repeatAtEnd takes the row of a revisit that matches its page, though a run would not see
   *     that at its place, and returns whether the batch will have it once more at its end
   * @param overflow takes the URLs for which an answer has no room
   */
  UnmatchedRevisits(
      InputKeys keys,
      KeptKeys.Owners owners,
      Contents before,
      List<Part> batch,
      long mostBytes,
      Predicate<byte[]> repeatAtEnd,
      Consumer<List<String>> overflow) {
    this.overflow = overflow;
    this.keys = keys;
    this.owners = owners;
    this.before = before;
    this.batch = batch;
    this.repeatAtEnd = repeatAtEnd;
    keys.forEachLine(
        batch,
        (line, keyEnd) -> {
          if (PartLayout.kindOf(line.row(), keyEnd, line.length()) == PartLayout.Kind.TOUCH) {
            round.putIfAbsent(InputKeys.copyOf(keyOf(line, HEADER, keyEnd)), new Page(linesRead));
            roundBytes += BYTES_BESIDE_A_KEY + 3L * keyEnd;
          }
          linesRead++;
          if (roundBytes >= mostBytes) {
            finishRound();
          }
        });
    finishRound();
    stale.flush();
    unconfirmed.flush();
  }

  long count() {
    return stale.count + unconfirmed.count;
  }

  private void finishRound() {
    if (round.isEmpty()) {
      return;
    }
    keys.replay(before, round, page -> page.order, owners);
    replayBatch();
    // A key may be in several rounds, and counts in the one that has read its last open revisit.
    round
        .values()
        .removeIf(
            page ->
                page.open == null || page.openLine < page.firstLine || page.openLine >= linesRead);
    try (SegmentReader reader = new SegmentReader(keys.store().storage())) {
      ZSetCursor captures = reader.set(before.state().segments(SetNames.captures(keys.input())));
      keys.inSavedOrder(round).forEach((routed, page) -> judge(routed, page, captures));
    }
    round.clear();
    roundBytes = 0;
  }

  private void replayBatch() {
    long[] number = {0};
    keys.forEachLine(
        batch,
        (line, keyEnd) -> {
          Page page = round.get(keyOf(line, HEADER, keyEnd));
          if (page != null) {
            page.take(line, keyEnd, number[0]);
          }
          number[0]++;
        });
  }

  private void judge(byte[] routed, Page page, ZSetCursor captures) {
    int keyEnd = HEADER + routed.length - Partitions.PREFIX;
    Stamp stamp = page.openStamp;
    Outcome outcome = page.order.take(page.open, keyEnd, page.open.length);
    Evidence evidence = Evidence.SAME_PAGE;
    if (outcome == Outcome.UNMATCHED) {
      evidence =
          FetchStamps.compare(
              StandIn.removedFrom(stamp).validators(),
              validatorsOf(routed, page, captures),
              page.order.hasRecord());
      // A run does not read the captures, so it must be told the record itself.
      stamp = stamp.withValidators(page.order.ownValidator());
    }
    if (evidence == Evidence.SAME_PAGE) {
      RowWriter touch = new RowWriter();
      touch.writeBytes(page.open, 0, keyEnd);
      PartLayout.endWith(stamp, PartLayout.Kind.TOUCH, touch);
      evidence = repeatAtEnd.test(touch.toArray()) ? evidence : Evidence.NONE;
    }
    if (evidence != Evidence.SAME_PAGE) {
      (evidence == Evidence.OTHER_PAGE ? stale : unconfirmed)
          .add(KeyText.render(keys.shape(), new RowReader().reset(routed, Partitions.PREFIX)));
    }
  }

  /** A page that was kept by format 5 has its payloads' digests among the captures. */
  private static long[] validatorsOf(byte[] routed, Page page, ZSetCursor captures) {
    KeyOrder order = page.order;
    if (order.validators().length > 0) {
      return order.validatorsFor(page.openStamp);
    }
    LongStream.Builder digests = LongStream.builder();
    for (Cursor row = captures.select(routed, routed.length); row.next(); ) {
      if (ByteBuffer.wrap(row.row()).getLong(routed.length) == order.ownValidator()) {
        digests.add(ByteBuffer.wrap(row.row()).getLong(routed.length + FINGERPRINT));
      }
    }
    return digests.build().toArray();
  }

  /** One revisited key. */
  private static final class Page {
    final KeyOrder order = new KeyOrder();

    /** The number of its first revisit in this round. */
    final long firstLine;

    /** The row of the batch's latest revisit that did not match, unless a later fetch counts. */
    byte[] open;

    Stamp openStamp = Stamp.NONE;
    long openLine;

    Page(long firstLine) {
      this.firstLine = firstLine;
    }

    void take(Cursor line, int keyEnd, long number) {
      Outcome outcome = order.take(line.row(), keyEnd, line.length());
      Stamp stamp = PartLayout.stampOf(line.row(), keyEnd, line.length());
      if (outcome != Outcome.OLDER && !stamp.isOlderThan(openStamp)) {
        boolean isOpen = outcome == Outcome.UNMATCHED;
        open = isOpen ? Arrays.copyOf(line.row(), line.length()) : null;
        openStamp = isOpen ? stamp : Stamp.NONE;
        openLine = number;
      }
    }
  }
}
