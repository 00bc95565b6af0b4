package dev.deltaforge.formats.ingest;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;
import static dev.deltaforge.formats.ingest.InputKeys.keyOf;

import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares a batch's revisits with lines that got ahead of them after they were judged. A steady
 * crawl always has some of a large recrawl's URLs. But its fetches are nearly all newer than the
 * revisit, or of the same page, and then no revisit can cease to match.
 */
final class LateLines {
  private static final long MOST_BYTES = LocalAcceptor.HEAP_BYTES / 64;
  private static final int BYTES_BESIDE_A_LINE = 200;

  private final InputKeys keys;
  private final List<Part> batch;
  private final boolean anyLineAffects;

  /** By key, what follows it in each late line. */
  private final Map<ByteBuffer, List<byte[]>> round = new HashMap<>();

  private long roundBytes;
  private boolean isAffected;

  LateLines(InputKeys keys, List<Part> batch, boolean anyLineAffects) {
    this.keys = keys;
    this.batch = batch;
    this.anyLineAffects = anyLineAffects;
  }

  /** Returns whether the batch must be judged again. */
  boolean affectRevisits(List<Part> late) {
    keys.forEachLine(
        late,
        (line, keyEnd) -> {
          round
              .computeIfAbsent(
                  InputKeys.copyOf(keyOf(line, HEADER, keyEnd)), key -> new ArrayList<>(1))
              .add(Arrays.copyOfRange(line.row(), keyEnd, line.length()));
          roundBytes += BYTES_BESIDE_A_LINE + line.length();
          if (roundBytes >= MOST_BYTES) {
            finishRound();
          }
        });
    finishRound();
    return isAffected;
  }

  private void finishRound() {
    if (!isAffected && !round.isEmpty()) {
      keys.forEachLine(KeyFilter.ofKeys(keys, round.keySet()).select(batch), this::compare);
    }
    round.clear();
    roundBytes = 0;
  }

  private void compare(Cursor own, int keyEnd) {
    if (PartLayout.kindOf(own.row(), keyEnd, own.length()) == PartLayout.Kind.TOUCH) {
      for (byte[] late : round.getOrDefault(keyOf(own, HEADER, keyEnd), List.of())) {
        isAffected |= anyLineAffects || mayUnmatch(late, own, keyEnd);
      }
    }
  }

  private static boolean mayUnmatch(byte[] late, Cursor revisit, int keyEnd) {
    KeyOrder order = new KeyOrder();
    if (order.take(late, 0, late.length) == KeyOrder.Outcome.WINS) {
      return order.take(revisit.row(), keyEnd, revisit.length()) == KeyOrder.Outcome.UNMATCHED;
    }
    // The date of a late revisit may keep out the batch's own fetch of another page.
    Stamp theirs = PartLayout.stampOf(late, 0, late.length);
    Stamp own = PartLayout.stampOf(revisit.row(), keyEnd, revisit.length());
    return !own.isOlderThan(theirs) && !Arrays.equals(own.validators(), theirs.validators());
  }
}
