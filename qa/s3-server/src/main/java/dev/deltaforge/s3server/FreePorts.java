package dev.deltaforge.s3server;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives tests the ports of servers that must be told theirs. Thread-safe.
 *
 * <p>A port that was found by binding port 0 can go to any socket before its server has started, or
 * while that restarts. These lie below the ports that the system and {@code deltaforge cluster}
 * pick. Each is claimed against other tests by holding the UDP port of the same number, for as long
 * as the JVM runs.
 */
public final class FreePorts {
  private static final int FIRST = 2_400;
  private static final int COUNT = 1_600;
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private FreePorts() {}

  public static synchronized int claim() {
    int start = ThreadLocalRandom.current().nextInt(COUNT);
    IOException last = null;
    for (int i = 0; i < COUNT; i++) {
      int port = FIRST + (start + i) % COUNT;
      try {
        // The claim comes first, or the probe could keep another test's server from its port.
        CLAIMS.add(new DatagramSocket(port));
        new ServerSocket(port).close();
        return port;
      } catch (IOException taken) {
        last = taken;
      }
    }
    throw new IllegalStateException(
        "No port from %d to %d is free.".formatted(FIRST, FIRST + COUNT - 1), last);
  }
}
