package dev.deltaforge.engine.cost;

import java.io.Serializable;

/**
 * What it takes to map some changed records.
 *
 * @param old the records that are replaced or deleted
 * @param fresh the records that replace them, or are new
 * @param mappedBytes how much of both goes through the job's maps
 * @param changedRows the rows of both that are left, once each record's old and new have cancelled
 */
public record MapWork(InputVolume old, InputVolume fresh, long mappedBytes, long changedRows)
    implements Serializable {
  public static final MapWork NONE = new MapWork(InputVolume.NONE, InputVolume.NONE, 0, 0);

  /** Returns the work if every record is mapped, and no row cancels. */
  public static MapWork atMost(InputVolume old, InputVolume fresh) {
    return new MapWork(old, fresh, old.bytes() + fresh.bytes(), old.rows() + fresh.rows());
  }

  public MapWork plus(MapWork other) {
    return new MapWork(
        old.plus(other.old),
        fresh.plus(other.fresh),
        mappedBytes + other.mappedBytes,
        changedRows + other.changedRows);
  }

  /** Returns the work on all the records of which this is the work on a sample. */
  public MapWork scaledTo(InputVolume allOld, long freshBytes) {
    MapWork sample = atMost(old, fresh);
    MapWork all = atMost(allOld, fresh.scaledTo(freshBytes));
    double mapped = (double) mappedBytes / Math.max(1, sample.mappedBytes);
    double changed = (double) changedRows / Math.max(1, sample.changedRows);
    return new MapWork(
        allOld,
        all.fresh,
        Math.max(freshBytes, Math.round(mapped * all.mappedBytes)),
        Math.max(
            Math.abs(allOld.rows() - all.fresh.rows()), Math.round(changed * all.changedRows)));
  }

  /** Returns about how many of the mapped bytes belong to records whose rows have changed. */
  public long effectiveBytes() {
    // An old record is left unmapped only if the new one, of about its size, has the same rows.
    long unmappedBytes = old.bytes() + fresh.bytes() - mappedBytes;
    return Math.max(0, mappedBytes - unmappedBytes);
  }

  /**
   * Returns what share of the new records' bytes gave the very rows of the records they replaced.
   */
  public double idleShare() {
    return Math.min(
        1, (double) (old.bytes() + fresh.bytes() - mappedBytes) / Math.max(1, fresh.bytes()));
  }

  /** Returns what the kept input will be after it. */
  public InputVolume appliedTo(InputVolume kept) {
    return kept.minus(old).plus(fresh);
  }

  /**
   * An amount of input: its bytes before compression, and the rows that the job's maps make of it.
   */
  public record InputVolume(long bytes, long rows) implements Serializable {
    public static final InputVolume NONE = new InputVolume(0, 0);

    public InputVolume plus(InputVolume other) {
      return new InputVolume(bytes + other.bytes, rows + other.rows);
    }

    public InputVolume minus(InputVolume other) {
      return new InputVolume(bytes - other.bytes, rows - other.rows);
    }

    /** Returns the volume of {@code otherBytes} of similar input. */
    public InputVolume scaledTo(long otherBytes) {
      return new InputVolume(
          otherBytes, Math.round((double) otherBytes * rows / Math.max(1, bytes)));
    }
  }
}
