package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.engine.operator.Failures;
import dev.deltaforge.engine.operator.KeyText;
import dev.deltaforge.store.error.FailedRecord;
import dev.deltaforge.store.error.PoisonRecordException;
import dev.deltaforge.store.sorted.Partitions;
import java.util.HexFormat;
import java.util.List;

/** Collects the records on which one task's maps threw, so that a single run can name them all. */
final class FailedRecords {
  private final String input;
  private final String step;
  private final Shape key;
  private PoisonRecordException failure;

  FailedRecords(String input, String step, Shape key) {
    this.input = input;
    this.step = step;
    this.key = key;
  }

  boolean isEmpty() {
    return failure == null;
  }

  /** Adds a row of the kept input. Throws at once if a failure has no room for any more. */
  void add(RowWriter record, int keyEnd, boolean retraction, Throwable thrown) {
    byte[] bytes = record.bytes();
    FailedRecord failed =
        new FailedRecord(
            input,
            KeyText.of(key, new RowReader().reset(bytes, Partitions.PREFIX)),
            HexFormat.of().formatHex(bytes, Partitions.PREFIX, keyEnd),
            HexFormat.of().formatHex(bytes, keyEnd, keyEnd + Parts.FINGERPRINT),
            step,
            retraction,
            FailedRecord.Cause.THREW,
            Failures.describe(thrown));
    PoisonRecordException one = new PoisonRecordException(List.of(failed), Failures.unwrap(thrown));
    failure = failure == null ? one : failure.plus(one);
    if (failure.isFull()) {
      throw failure;
    }
  }

  void throwIfAny() {
    if (failure != null) {
      throw failure;
    }
  }
}
