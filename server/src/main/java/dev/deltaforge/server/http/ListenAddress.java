package dev.deltaforge.server.http;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.server.http.AccessCheck.Tokens;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Where a server listens, and for whom. One that is open to the network cannot be made.
 *
 * @param port 0 for any free one
 * @param advertised the host at which other processes call it, if that is another
 */
public record ListenAddress(
    String host, int port, Tokens tokens, Optional<Tls> tls, Optional<String> advertised) {
  /** A PKCS #12 file with the server's key and certificates. */
  public record Tls(Path keystore, String password) {
    @Override
    public String toString() {
      return keystore.toString();
    }
  }

  public ListenAddress {
    advertised = advertised.map(ListenAddress::callable);
    Usage.require(port >= 0 && port <= 0xFFFF, "There is no port %d.".formatted(port));
    Usage.require(
        resolve(host).isLoopbackAddress() || !tokens.isEmpty(),
        "Will not listen on %s without tokens, since other machines can reach it. Set %s, %s or %s."
            .formatted(
                host,
                AccessRole.READ.variable(),
                AccessRole.WRITE.variable(),
                AccessRole.ADMIN.variable()));
  }

  String url(int boundPort) {
    String name =
        callable(
            advertised.orElseGet(() -> resolve(host).isAnyLocalAddress() ? machineName() : host));
    return "%s://%s:%s"
        .formatted(
            tls.isPresent() ? "https" : "http",
            name.contains(":") ? "[" + name + "]" : name,
            boundPort);
  }

  /** Java's HTTP client calls no name with an underscore, as containers have, but its address. */
  private static String callable(String name) {
    if (!name.contains("_")) {
      return name;
    }
    try {
      return InetAddress.getByName(name).getHostAddress();
    } catch (UnknownHostException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Others cannot call '%s', since it has an underscore. Give its address to --advertise."
              .formatted(name),
          e);
    }
  }

  private static String machineName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException nameless) {
      return "localhost";
    }
  }

  private static InetAddress resolve(String host) {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "Cannot listen on '%s': no such host.".formatted(host), e);
    }
  }
}
