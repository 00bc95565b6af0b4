package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;

/** Says that a try failed because something else went ahead of it, and is worth repeating. */
final class Overtaken extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  Overtaken(String by, String id, DeltaForgeException failure) {
    super(
        ErrorCode.UNAVAILABLE,
        "%s went ahead of this try at batch '%s'. Send it again, under the same id."
            .formatted(by, id),
        failure);
  }
}
