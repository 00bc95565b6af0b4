package dev.deltaforge.store.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.UUID;

/**
 * Tells a store from every other: also from its backups, its restores and the plain copies of its
 * files, and from a store that was made at its path. It is no secret, and is saved as a string.
 */
public record StoreIdentity(@JsonValue String text) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public StoreIdentity {}

  public static StoreIdentity random() {
    return new StoreIdentity(UUID.randomUUID().toString());
  }

  /** Returns an identity on which all agree who know {@code facts}, which no other store has. */
  public static StoreIdentity from(String facts) {
    return new StoreIdentity(UUID.nameUUIDFromBytes(facts.getBytes(UTF_8)).toString());
  }

  @Override
  public String toString() {
    return text;
  }
}
