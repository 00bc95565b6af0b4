package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.input.BasisRecords;
import dev.deltaforge.engine.input.QuarantineNote;
import dev.deltaforge.engine.input.QuarantineStore;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.input.ChangeDetector.BodyReference;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.zset.Cursor;
import java.util.List;
import java.util.Optional;

/**
 * Saves the change to an input's quarantined records, which the {@link ChangeDetector} has worked
 * out. It is sent one row for each key, and reads one body at a time. A bare key drops the key's
 * quarantined record. Any other row ends in a {@link QuarantineNote}, and quarantines what comes
 * before that:
 *
 * <ul>
 *   <li>a bare key stands for the record that the key has, whether quarantined or live;
 *   <li>a {@link BodyReference} for a record of a pending batch, or of a marker's basis;
 *   <li>anything longer is such a record, as {@link BodyFetch} has read it.
 * </ul>
 */
public record QuarantineWriter(InputLayout input, Shape key) implements Operator {
  @Override
  public String name() {
    return "quarantine " + input.name();
  }

  @Override
  public Kind kind() {
    return Kind.DELTA;
  }

  @Override
  public Role role() {
    return Role.MAPS_RECORDS;
  }

  @Override
  public Optional<String> label() {
    return Optional.empty();
  }

  @Override
  public String set() {
    return SetNames.quarantined(input.name());
  }

  @Override
  public List<String> sets() {
    return List.of(set(), SetNames.records(input.name()));
  }

  @Override
  public List<String> ownedSets() {
    return List.of();
  }

  @Override
  public List<String> auditedSets() {
    return List.of(set());
  }

  @Override
  public boolean savesRowsAsReceived() {
    return false;
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    GroupCursor changes = new GroupCursor(delta, key);
    if (InputConfig.of(context).sampleEvery() > 0 || !changes.nextKey()) {
      return;
    }
    QuarantineStore store = new QuarantineStore(context, input, InputConfig.of(context).store());
    BasisRecords.Reader bases = InputConfig.of(context).bases().open(context.reader());
    RowWriter row = new RowWriter();
    do {
      context.withKey(
          changes, () -> store.replace(changes, read(changes, store, bases, context, row)));
    } while (changes.nextKey());
    context.declareChange(store.finish());
  }

  /**
   * Makes {@code row} the record that the key is to have and its note, or empty, and returns it.
   */
  private RowWriter read(
      GroupCursor change,
      QuarantineStore store,
      BasisRecords.Reader bases,
      OperatorContext context,
      RowWriter row) {
    row.truncate(0);
    if (!change.next() || change.length() == change.key().length()) {
      return row;
    }
    int noteStart = QuarantineNote.startIn(change);
    if (noteStart == change.key().length()) {
      if (!store.read(change, row)) {
        throw OperatorFailures.belowZero();
      }
    } else if (BodyReference.endsAt(change, noteStart)) {
      BodyReference.read(change, input, context, row);
    } else if (BodyReference.isToBasis(change, noteStart)) {
      BodyReference.readBasis(change, noteStart, bases, row);
    } else {
      row.writeBytes(change.row(), 0, noteStart);
    }
    row.writeBytes(change.row(), noteStart, change.length());
    return row;
  }
}
