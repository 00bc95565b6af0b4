package dev.deltaforge.engine.exchange;

import dev.deltaforge.store.sorted.Digest;
import java.io.Serializable;
import java.util.BitSet;

/** What went into one channel, and the lanes that it went to. */
public record Sent(Digest digest, BitSet lanes) implements Serializable {
  public static final Sent NOTHING = new Sent(Digest.EMPTY, new BitSet());

  public Sent plus(Sent other) {
    BitSet both = (BitSet) lanes.clone();
    both.or(other.lanes);
    return new Sent(digest.plus(other.digest), both);
  }
}
