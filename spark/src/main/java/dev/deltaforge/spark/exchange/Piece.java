package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.ShuffleBlock;
import java.io.Serializable;
import java.util.List;

/** All the bundles that one attempt sent to one shard of one stage. */
public record Piece(Name name, List<ShuffleBlock> bundles) {
  /** Is unique within an application, as the sending attempt's number is. */
  public record Name(long attempt, int stage, int shard) implements Serializable {}

  long bytes() {
    long bytes = 0;
    for (ShuffleBlock bundle : bundles) {
      bytes += bundle.size();
    }
    return bytes;
  }
}
