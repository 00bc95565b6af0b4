package dev.deltaforge.formats.convert;

import dev.deltaforge.formats.convert.WarcCapture.Head;
import java.util.List;
import java.util.Optional;
import org.netpreserve.jwarc.MessageHeaders;

/** Recognizes answers that only ask the crawler to come again, and so say nothing of the page. */
final class TransientResponses {
  private static final List<String> QUOTAS =
      List.of("RateLimit-Remaining", "X-RateLimit-Remaining", "X-Rate-Limit-Remaining");

  private TransientResponses() {}

  /** Returns why this answer to a request for {@code url} is no definite one, if it is not. */
  static Optional<String> reasonOf(Head answer, String url) {
    MessageHeaders headers = answer.headers();
    int status = answer.status();
    if (Firewalls.haveMarked(headers)) {
      return Optional.of(Firewalls.REASON);
    } else if (status / 100 == 4 && status != 404 && status != 410 && isRateLimit(headers)) {
      return Optional.of("status " + status);
    } else if (status / 100 == 3 && status != 304) {
      return Redirects.doubtAbout(url, FetchFields.valuesOf(answer, "Location"));
    }
    return Optional.empty();
  }

  private static boolean isRateLimit(MessageHeaders headers) {
    return headers.first("Retry-After").isPresent()
        || QUOTAS.stream().anyMatch(name -> headers.contains(name, "0"));
  }
}
