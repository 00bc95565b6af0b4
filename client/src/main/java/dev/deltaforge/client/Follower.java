package dev.deltaforge.client;

import com.fasterxml.jackson.databind.JsonNode;

/** Receives a table's changes. It hears of a step between versions whole, or not at all. */
public interface Follower {
  /** A row went. Under each key, the rows that went come before those that came. */
  void removed(JsonNode row);

  /** A row came. */
  void added(JsonNode row);

  /**
   * The changes so far lead exactly to {@code version}, which is the place to resume from.
   *
   * @return whether to go on following
   */
  boolean reached(long version);
}
