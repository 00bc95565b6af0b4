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
  private static final String COPY = "copy-";

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public StoreIdentity {}

  public static StoreIdentity ofNewBackup() {
    return new StoreIdentity(COPY + UUID.randomUUID());
  }

  public static StoreIdentity ofPlainCopy(String facts) {
    return new StoreIdentity(COPY + from(facts));
  }

  /** Returns an identity on which all agree who know {@code facts}, which no other store has. */
  public static StoreIdentity from(String facts) {
    return new StoreIdentity(UUID.nameUUIDFromBytes(facts.getBytes(UTF_8)).toString());
  }

  /**
   * Returns whether this is a copy that was made since stores have identities. What an earlier
   * release saved without an identity belongs to no such copy.
   */
  public boolean isOfCopy() {
    return text.startsWith(COPY);
  }

  @Override
  public String toString() {
    return text;
  }
}
