package dev.deltaforge.engine.ingest;

import dev.deltaforge.engine.ingest.part.Parsed;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;

/**
 * Checked and durable lines that wait to be accepted, by any process. It names files of the store,
 * so it must not be taken from a client on trust.
 *
 * @param format how the input's records were encoded
 * @param schemaVersion the number of that format among the input's
 */
public record Staged(String input, String format, int schemaVersion, Parsed lines) {
  void checkFits(String wanted, InputSchema schema) {
    if (!input.equals(wanted)
        || schemaVersion > schema.number()
        || !format.equals(schema.asOf(schemaVersion).format())) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          A file was read for the input '%s' as %s, but the batch is for '%s' as %s. \
          None of the batch was accepted. Send its files again."""
              .formatted(input, format, wanted, schema.format()));
    }
  }
}
