package dev.deltaforge.formats.convert;

import dev.deltaforge.formats.convert.WarcCapture.Head;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.netpreserve.jwarc.MessageHeaders;
import org.netpreserve.jwarc.URIs;

/** Recognizes answers that only ask the crawler to come again, and so say nothing of the page. */
final class TransientResponses {
  /** Cloudflare, Amazon, Vercel and DataDome mark the answers that they give in a site's place. */
  private static final List<String> FIREWALLS =
      List.of("CF-Mitigated", "X-Amzn-WAF-Action", "X-Vercel-Mitigated", "X-DD-B");

  private static final List<String> QUOTAS =
      List.of("RateLimit-Remaining", "X-RateLimit-Remaining", "X-Rate-Limit-Remaining");

  private TransientResponses() {}

  /** Returns why this answer to a request for {@code url} is no definite one, if it is not. */
  static Optional<String> reasonOf(Head answer, String url) {
    MessageHeaders headers = answer.headers();
    int status = answer.status();
    if (FIREWALLS.stream().anyMatch(name -> headers.first(name).isPresent())) {
      return Optional.of("a firewall answered");
    } else if (status / 100 == 4 && status != 404 && status != 410 && isRateLimit(headers)) {
      return Optional.of("status " + status);
    } else if (status / 100 == 3
        && headers.all("Location").stream().anyMatch(location -> leadsBack(url, location))) {
      return Optional.of("it redirects to itself");
    }
    return Optional.empty();
  }

  private static boolean isRateLimit(MessageHeaders headers) {
    return headers.first("Retry-After").isPresent()
        || QUOTAS.stream().anyMatch(name -> headers.contains(name, "0"));
  }

  private static boolean leadsBack(String url, String location) {
    String target = location.strip().split("#", 2)[0];
    // URI.resolve would drop the path's last segment for these two.
    if (target.isEmpty() || target.startsWith("?")) {
      return target.isEmpty() || url.equals(url.split("\\?", 2)[0] + target);
    }
    try {
      URI own = withPath(URIs.parseLeniently(url));
      return withPath(own.resolve(URIs.parseLeniently(target))).equals(own);
    } catch (IllegalArgumentException garbled) {
      return target.equals(url);
    }
  }

  private static URI withPath(URI uri) {
    return "".equals(uri.getRawPath()) && uri.getRawQuery() == null ? uri.resolve("/") : uri;
  }
}
