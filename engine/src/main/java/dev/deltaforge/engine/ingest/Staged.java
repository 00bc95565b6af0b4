package dev.deltaforge.engine.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.ingest.part.Parsed;
import dev.deltaforge.engine.job.InputFormat;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;

/**
 * Checked and durable lines that wait to be accepted, by any process. It names files of the store,
 * so it must not be taken from a client on trust.
 *
 * @param format how the input's records were encoded
 */
public record Staged(String input, String format, Parsed lines) {
  void checkFits(Input<?> wanted) {
    if (!input.equals(wanted.name()) || !format.equals(InputFormat.of(wanted))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          A file was read for the input '%s' as %s, but the batch is for '%s' as %s. \
          None of the batch was accepted. Send its files again."""
              .formatted(input, format, wanted.name(), InputFormat.of(wanted)));
    }
  }
}
