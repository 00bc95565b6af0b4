package dev.deltaforge.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.ForbiddenResponse;
import io.javalin.http.UnauthorizedResponse;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.NetworkConnector;
import org.eclipse.jetty.server.Request;

/**
 * Decides who may ask. With tokens, the token decides. Without, the server is on loopback and
 * trusts its own user's programs, but not the web pages that a browser has open.
 */
public final class AccessCheck {
  private static final String BEARER = "Bearer ";
  private static final String OF_OWN_USER = "deltaforge.own-user";
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  private final Tokens tokens;
  private final String ownHost;
  private final AnonymousConnections anonymous;

  AccessCheck(Tokens tokens, String ownHost, AnonymousConnections anonymous) {
    this.anonymous = anonymous;
    this.tokens = tokens;
    this.ownHost = ownHost;
  }

  /** Returns the role that a request holds, or throws if it may not be answered. */
  AccessRole check(Request request, AccessRole needed) {
    if (tokens.isEmpty()) {
      refuseOtherSites(request);
    }
    AccessRole held = needed;
    if (needed != AccessRole.ANYONE) {
      held = tokens.isEmpty() ? requireOwnUser(request, needed) : requireToken(request, needed);
    }
    anonymous.passed(request, held);
    return held;
  }

  /** Returns whether a check may have to read the system's table of all sockets. */
  boolean mayBeSlow(Request request) {
    return tokens.isEmpty() && hasUnknownUser(request.getConnectionMetaData());
  }

  /** The warm-up's requests come from this process, by no network. */
  private static boolean hasUnknownUser(ConnectionMetaData connection) {
    return connection.getConnector() instanceof NetworkConnector
        && connection.getAttribute(OF_OWN_USER) == null;
  }

  /** Returns the role of a program on this machine whose user the system does not tell. */
  static AccessRole ofAnyLocalUser(AccessRole needed) {
    if (needed == AccessRole.ADMIN) {
      throw new ForbiddenResponse(
          """
          This system does not say which user is asking, so this request needs a token. Start the \
          server with one in %s, and give it to clients in DELTAFORGE_TOKEN."""
              .formatted(needed.variable()));
    }
    return AccessRole.WRITE;
  }

  private static AccessRole requireOwnUser(Request request, AccessRole needed) {
    ConnectionMetaData connection = request.getConnectionMetaData();
    if (hasUnknownUser(connection)) {
      if (!SocketOwners.areKnown()) {
        return ofAnyLocalUser(needed);
      }
      if (!SocketOwners.isOwnUser(
          (InetSocketAddress) connection.getRemoteSocketAddress(),
          (InetSocketAddress) connection.getLocalSocketAddress())) {
        throw new ForbiddenResponse(
            "A server without tokens answers only its own user. Start it with tokens for others.");
      }
      connection.setAttribute(OF_OWN_USER, true);
    }
    return AccessRole.ADMIN;
  }

  private AccessRole requireToken(Request request, AccessRole needed) {
    String header = request.getHeaders().get(HttpHeader.AUTHORIZATION);
    AccessRole held =
        header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
            ? tokens.roleOf(header.substring(BEARER.length()).strip())
            : AccessRole.ANYONE;
    if (held == AccessRole.ANYONE) {
      throw new UnauthorizedResponse(
          "This server needs a valid bearer token. Clients read it from DELTAFORGE_TOKEN.");
    }
    if (held.compareTo(needed) < 0) {
      throw new ForbiddenResponse(
          "This request needs the token that the server has in %s.".formatted(needed.variable()));
    }
    return held;
  }

  private void refuseOtherSites(Request request) {
    // A page whose own name has been pointed at 127.0.0.1 still sends that name.
    String host = request.getHeaders().get(HttpHeader.HOST);
    if (host != null
        && !LOOPBACK.matcher(host).matches()
        && !Request.getServerName(request).equalsIgnoreCase(ownHost)) {
      throw new ForbiddenResponse(
          "A server without tokens answers only to localhost, not to '%s'.".formatted(host));
    }

    HttpURI uri = request.getHttpURI();
    String origin = request.getHeaders().get(HttpHeader.ORIGIN);
    String site = request.getHeaders().get("Sec-Fetch-Site");
    boolean foreignOrigin = origin != null && !origin.equals(uri.getScheme() + "://" + host);
    boolean foreignSite = site != null && site.endsWith("-site") && !uri.getPath().equals("/");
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
