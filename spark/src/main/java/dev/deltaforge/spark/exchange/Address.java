package dev.deltaforge.spark.exchange;

import java.io.Serializable;

/** Where an executor listens. The one that replaces it may have the same host and port. */
public record Address(String executor, String host, int port) implements Serializable {
  /** Reads the form of {@link #toString}. */
  public static Address parse(String text) {
    int at = text.indexOf('@');
    int colon = text.lastIndexOf(':');
    return new Address(
        text.substring(0, at),
        text.substring(at + 1, colon),
        Integer.parseInt(text.substring(colon + 1)));
  }

  @Override
  public String toString() {
    return executor + "@" + host + ":" + port;
  }
}
