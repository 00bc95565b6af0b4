package dev.deltaforge.store.metadata;

import dev.deltaforge.store.log.SavedJson;
import java.util.Set;
import java.util.UUID;

/**
 * Tells a repeat of a request from another request under the same id. The keys are asked for only
 * if the request is refused or its id has a refusal, so they may be costly to compute.
 */
public interface RequestKeys {
  /** Returns the keys under which a refusal of this request is kept. */
  Set<String> own();

  /** Returns the keys of requests that this one includes. Their refusal refuses this one too. */
  default Set<String> included() {
    return Set.of();
  }

  /**
   * Returns the keys that only the copies of this call share. Any answer that blames the caller is
   * final for them, also one that asks for a new call.
   */
  default Set<String> ofCall() {
    return Set.of();
  }

  /** Returns the key of a request that these strings, numbers and lists describe. */
  static String keyOf(Object... description) {
    return UUID.nameUUIDFromBytes(SavedJson.write(description)).toString();
  }

  /** Returns the keys of a request that has only one description. */
  static RequestKeys of(Object... description) {
    return () -> Set.of(keyOf(description));
  }
}
