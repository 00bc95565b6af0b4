package dev.deltaforge.formats.parse;

import static dev.deltaforge.engine.batch.PartLayout.FINGERPRINT;
import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.PartLayout.Kind;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.formats.convert.SkippedRecords;
import dev.deltaforge.formats.json.BadLineException;
import dev.deltaforge.formats.json.LineReader;
import dev.deltaforge.formats.json.RecordReader;
import dev.deltaforge.formats.parse.ParsedFile.ContentHash;
import dev.deltaforge.formats.parse.Parser.ParseConfig;
import dev.deltaforge.formats.stream.Chunker.Chunk;
import dev.deltaforge.formats.stream.FieldChunker;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Writes one part, as {@link PartLayout} lays it out. For one thread. */
final class PartWriter {
  /** A later time would keep every true line of its key out until it came. */
  private static final Hasher64 HASH = Hashing.xxh3_64();

  private final SegmentFile file;
  private final Instant latest;
  private final SegmentWriter index;
  private final SegmentWriter bodies;
  private final Fingerprints fingerprints;
  private final Part.Original original;
  private final int schemaVersion;
  private final RowWriter stamped = new RowWriter();
  private final Set<Stamp.Kind> orderKinds = EnumSet.noneOf(Stamp.Kind.class);
  private RowWriter row = new RowWriter();
  private ContentHash content = ContentHash.EMPTY;
  private ContentHash offered = ContentHash.EMPTY;
  private ContentHash stamps = ContentHash.EMPTY;
  private int lines;
  private long rawBytes;

  /** Copies no bodies if they have an {@code original}, which may be null. */
  PartWriter(SegmentFile file, ParseConfig config, Part.Original original) {
    this.file = file;
    latest = config.isRepeat() ? Instant.MAX : Instant.now().plus(Stamp.MOST_AHEAD);
    this.original = original;
    schemaVersion = config.schema().number();
    index = file.segment(Layout.PASSING);
    bodies = file.segment(original == null ? config.bodies() : Layout.PROBED);
    fingerprints = new Fingerprints(config.secret());
  }

  /** Adds the line that {@code line} has just read from {@code chunk}. */
  void add(RecordReader line, Chunk chunk) {
    int keyEnd = writeKey(line);
    lines++;
    if (line.isTouch()) {
      rawBytes += keyEnd - HEADER;
      addToIndex(line, Kind.TOUCH, keyEnd);
      bodies.add(row.bytes(), HEADER, 1);
      return;
    }
    byte[] fingerprint = fingerprintOf(line, keyEnd);
    offered = offered.then(fingerprint);
    content = content.then(fingerprint);
    rawBytes += row.length() - HEADER;
    if (line.isDelete()) {
      addToIndex(line, Kind.DELETE, keyEnd);
      bodies.add(row.bytes(), HEADER, 1);
    } else {
      addUpsert(line, chunk, keyEnd, fingerprint);
    }
  }

  /** Leaves that line out of the part, and counts it only as {@link ParsedFile#offered}. */
  void skip(RecordReader line) {
    if (!line.isTouch()) {
      offered = offered.then(fingerprintOf(line, writeKey(line)));
    }
  }

  ParsedFile finish() {
    List<Part> parts =
        index.finish().stream()
            .map(
                keys ->
                    new Part(keys, bodies.finish().orElseThrow(), rawBytes, original, null, null))
            .toList();
    return new ParsedFile(parts, content, stamps, orderKinds, 0, SkippedRecords.NONE, offered);
  }

  private int writeKey(RecordReader line) {
    PartLayout.start(row, lines);
    line.writeKey(row);
    return row.length();
  }

  /** Completes the row of a line after its key, and returns the line's fingerprint. */
  private byte[] fingerprintOf(RecordReader line, int keyEnd) {
    byte[] fingerprint;
    if (line.isDelete()) {
      // The other half of the hash, since a record may be nothing but its key.
      fingerprint = fingerprints.add(row.bytes(), HEADER, keyEnd).finish();
      System.arraycopy(fingerprint, FINGERPRINT, fingerprint, 0, FINGERPRINT);
    } else {
      row.writeFixed(0, FINGERPRINT);
      line.writeRest(row);
      fingerprint =
          fingerprints
              .add(row.bytes(), HEADER, keyEnd)
              .addCondensed(row.bytes(), keyEnd + FINGERPRINT, row.length())
              .finish();
    }
    return fingerprint;
  }

  private void addUpsert(RecordReader line, Chunk chunk, int keyEnd, byte[] fingerprint) {
    System.arraycopy(fingerprint, 0, row.bytes(), keyEnd, FINGERPRINT);
    addToIndex(line, Kind.UPSERT, keyEnd + FINGERPRINT);
    if (original != null) {
      row.truncate(keyEnd + FINGERPRINT);
      // Only JSON Lines are kept in their original files.
      writePlace((LineReader) line, (Chunk.Lines) chunk);
    }
    if (row.length() > FieldChunker.LARGE_RECORD) {
      line.forget();
    }
    bodies.add(row.bytes(), row.length(), 1);
    if (row.bytes().length > FieldChunker.LARGE_RECORD) {
      // The one part of an archive outlives the turn of a long line.
      row = new RowWriter();
    }
  }

  /** Adds the start of the line's row, up to {@code end}, and then any stamp. */
  private void addToIndex(RecordReader line, Kind kind, int end) {
    Stamp stamp = line.stamp();
    if (stamp.isEmpty() && kind != Kind.TOUCH) {
      index.add(row.bytes(), end, 1);
      return;
    }
    if (stamp.isTime() && stamp.time().isAfter(latest)) {
      throw new BadLineException(
          "has the time %s, which is over a day ahead, and would keep out its key's later changes"
              .formatted(stamp));
    }
    if (stamp.hasValue()) {
      orderKinds.add(stamp.kind());
    }
    stamped.truncate(0).writeBytes(row.bytes(), 0, end);
    PartLayout.endWith(stamp, kind, stamped);
    index.add(stamped.bytes(), stamped.length(), 1);
    long hash = HASH.hashBytesToLong(stamped.bytes(), HEADER, stamped.length() - HEADER);
    stamps = stamps.then(hash, hash);
  }

  private void writePlace(LineReader line, Chunk.Lines chunk) {
    row.writeLong(chunk.start() + line.start());
    row.writeLong(line.length());
    row.writeLong(PartLayout.checksum(chunk.bytes(), line.start(), line.length()));
    row.writeByte(line.rules());
    if (schemaVersion > 0) {
      row.writeLong(schemaVersion);
    }
  }
}
