package dev.deltaforge.client;

import static dev.deltaforge.store.json.Json.WIRE;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.IOException;

/** Reads answers. Decimals keep every digit, and a newer server's extra fields are ignored. */
final class Answers {
  private Answers() {}

  static <T> T read(byte[] answer, Class<T> type) {
    try {
      return WIRE.mapper().readValue(answer, type);
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "The answer is not a DeltaForge server's. Check the URL.", e);
    }
  }
}
