package dev.deltaforge.formats.json;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.Optional;

/**
 * Stands for the checks of a job that cannot be loaded now. No line passes it, and none fails it.
 *
 * @param cause why the job cannot be loaded
 */
public record UnknownCheck(String cause) implements Input.Check<List<Object>> {
  /** Throws {@code UNAVAILABLE} if the input has such a check. */
  public static void refuseIn(Input<?> input) {
    if (input.keyCheck().orElse(null) instanceof UnknownCheck unknown) {
      throw unknown.refusal();
    }
  }

  @Override
  public Optional<String> apply(List<Object> key) {
    throw refusal();
  }

  private DeltaForgeException refusal() {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "None of the batch was accepted, since a job that must check it cannot be loaded. Send it again once that job loads, or another is live. "
            + cause);
  }
}
