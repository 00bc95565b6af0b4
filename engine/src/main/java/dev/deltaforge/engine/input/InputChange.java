package dev.deltaforge.engine.input;

import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.errors.DamagedFileException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The size of a change to the inputs: what one operator reports of it, or the sum of several. */
public final class InputChange implements Serializable {
  private static final long serialVersionUID = 1;

  /** The numbers of records that were inserted, deleted and updated. */
  public long inserted;

  public long deleted;
  public long updated;

  /** From a mapper, how many inserts of a bulk load were replaced or deleted by a later line. */
  public long superseded;

  /** Whether a marker needs its body, because its key has changed since its basis. */
  public boolean needsBases;

  /** The sizes of those records; and from a mapper, what mapping them took. */
  public MapWork work = MapWork.NONE;

  /** From a mapper, the slices of the sample that it has checked. */
  public final List<SampleRotation.Checked> checked = new ArrayList<>();

  /** From a mapper, whether a record of the sample needed more heap or time than this run has. */
  public boolean skippedSample;

  /** From a mapper, what it has sent, by its input. */
  public final Map<String, SentRows> sent = new HashMap<>();

  /** What the stores of its tasks did to blob files. */
  final BlobChanges blobs = new BlobChanges();

  /** A damaged body that one of those stores has passed over, or null. */
  DamagedFileException damage;

  /** Returns the step's result, for its operator to fill in. */
  public static InputChange of(OperatorContext context) {
    if (context.reported() == null) {
      context.report(new InputChange());
    }
    return (InputChange) context.reported();
  }

  public long changedRecords() {
    return inserted + deleted + updated;
  }

  public void add(MapWork more) {
    work = work.plus(more);
  }

  public void add(InputChange other) {
    inserted += other.inserted;
    deleted += other.deleted;
    updated += other.updated;
    needsBases |= other.needsBases;
    skippedSample |= other.skippedSample;
    add(other.work);
    blobs.add(other.blobs);
    damage = damage == null ? other.damage : damage;
    checked.addAll(other.checked);
    other.sent.forEach((input, rows) -> sent.merge(input, rows, SentRows::plus));
  }
}
