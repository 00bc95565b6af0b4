package dev.deltaforge.connect;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Secrets;
import dev.deltaforge.protocol.ConnectorSpec;
import java.io.Serializable;
import java.util.Optional;

/**
 * A connector's definition with its password. The password is never saved.
 *
 * @param password null if the environment has none for the definition's URLs
 */
public record ConnectorConfig(ConnectorSpec spec, String password) implements Serializable {
  private static final int LONGEST_MESSAGE = 2000;

  /** Returns an option of the definition. */
  public Optional<String> option(String name) {
    return Optional.ofNullable(spec.options().get(name));
  }

  /**
   * Returns a failure that may be logged and saved. A library's message may quote the password, and
   * so may a cause, so only the code, the cleaned message and the stack trace are kept.
   */
  public DeltaForgeException withoutPassword(Throwable failure) {
    ErrorCode code = ErrorCode.UNAVAILABLE;
    String message = "The %s '%s' failed: %s".formatted(spec.kind(), spec.name(), failure);
    if (failure instanceof DeltaForgeException known) {
      code = known.code();
      message = known.getMessage();
    }
    message = Secrets.mask(message, password, "***");
    var clean =
        new DeltaForgeException(
            code, message.substring(0, Math.min(message.length(), LONGEST_MESSAGE)));
    clean.setStackTrace(failure.getStackTrace());
    return clean;
  }

  @Override
  public String toString() {
    return spec.toString();
  }
}
