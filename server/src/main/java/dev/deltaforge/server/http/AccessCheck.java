package dev.deltaforge.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Header;
import io.javalin.http.UnauthorizedResponse;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Decides who may ask. With tokens, the token decides. Without, the server is on loopback and
 * trusts this machine's programs, but not the web pages that its browser has open.
 */
public final class AccessCheck {
  private static final String BEARER = "Bearer ";
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  private final Tokens tokens;
  private final String ownHost;

  AccessCheck(Tokens tokens, String ownHost) {
    this.tokens = tokens;
    this.ownHost = ownHost;
  }

  void check(Context request, AccessRole needed) {
    if (tokens.isEmpty()) {
      refuseOtherSites(request);
      AccessRole.ADMIN.grantTo(request);
    } else if (needed != AccessRole.ANYONE) {
      requireToken(request, needed);
    }
  }

  private void requireToken(Context request, AccessRole needed) {
    String header = request.header(Header.AUTHORIZATION);
    AccessRole held =
        header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
            ? tokens.roleOf(header.substring(BEARER.length()).strip())
            : AccessRole.ANYONE;
    if (held == AccessRole.ANYONE) {
      request.header(Header.WWW_AUTHENTICATE, "Bearer");
      throw new UnauthorizedResponse(
          "This server needs a valid bearer token. Clients read it from DELTAFORGE_TOKEN.");
    }
    if (held.compareTo(needed) < 0) {
      throw new ForbiddenResponse(
          "This request needs the token that the server has in %s.".formatted(needed.variable()));
    }
    held.grantTo(request);
  }

  private void refuseOtherSites(Context request) {
    // A page whose own name has been pointed at 127.0.0.1 still sends that name.
    String host = request.header(Header.HOST);
    if (host != null
        && !LOOPBACK.matcher(host).matches()
        && !request.req().getServerName().equalsIgnoreCase(ownHost)) {
      throw new ForbiddenResponse(
          "A server without tokens answers only to localhost, not to '%s'.".formatted(host));
    }
    String origin = request.header(Header.ORIGIN);
    String site = request.header("Sec-Fetch-Site");
    boolean foreignOrigin = origin != null && !origin.equals(request.scheme() + "://" + host);
    boolean foreignSite = site != null && site.endsWith("-site") && !request.path().equals("/");
    if (foreignOrigin || foreignSite) {
      throw new ForbiddenResponse("A server without tokens does not answer other sites' pages.");
    }
  }

  /** The bearer tokens that a server knows. Once it has any, a role is granted only by a token. */
  public static final class Tokens {
    private final Map<AccessRole, byte[]> byRole = new EnumMap<>(AccessRole.class);

    public Tokens(Map<String, String> environment) {
      for (AccessRole role : EnumSet.range(AccessRole.READ, AccessRole.ADMIN)) {
        String token = environment.getOrDefault(role.variable(), "").strip();
        if (!token.isEmpty()) {
          byRole.put(role, token.getBytes(UTF_8));
        }
      }
    }

    /** Returns the token that an upload needs at least, or no bytes if there is none. */
    public byte[] ofWriters() {
      return byRole
          .getOrDefault(AccessRole.WRITE, byRole.getOrDefault(AccessRole.ADMIN, new byte[0]))
          .clone();
    }

    boolean isEmpty() {
      return byRole.isEmpty();
    }

    /** Returns the token's highest role, in a time that depends only on the token's own length. */
    AccessRole roleOf(String token) {
      byte[] offered = token.getBytes(UTF_8);
      AccessRole highest = AccessRole.ANYONE;
      for (Map.Entry<AccessRole, byte[]> known : byRole.entrySet()) {
        if (MessageDigest.isEqual(offered, known.getValue())) {
          highest = known.getKey();
        }
      }
      return highest;
    }
  }
}
