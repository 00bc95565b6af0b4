package dev.deltaforge.worker.link;

import java.io.Serializable;

/** Where a worker listens. The process that replaces it has the same address. */
public record Address(String host, int port) implements Serializable {
  /** Reads what {@link #toString} returns, or throws an {@link IllegalArgumentException}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    return new Address(
        text.substring(0, Math.max(0, colon)), Integer.parseInt(text.substring(colon + 1)));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
