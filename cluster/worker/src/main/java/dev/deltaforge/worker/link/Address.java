package dev.deltaforge.worker.link;

import java.io.Serializable;

/** Where a worker listens. The process that replaces it has the same address. */
public record Address(String host, int port) implements Serializable {
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
