package dev.deltaforge.formats.ingest;

import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.List;

/**
 * Asks what a state keeps for some keys of an input. The question names the segments, which never
 * change, so every process that can read them gives the same answer.
 *
 * @param keys the starts of their saved rows, best in ascending order
 */
public record KeptKeys(Sets sets, List<byte[]> keys) {
  /** Not the fingerprints: those are derived, so they may be lost or damaged until the next run. */
  public record Sets(List<Segment> records, List<Segment> quarantined, List<Segment> stamps) {
    static Sets of(State state, String input) {
      return new Sets(
          state.segments(SetNames.records(input)),
          state.segments(SetNames.quarantined(input)),
          state.segments(SetNames.order(input)));
    }
  }

  /** Other processes that may answer. Thread-safe. */
  public interface Owners {
    Owners NONE = question -> new byte[question.keys.size()][];

    /** Returns the {@link KeyOrder#toBytes} of each key, or null where no answer came. */
    byte[][] ask(KeptKeys question);
  }

  /** Reads all the answers. */
  public byte[][] read(SegmentReader reader) {
    return complete(new byte[keys.size()][], reader);
  }

  /** Reads those of the answers that are null, and returns the same array. */
  byte[][] complete(byte[][] answers, SegmentReader reader) {
    ZSetCursor live = reader.set(sets.records);
    ZSetCursor quarantined = reader.set(sets.quarantined);
    ZSetCursor stamps = reader.set(sets.stamps);
    KeyOrder order = new KeyOrder();
    for (int i = 0; i < answers.length; i++) {
      if (answers[i] == null) {
        byte[] key = keys.get(i);
        Cursor record = find(live, key) != null ? live : find(quarantined, key);
        order.start(record, find(stamps, key), key.length);
        answers[i] = order.toBytes();
      }
    }
    return answers;
  }

  private static Cursor find(ZSetCursor set, byte[] key) {
    return set.select(key, key.length).next() ? set : null;
  }
}
