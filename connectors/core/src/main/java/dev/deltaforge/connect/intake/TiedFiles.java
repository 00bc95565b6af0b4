package dev.deltaforge.connect.intake;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.SegmentReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Refuses files of one time if their order, which nobody knows, would decide a record. It does not
 * for equal records, or for lines that have order values or dates of their own.
 */
final class TiedFiles {
  private static final int NO_FILE = -1;

  private final Storage storage;
  private final Shape.Struct key;
  private final List<String> names;
  private final List<ParsedFile> files;
  private final KeySlots slots;

  /** By a key's slot: the first file that has it, and the fingerprint of its last line there. */
  private final int[] firstFiles;

  private final long[] fingerprints;

  /** The same for the latest of the other files, which counts once that has no further line. */
  private final int[] laterFiles;

  private final long[] laterFingerprints;

  TiedFiles(Storage storage, Shape.Struct key, List<String> names, List<ParsedFile> files) {
    this.storage = storage;
    this.key = key;
    this.names = names;
    this.files = files;
    slots =
        new KeySlots(
            files.stream().flatMap(it -> it.parts().stream()).mapToLong(Part::lines).sum());
    firstFiles = new int[slots.size()];
    fingerprints = new long[slots.size()];
    laterFiles = new int[slots.size()];
    laterFingerprints = new long[slots.size()];
  }

  void check() {
    while (slots.nextShare()) {
      Arrays.fill(firstFiles, NO_FILE);
      Arrays.fill(laterFiles, NO_FILE);
      for (int file = 0; file < files.size(); file++) {
        for (Part part : files.get(file).parts()) {
          try (var reader = new SegmentReader(storage)) {
            for (Cursor line = reader.cursor(part.index()); line.next(); ) {
              check(file, line);
            }
          }
        }
      }
      for (int slot = 0; slot < slots.size(); slot++) {
        compare(slot);
      }
    }
  }

  private void check(int file, Cursor line) {
    RowReader in = new RowReader().reset(line.row(), HEADER);
    key.skip(in);
    int keyEnd = in.position();
    int slot = slots.add(line.row(), HEADER, keyEnd);
    if (slot == KeySlots.NONE || PartLayout.stampOf(line.row(), keyEnd, line.length()).hasValue()) {
      return;
    }
    long fingerprint =
        PartLayout.isUpsert(line, keyEnd) ? ByteBuffer.wrap(line.row()).getLong(keyEnd) : 0;
    if (firstFiles[slot] == NO_FILE || firstFiles[slot] == file) {
      firstFiles[slot] = file;
      fingerprints[slot] = fingerprint;
      return;
    } else if (laterFiles[slot] != file) {
      compare(slot);
    }
    laterFiles[slot] = file;
    laterFingerprints[slot] = fingerprint;
  }

  private void compare(int slot) {
    int file = laterFiles[slot];
    if (file != NO_FILE && fingerprints[slot] != laterFingerprints[slot]) {
      throw new DeltaForgeException(
          ErrorCode.BAD_INPUT,
          """
          %s and %s have different records of one key, and the same time of modification. So the \
          source cannot tell which is newer, and has stopped. Remove the outdated lines from the \
          older file. If names sort as the files were written, `source sync --replay --confirm \
          changed` takes them so. To say that for good, add the source again with --option %s=true."""
              .formatted(names.get(firstFiles[slot]), names.get(file), WatchedFolder.SORTED_NAMES));
    }
  }
}
