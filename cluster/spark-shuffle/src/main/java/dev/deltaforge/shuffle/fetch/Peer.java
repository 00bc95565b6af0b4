package dev.deltaforge.shuffle.fetch;

import java.io.Serializable;
import org.apache.spark.storage.BlockManagerId;

/** An executor, and the address at which it serves blocks. */
public record Peer(String executor, String host, int port) implements Serializable {
  public static Peer of(BlockManagerId id) {
    return new Peer(id.executorId(), id.host(), id.port());
  }

  @Override
  public String toString() {
    return "executor %s on %s".formatted(executor, host);
  }
}
