package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.RowRefusedException;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.RoundTrip;

/**
 * Checks the {@link RoundTrip} of the records that steps save, unless they provably keep their
 * fields.
 */
final class SavedRecords {
  private static final ClassValue<Boolean> KEEPS_FIELDS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return FieldTracer.keepsOwnFields(type);
        }
      };

  private SavedRecords() {}

  static void check(Object record, RowWriter out, int start) {
    if (!KEEPS_FIELDS.get(record.getClass())) {
      try {
        RoundTrip.check(record, out, start);
      } catch (RowRefusedException e) {
        throw OperatorFailures.refused(e);
      }
    }
  }
}
