package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.engine.operator.Failures;
import dev.deltaforge.engine.operator.Group;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.state.Sets;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.SetCursor;
import java.util.List;

/**
 * Applies the real changes to the kept input, and maps them: the old record with weight -1, the new
 * with +1. What a record mapped to is not saved, only a hash of it, which the old record must give
 * again. A full run maps every record that is left, and takes nothing back.
 */
public record Mapper<T>(String input, Shape key, Codec<T> codec, Sink.Factory<T> output)
    implements Operator {
  @Override
  public String name() {
    return "map " + input;
  }

  @Override
  public Kind kind() {
    return Kind.MAP;
  }

  @Override
  public List<String> sets() {
    return List.of(Sets.records(input), Sets.fingerprints(input));
  }

  @Override
  public void run(Cursor delta, Step step) {
    Group changes = new Group(delta, key);
    Pass pass = new Pass(step);
    if (!step.assignment().full()) {
      changes.forEachKey(name(), () -> pass.update(changes));
      return;
    }
    KeptAndPending all = new KeptAndPending(step, Sets.records(input), changes, key);
    while (all.next()) {
      all.keyed().withKey(name(), () -> pass.rebuild(all, changes));
    }
  }

  private final class Pass {
    private final Step step;
    private final Sink<T> sink;
    private final SetCursor records;
    private final SetCursor fingerprints;
    private final SetWriter recordChanges;
    private final SetWriter fingerprintChanges;
    private final RowWriter oldRecord = new RowWriter();
    private final RowWriter newRecord = new RowWriter();
    private final RowWriter oldPrint = new RowWriter();
    private final RowWriter newPrint = new RowWriter();
    private final RowWriter fields = new RowWriter();
    private final RowReader in = new RowReader();

    Pass(Step step) {
      this.step = step;
      sink = output.open(step);
      records = step.saved(Sets.records(input));
      fingerprints = step.saved(Sets.fingerprints(input));
      recordChanges = step.changes(Sets.records(input));
      fingerprintChanges = step.changes(Sets.fingerprints(input));
    }

    void update(Group change) {
      int keyEnd = change.key().length();
      boolean existed = change.in(fingerprints).next();
      replaceRecord(existed && change.in(records).next() ? records : null, change);
      map(oldRecord, keyEnd, -1, oldPrint);
      if (existed && fingerprints.weightOf(oldPrint.bytes(), oldPrint.length()) != 1) {
        throw Failures.mapsDifferently();
      }
      map(newRecord, keyEnd, 1, newPrint);
      fingerprintChanges.replace(oldPrint, newPrint);
    }

    void rebuild(KeptAndPending all, Group change) {
      if (all.isPending()) {
        replaceRecord(all.kept(), change);
      } else {
        copy(all.kept(), newRecord);
      }
      map(newRecord, all.keyed().key().length(), 1, newPrint);
      fingerprintChanges.replace(oldPrint, newPrint);
    }

    private void replaceRecord(Cursor kept, Group change) {
      copy(kept, oldRecord);
      copy(change.next() && change.length() > change.key().length() ? change : null, newRecord);
      recordChanges.replace(oldRecord, newRecord);
    }

    /** Maps the record, if there is one, and leaves its row of the fingerprints in the print. */
    private void map(RowWriter record, int keyEnd, int weight, RowWriter print) {
      print.truncate(0);
      if (record.length() > 0) {
        int rest = keyEnd + Parts.FINGERPRINT;
        fields.truncate(0).writeBytes(record.bytes(), Partitions.PREFIX, keyEnd);
        fields.writeBytes(record.bytes(), rest, record.length());
        sink.accept(codec.read(in.reset(fields.bytes(), 0)), weight);
        print.writeBytes(record.bytes(), 0, rest);
        print.writeFixed(weight * step.takeOutputHash(), Long.BYTES);
      }
    }

    private void copy(Cursor row, RowWriter into) {
      into.truncate(0);
      if (row != null) {
        into.writeBytes(row.row(), 0, row.length());
      }
    }
  }
}
