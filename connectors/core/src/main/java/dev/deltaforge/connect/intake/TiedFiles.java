package dev.deltaforge.connect.intake;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.SegmentReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Refuses files of one time if their order, which nobody knows, would decide a record. It does not
 * for equal records, for a line whose order value is greater than all the other files', or for
 * fetches that their archives date.
 */
final class TiedFiles {
  private static final int NO_FILE = -1;

  private final Storage storage;
  private final Shape.Struct key;
  private final List<String> names;
  private final List<ParsedFile> files;
  private final KeySlots slots;

  /** The line that wins within the latest file that has a key. */
  private final Winners latest;

  /** The first of the earlier files' winners that has their greatest value. */
  private final Winners best;

  /** By a key's slot: a file whose winner is another record than the best, or none. */
  private final int[] rivals;

  /** The keys whose rival has the best's value too. */
  private final BitSet isRivalLevel = new BitSet();

  /** The keys that have a line without a value, which beats whatever came before it. */
  private final BitSet lacksValue = new BitSet();

  /** The keys in whose file such a line may also beat a later one, by another file's value. */
  private final BitSet isUnsettled = new BitSet();

  /** A line for each slot. One without a value has that of the line before it, or the least. */
  private static final class Winners {
    final int[] files;
    final long[] fingerprints;
    final long[] wholes;
    final int[] nanos;

    Winners(int slots) {
      files = new int[slots];
      fingerprints = new long[slots];
      wholes = new long[slots];
      nanos = new int[slots];
    }

    void set(int slot, int file, long fingerprint, long whole, int nano) {
      files[slot] = file;
      fingerprints[slot] = fingerprint;
      wholes[slot] = whole;
      nanos[slot] = nano;
    }

    int compareWith(int slot, long whole, int nano) {
      return wholes[slot] != whole ? Long.compare(wholes[slot], whole) : nanos[slot] - nano;
    }
  }

  TiedFiles(Storage storage, Shape.Struct key, List<String> names, List<ParsedFile> files) {
    this.storage = storage;
    this.key = key;
    this.names = names;
    this.files = files;
    long lines = files.stream().flatMap(it -> it.parts().stream()).mapToLong(Part::lines).sum();
    slots = new KeySlots(lines, KeySlots.KEYS_AT_ONCE / 2);
    latest = new Winners(slots.size());
    best = new Winners(slots.size());
    rivals = new int[slots.size()];
  }

  void check() {
    while (slots.nextShare()) {
      Stream.of(latest.files, best.files, rivals).forEach(it -> Arrays.fill(it, NO_FILE));
      Stream.of(isRivalLevel, lacksValue, isUnsettled).forEach(BitSet::clear);
      for (int file = 0; file < files.size(); file++) {
        for (Part part : files.get(file).parts()) {
          try (var reader = new SegmentReader(storage)) {
            for (Cursor line = reader.cursor(part.index()); line.next(); ) {
              add(file, line);
            }
          }
        }
      }
      for (int slot = 0; slot < slots.size(); slot++) {
        endFile(slot);
        requireOneWinner(slot);
      }
    }
  }

  private void add(int file, Cursor line) {
    RowReader in = new RowReader().reset(line.row(), HEADER);
    key.skip(in);
    int keyEnd = in.position();
    int slot = slots.add(line.row(), HEADER, keyEnd);
    Stamp stamp = PartLayout.stampOf(line.row(), keyEnd, line.length());
    if (slot == KeySlots.NONE || stamp.isArchiveDate()) {
      return;
    }
    long fingerprint =
        PartLayout.isUpsert(line, keyEnd) ? ByteBuffer.wrap(line.row()).getLong(keyEnd) : 0;
    if (latest.files[slot] != file) {
      endFile(slot);
      latest.set(slot, file, fingerprint, Long.MIN_VALUE, 0);
    } else if (stamp.hasValue()
        && lacksValue.get(slot)
        && latest.fingerprints[slot] != fingerprint) {
      isUnsettled.set(slot);
    }
    if (!stamp.hasValue()) {
      lacksValue.set(slot);
      latest.fingerprints[slot] = fingerprint;
      return;
    }
    long whole = stamp.isTime() ? stamp.time().getEpochSecond() : stamp.number();
    int nano = stamp.isTime() ? stamp.time().getNano() : 0;
    if (latest.compareWith(slot, whole, nano) <= 0) {
      latest.set(slot, file, fingerprint, whole, nano);
    }
  }

  private void endFile(int slot) {
    int file = latest.files[slot];
    if (file == NO_FILE) {
      return;
    }
    boolean isFirst = best.files[slot] == NO_FILE;
    boolean differs =
        !isFirst && (isUnsettled.get(slot) || best.fingerprints[slot] != latest.fingerprints[slot]);
    int order = isFirst ? -1 : best.compareWith(slot, latest.wholes[slot], latest.nanos[slot]);
    if (order < 0) {
      rivals[slot] = differs ? best.files[slot] : rivals[slot];
      isRivalLevel.clear(slot);
      best.set(slot, file, latest.fingerprints[slot], latest.wholes[slot], latest.nanos[slot]);
    } else if (differs && !isRivalLevel.get(slot)) {
      rivals[slot] = file;
      isRivalLevel.set(slot, order == 0);
    }
  }

  private void requireOneWinner(int slot) {
    if (rivals[slot] != NO_FILE && (isRivalLevel.get(slot) || lacksValue.get(slot))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_INPUT,
          """
          %s and %s have different records of one key, and the same time of modification. So the \
          source cannot tell which is newer, and has stopped. Remove the outdated lines from the \
          older file. If names sort as the files were written, `source sync --replay --confirm \
          changed` takes them so. To say that for good, add the source again with --option %s=true."""
              .formatted(
                  names.get(best.files[slot]),
                  names.get(rivals[slot]),
                  WatchedFolder.SORTED_NAMES));
    }
  }
}
