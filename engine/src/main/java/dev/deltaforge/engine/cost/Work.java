package dev.deltaforge.engine.cost;

import java.io.Serializable;

/**
 * What it takes to map some changed records.
 *
 * @param old the records that are replaced or deleted
 * @param fresh the records that replace them, or are born
 * @param mappedBytes how much of both goes through the job's maps
 * @param changedRows the rows of both that are left, once each record's old and new have cancelled
 */
public record Work(Volume old, Volume fresh, long mappedBytes, long changedRows)
    implements Serializable {
  public static final Work NONE = new Work(Volume.NONE, Volume.NONE, 0, 0);

  /** Returns the work if every record is mapped, and no row cancels. */
  public static Work atMost(Volume old, Volume fresh) {
    return new Work(old, fresh, old.bytes() + fresh.bytes(), old.rows() + fresh.rows());
  }

  public Work plus(Work other) {
    return new Work(
        old.plus(other.old),
        fresh.plus(other.fresh),
        mappedBytes + other.mappedBytes,
        changedRows + other.changedRows);
  }

  /** Returns the work on all the records of which this is the work on a sample. */
  public Work scaledTo(Volume allOld, long freshBytes) {
    Work sample = atMost(old, fresh);
    Work all = atMost(allOld, fresh.scaledTo(freshBytes));
    double mapped = (double) mappedBytes / Math.max(1, sample.mappedBytes);
    double changed = (double) changedRows / Math.max(1, sample.changedRows);
    return new Work(
        allOld,
        all.fresh,
        Math.max(freshBytes, Math.round(mapped * all.mappedBytes)),
        Math.max(
            Math.abs(allOld.rows() - all.fresh.rows()), Math.round(changed * all.changedRows)));
  }

  /** Returns what the kept input will be after it. */
  public Volume appliedTo(Volume kept) {
    return kept.minus(old).plus(fresh);
  }
}
