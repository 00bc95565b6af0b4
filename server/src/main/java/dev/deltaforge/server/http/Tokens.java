package dev.deltaforge.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;

/** The bearer tokens that a server knows. Once it has any, a role is granted only by a token. */
public final class Tokens {
  private final Map<Role, byte[]> byRole = new EnumMap<>(Role.class);

  public Tokens(Map<String, String> environment) {
    for (Role role : EnumSet.range(Role.READ, Role.ADMIN)) {
      String token = environment.getOrDefault(role.variable(), "").strip();
      if (!token.isEmpty()) {
        byRole.put(role, token.getBytes(UTF_8));
      }
    }
  }

  boolean isEmpty() {
    return byRole.isEmpty();
  }

  /** Returns the token's highest role, in a time that depends only on the token's own length. */
  Role roleOf(String token) {
    byte[] offered = token.getBytes(UTF_8);
    Role highest = Role.ANYONE;
    for (Map.Entry<Role, byte[]> known : byRole.entrySet()) {
      if (MessageDigest.isEqual(offered, known.getValue())) {
        highest = known.getKey();
      }
    }
    return highest;
  }
}
