package dev.deltaforge.formats.convert;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Pairs a request for anything but a page with a response that is not next to it, if one names the
 * other in {@code WARC-Concurrent-To}. It remembers only the last few thousand of each.
 */
final class DistantRequests {
  private static final int MOST_LINKS = 1 << 13;
  private static final int MOST_LINKS_OF_A_RECORD = 16;
  private static final String OWN = "WARC-Record-ID";
  private static final String OTHER = "WARC-Concurrent-To";

  /** By their links, the requests, and the responses that have been taken for a page's. */
  private final Map<Long, WarcRequest> requests = new LinkedHashMap<>();

  private final Map<Long, WarcRequest> responses = new LinkedHashMap<>();

  static boolean areLinked(WarcRecord request, WarcRecord response) {
    return !Collections.disjoint(
        linksOf(request, "", OWN, OTHER), linksOf(response, "", OTHER, OWN));
  }

  /** Throws if it is too late, since its response has given a line. */
  void add(WarcRecord request, String url, WarcRequest asked) throws IOException {
    if (asked.equals(WarcRequest.FOR_A_PAGE)) {
      return;
    }
    for (long link : linksOf(request, url, OWN, OTHER)) {
      if (responses.containsKey(link) && !asked.mayBeForThePage()) {
        throw new IOException(
            """
            it is the %s request of an earlier response, which would pass for the page. \
            Let each request come before its response, or next to it"""
                .formatted(asked.method()));
      }
      put(requests, link, asked);
    }
  }

  /** Returns {@link WarcRequest#NONE} if it has seen no such request. */
  WarcRequest requestOf(WarcRecord response, String url) {
    if (requests.isEmpty()) {
      return WarcRequest.NONE;
    }
    return linksOf(response, url, OTHER, OWN).stream()
        .map(requests::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(WarcRequest.NONE);
  }

  void takeForGet(WarcRecord response, String url) {
    linksOf(response, url, OTHER, OWN)
        .forEach(link -> put(responses, link, WarcRequest.FOR_A_PAGE));
  }

  /** Hashes the ids that these headers give of the request and of the response. */
  private static List<Long> linksOf(
      WarcRecord record, String url, String ofRequest, String ofResponse) {
    return Stream.concat(
            record.headers().all(ofRequest).stream().map(id -> "request " + id),
            record.headers().all(ofResponse).stream().map(id -> "response " + id))
        .limit(MOST_LINKS_OF_A_RECORD)
        .map(id -> Hashing.xxh3_64().hashCharsToLong(id + " " + url))
        .toList();
  }

  private static void put(Map<Long, WarcRequest> recent, long link, WarcRequest asked) {
    recent.put(link, asked);
    if (recent.size() > MOST_LINKS) {
      recent.remove(recent.keySet().iterator().next());
    }
  }
}
