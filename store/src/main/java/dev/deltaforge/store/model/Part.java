package dev.deltaforge.store.model;

import dev.deltaforge.store.sorted.Segment;
import java.io.Serializable;

/**
 * Some consecutive lines of a batch. Their keys and fingerprints are kept apart from their bodies,
 * so that a run reads only the bodies that changed.
 *
 * @param rawBytes the size of its records before compression
 */
public record Part(Segment index, Segment bodies, long rawBytes) implements Serializable {
  public long lines() {
    return index.entries();
  }
}
