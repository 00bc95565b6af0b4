package dev.deltaforge.guard;

import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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
        || client.authenticator().isPresent()) {
      return Optional.empty();
    }
    List<Object> settings = new ArrayList<>(List.of(client.followRedirects(), client.version()));
    settings.removeAll(List.of(HttpClient.Redirect.NEVER, HttpClient.Version.HTTP_2));
    return Optional.of(settings);
  }
}
