package dev.deltaforge.launcher.description;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One process of a cluster.
 *
 * @param number its place among those of its role, from 1
 */
public record Daemon(Role role, int number, String host, int firstPort) {
  public String name() {
    return role + "-" + number;
  }

  public Map<String, Integer> ports() {
    Map<String, Integer> ports = new LinkedHashMap<>();
    role.ports().forEach(purpose -> ports.put(purpose, firstPort + ports.size()));
    return ports;
  }

  public int port(String purpose) {
    return ports().get(purpose);
  }

  public String address(String purpose) {
    return host + ":" + port(purpose);
  }

  @Override
  public String toString() {
    return name();
  }
}
