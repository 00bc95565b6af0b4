package dev.deltaforge.guard;

import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLParameters;

/** Describes the JDK's HTTP clients that a job holds, for modules that know nothing of HTTP. */
public final class HttpClients {
  private HttpClients() {}

  /**
   * Returns the settings that have a say in a client's answers, or nothing if they cannot be
   * listed. Defaults are left out, since stores have recorded the hash of a client without
   * settings.
   */
  public static Optional<List<Object>> settingsOf(Object httpClient) {
    HttpClient client = (HttpClient) httpClient;
    if (client.proxy().isPresent()
        || client.cookieHandler().isPresent()
        || client.authenticator().isPresent()
        || !tlsOf(client).equals(Plain.TLS)) {
      return Optional.empty();
    }
    List<Object> settings = new ArrayList<>(List.of(client.followRedirects(), client.version()));
    settings.removeAll(List.of(HttpClient.Redirect.NEVER, HttpClient.Version.HTTP_2));
    client.connectTimeout().map(Object::toString).ifPresent(settings::add);
    return Optional.of(settings);
  }

  /** A context is compared by identity, since it does not tell whom it trusts. */
  private static List<Object> tlsOf(HttpClient client) {
    SSLParameters tls = client.sslParameters();
    return Arrays.asList(
        client.sslContext(),
        Arrays.toString(tls.getProtocols()),
        Arrays.toString(tls.getCipherSuites()),
        Arrays.toString(tls.getApplicationProtocols()),
        tls.getServerNames(),
        tls.getEndpointIdentificationAlgorithm(),
        tls.getAlgorithmConstraints());
  }

  /**
   * The TLS settings of a client that was given none, which are found only once they are needed.
   */
  private static final class Plain {
    static final List<Object> TLS = tlsOf(HttpClient.newHttpClient());
  }
}
