package dev.deltaforge.store.model;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.zset.Digest;
import java.io.Serializable;

/**
 * An output table in one version. Each row of its set is the partition that its first field routes
 * to, then all its fields. A row's weight is how often it occurs.
 */
public record Table(String name, Shape.Struct shape, int keyFields, Digest digest)
    implements Serializable {
  private static final String SET_PREFIX = "table/";

  /** Returns the name of the set that holds the table {@code name}. */
  public static String setOf(String name) {
    return SET_PREFIX + name;
  }

  /** Returns whether the set holds a table. */
  public static boolean isSet(String set) {
    return set.startsWith(SET_PREFIX);
  }
}
