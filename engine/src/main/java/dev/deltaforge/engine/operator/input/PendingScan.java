package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.io.FileIO;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends each pending line to its key's partition as: key, part, line, a partition of the shard that
 * has the part, whether it is a marker, and what follows the key in the part's index. Shard 0 also
 * sends, bare, each key that a pending quarantine or release names.
 */
public record PendingScan(String input, Shape key, int detector) implements Operator {
  /** The bytes of a part's place in the input's order, and of a line's in its part. */
  static final int ORDINAL = 4;

  /** The bytes between a sent line's key and its fingerprint. */
  static final int PLACE = 2 * ORDINAL + Partitions.PREFIX + 1;

  // The last of those bytes.
  private static final int WHOLE = 0;
  private static final int MARKER = 1;
  private static final int CURRENT_BIT = 2;

  /** Returns the part of a sent line, which is given without its key. */
  static int partOf(RowWriter line) {
    return ByteBuffer.wrap(line.bytes()).getInt(0);
  }

  /** Returns the part of the sent line that a group stands on. */
  static int partOf(GroupCursor line) {
    return ByteBuffer.wrap(line.row()).getInt(line.key().length());
  }

  /** Returns the number, within its part, of the sent line that a group stands on. */
  static int lineOf(GroupCursor line) {
    return ByteBuffer.wrap(line.row()).getInt(line.key().length() + ORDINAL);
  }

  /** Returns whether a sent line, which is given without its key, is an upsert. */
  static boolean isUpsert(RowWriter line) {
    return PartLayout.kindOf(line.bytes(), PLACE, line.length()) == PartLayout.Kind.UPSERT;
  }

  /** Returns whether a sent line, which is given without its key, is a marker. */
  static boolean isMarker(RowWriter line) {
    return line.bytes()[PLACE - 1] != WHOLE;
  }

  /** Returns whether a sent line is what {@link IdleMarkers} calls a current marker. */
  static boolean isCurrentMarker(Cursor line, int keyEnd) {
    return line.length() > keyEnd && (line.row()[keyEnd + PLACE - 1] & CURRENT_BIT) != 0;
  }

  @Override
  public String name() {
    return "scan " + input;
  }

  @Override
  public Kind kind() {
    return Kind.DELTA;
  }

  @Override
  public Role role() {
    return Role.FINDS_KEYS;
  }

  @Override
  public List<String> sets() {
    return List.of();
  }

  @Override
  public void run(Cursor nothing, OperatorContext context) {
    PendingOperations operations = InputConfig.of(context).operations();
    Map<Integer, Part> parts = InputConfig.of(context).parts();
    SmallUploads.prefetch(parts.values(), context.reader().files(), context.memoryBytes() / 8);
    if (InputConfig.of(context).isBulk()) {
      return;
    } else if (context.shardInput().shard() == 0) {
      operations.marks().keySet().stream()
          .filter(marked -> !marked.isEmpty())
          .forEach(marked -> sendBare(HexFormat.of().parseHex(marked), context));
    }
    parts.forEach(
        (ordinal, part) -> {
          try {
            scan(ordinal, part, context);
          } catch (DamagedFileException e) {
            throw ordinal >= operations.supersededParts()
                ? e
                : new DamagedFileException(
                    e,
                    "A snapshot replaces its batch, but that batch decides which records stay in"
                        + " quarantine. If the damage lasts, release them all, and run again.");
          }
        });
  }

  /** Moves a cursor on a part's index to its next line, which has this number. */
  static void advance(Cursor index, Part part, long number) {
    if (!index.next()) {
      throw new DamagedFileException(part.index().file(), "a part lacks its line " + number);
    }
  }

  private void sendBare(byte[] marked, OperatorContext context) {
    RowWriter out = OperatorContext.begin(new RowWriter());
    out.writeBytes(marked, 0, marked.length);
    context.route(out, out.length());
    context.send(detector, out, 1);
  }

  private void scan(int ordinal, Part part, OperatorContext context) {
    int keyStart = PartLayout.HEADER;
    RowReader in = new RowReader();
    RowWriter out = new RowWriter();
    int here = context.shardInput().shards().first(context.shardInput().shard());
    boolean isCurrent =
        part.markers() != null && part.markers().basis() == InputConfig.of(context).currentBasis();
    int marker = isCurrent ? MARKER | CURRENT_BIT : MARKER;
    SegmentCursor line = context.reader().scan(part.index());
    for (long number = 0; number < part.lines(); number++) {
      advance(line, part, number);
      key.skip(in.reset(line.row(), keyStart));
      OperatorContext.begin(out).writeBytes(line.row(), keyStart, in.position());
      context.route(out, out.length());

      out.writeFixed(ordinal, ORDINAL);
      out.writeBytes(line.row(), Partitions.PREFIX, keyStart);
      out.writeFixed(here, Partitions.PREFIX);
      out.writeByte(PartLayout.isMarker(line) ? marker : WHOLE);
      out.writeBytes(line.row(), in.position(), line.length());
      context.send(detector, out, 1);
    }
    context.reader().recycle(line);
  }

  /**
   * Prefetches the small files among a shard's parts. On a cluster each of them would cost {@link
   * PendingScan} and {@link BodyFetch} several round trips, one file after another and each to
   * other machines.
   */
  static final class SmallUploads {
    /** For a larger file, the round trips matter less than the bodies that need not be read. */
    private static final int MOST_BYTES = 16 << 20;

    /**
     * Beyond this size, a shard must need a fair share of what it prefetches. Otherwise each of the
     * shards that share one upload would read most of it, and all from the same three DataNodes.
     */
    private static final int ALWAYS_BYTES = 4 << 20;

    private static final int MOST_BYTES_PER_NEEDED_BYTE = 4;

    /** Where a shard's last byte in a file lies, and about how many bytes it needs up to there. */
    private record Use(long end, long needed) {
      Use plus(Use other) {
        return new Use(Math.max(end, other.end), needed + other.needed);
      }

      boolean isWorthPrefetching() {
        return end <= ALWAYS_BYTES
            || end <= Math.min(MOST_BYTES, MOST_BYTES_PER_NEEDED_BYTE * needed);
      }
    }

    private SmallUploads() {}

    /** Asks for the files in the order of their parts, up to so many bytes in all. */
    static void prefetch(Collection<Part> parts, FileIO files, long budgetBytes) {
      Map<String, Use> uses = new LinkedHashMap<>();
      for (Part part : parts) {

        for (Segment segment : List.of(part.index(), part.bodies())) {
          long end = segment.rootOffset() + segment.rootSize();
          uses.merge(segment.file(), new Use(end, segment.bytes()), Use::plus);
        }
        Part.Original original = part.original();
        if (original != null) {
          // An uncompressed original holds many parts.
          long needed = Math.min(original.size(), part.rawBytes());
          uses.merge(
              original.file(), new Use(original.start() + original.size(), needed), Use::plus);
        }
      }
      long room = budgetBytes;
      for (var file : uses.entrySet()) {
        long length = file.getValue().end();
        if (length <= room && file.getValue().isWorthPrefetching()) {
          room -= length;
          files.prefetch(file.getKey(), (int) length);
        }
      }
    }
  }
}
