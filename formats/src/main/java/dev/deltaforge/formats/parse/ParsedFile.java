package dev.deltaforge.formats.parse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.OrderSweep;
import dev.deltaforge.errors.LinePlace;
import dev.deltaforge.formats.convert.SkippedRecords;
import dev.deltaforge.protocol.Submitted.Warning;
import dev.deltaforge.store.model.Part;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The valid lines of one file, written as parts.
 *
 * @param stamps a hash of the lines that have stamps, with those. Touches count only here
 * @param orderKinds the kinds of the order values in those stamps
 * @param skipped how many records of a web archive made no line
 * @param gaps those of them whose pages may exist. Receipts store it under this name.
 * @param offered as {@code content}, but with the pages that the job's checks made it skip
 * @param offeredStamps a hash of the keys and stamps of all lines, also the skipped ones
 * @param checksum of the bytes and folder values of a file that asked for one and has records, or
 *     else null
 * @param warnings what its sender should know
 * @param firstOfKinds where each of the {@code orderKinds} is first found, the earlier one first
 */
public record ParsedFile(
    List<Part> parts,
    ContentHash content,
    ContentHash stamps,
    Set<Stamp.Kind> orderKinds,
    long skipped,
    SkippedRecords gaps,
    ContentHash offered,
    ContentHash offeredStamps,
    @JsonInclude(JsonInclude.Include.NON_NULL) String checksum,
    List<Warning> warnings,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Stamp.Kind, LinePlace> firstOfKinds,
    Deletes deletes)
    implements Serializable {

  public ParsedFile {
    // A file that release 0.3.0 staged has none.
    offeredStamps = Objects.requireNonNullElse(offeredStamps, stamps);
    firstOfKinds = Objects.requireNonNullElse(firstOfKinds, Map.of());
    deletes = Objects.requireNonNullElse(deletes, Deletes.UNDATED);
  }

  /**
   * What is known of the deletes among the lines.
   *
   * @param highestDate the highest number that any passes on as a snapshot's date
   */
  public record Deletes(boolean mayOccur, long highestDate) implements Serializable {
    static final Deletes NONE = new Deletes(false, OrderSweep.NO_DATE);
    static final Deletes UNDATED = new Deletes(true, OrderSweep.NO_DATE);

    static Deletes of(Stamp stamp) {
      return KeyOrder.isSnapshotDate(stamp) && !stamp.isTime()
          ? new Deletes(true, stamp.number())
          : UNDATED;
    }

    Deletes plus(Deletes other) {
      return !mayOccur || other.highestDate > highestDate ? other : this;
    }

    public boolean haveDates() {
      return highestDate != OrderSweep.NO_DATE;
    }
  }

  /** Returns the same lines, whose parts have moved. */
  public ParsedFile movedTo(List<Part> moved) {
    return new ParsedFile(
        moved,
        content,
        stamps,
        orderKinds,
        skipped,
        gaps,
        offered,
        offeredStamps,
        checksum,
        warnings,
        firstOfKinds,
        deletes);
  }

  public static ParsedFile join(List<ParsedFile> pieces) {
    Map<Stamp.Kind, LinePlace> firstOfKinds = new LinkedHashMap<>();
    pieces.forEach(piece -> piece.firstOfKinds.forEach(firstOfKinds::putIfAbsent));
    return new ParsedFile(
        pieces.stream().flatMap(piece -> piece.parts().stream()).toList(),
        pieces.stream().map(ParsedFile::content).reduce(ContentHash.EMPTY, ContentHash::then),
        pieces.stream().map(ParsedFile::stamps).reduce(ContentHash.EMPTY, ContentHash::then),
        pieces.stream().flatMap(piece -> piece.orderKinds().stream()).collect(Collectors.toSet()),
        pieces.stream().mapToLong(ParsedFile::skipped).sum(),
        pieces.stream().map(ParsedFile::gaps).reduce(SkippedRecords.NONE, SkippedRecords::plus),
        pieces.stream().map(ParsedFile::offered).reduce(ContentHash.EMPTY, ContentHash::then),
        pieces.stream().map(ParsedFile::offeredStamps).reduce(ContentHash.EMPTY, ContentHash::then),
        null,
        Warning.join(pieces.stream().flatMap(piece -> piece.warnings().stream()).toList()),
        firstOfKinds,
        pieces.stream().map(ParsedFile::deletes).reduce(Deletes.NONE, Deletes::plus));
  }

  /**
   * A hash of a sequence of lines that does not depend on how they were cut into files and chunks:
   * two polynomials over the lines' secret fingerprints, modulo a prime. The hash of a sequence can
   * be computed from the hashes of its pieces.
   */
  public record ContentHash(long lines, long first, long second) implements Serializable {
    static final ContentHash EMPTY = new ContentHash(0, 0, 0);

    private static final long PRIME = (1L << 61) - 1;
    private static final long FIRST_BASE = 0x1E3779B97F4A7C15L;
    private static final long SECOND_BASE = 0x0C2B2AE3D27D4EB5L;

    /** Returns the hash of these lines and one more, whose fingerprint starts at {@code from}. */
    ContentHash then(byte[] row, int from) {
      ByteBuffer halves = ByteBuffer.wrap(row);
      return then(halves.getLong(from), halves.getLong(from + Long.BYTES));
    }

    ContentHash then(long firstHalf, long secondHalf) {
      return new ContentHash(
          lines + 1,
          (times(first, FIRST_BASE) + (firstHalf >>> 3)) % PRIME,
          (times(second, SECOND_BASE) + (secondHalf >>> 3)) % PRIME);
    }

    /** Returns the hash of these lines followed by those of {@code next}. */
    ContentHash then(ContentHash next) {
      return new ContentHash(
          lines + next.lines,
          (times(first, power(FIRST_BASE, next.lines)) + next.first) % PRIME,
          (times(second, power(SECOND_BASE, next.lines)) + next.second) % PRIME);
    }

    public String text() {
      return lines + "-" + Long.toHexString(first) + "-" + Long.toHexString(second);
    }

    private static long power(long base, long exponent) {
      if (exponent == 0) {
        return 1;
      }
      long even = power(times(base, base), exponent / 2);
      return exponent % 2 == 0 ? even : times(even, base);
    }

    private static long times(long a, long b) {
      long low = a * b;
      return ((Math.multiplyHigh(a, b) << 3 | low >>> 61) + (low & PRIME)) % PRIME;
    }
  }
}
