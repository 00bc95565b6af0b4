package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.netpreserve.jwarc.MessageHeaders;

/** Knows the answers that a firewall gives in a site's place, by their makers' own markers. */
final class Firewalls {
  static final String REASON = "a firewall answered";

  /** No challenge is larger, so no larger page is searched. */
  static final int LARGEST_CHALLENGE = 64 << 10;

  /** Of Cloudflare, Amazon, Vercel, DataDome and Sucuri. Only their own answers have these. */
  private static final List<String> HEADERS =
      List.of(
          "CF-Mitigated", "X-Amzn-WAF-Action", "X-Vercel-Mitigated", "X-DD-B", "X-Sucuri-Block");

  private static final Predicate<String> HAS_TITLE = Pattern.compile("(?i)<title").asPredicate();

  /** A page that only writes about a marker has its angle bracket escaped, or lacks the header. */
  private static final List<Challenge> CHALLENGES =
      List.of(
          // Anubis
          new Challenge("Content-Type", page -> page.contains("<script id=\"anubis_challenge\"")),
          // Imperva, which also adds such a script to the site's own pages
          new Challenge(
              "X-Iinfo",
              page ->
                  page.contains("src=\"/_Incapsula_Resource?")
                      && page.toLowerCase(Locale.ROOT).contains("noindex")
                      && !HAS_TITLE.test(page)),
          // Sucuri
          new Challenge("X-Sucuri-ID", page -> page.contains(",sucuri_cloudproxy_js=")));

  /** A page that comes with this header, and whose text has a marker. */
  private record Challenge(String header, Predicate<String> hasMarker) {}

  private Firewalls() {}

  static boolean haveMarked(MessageHeaders headers) {
    return HEADERS.stream().anyMatch(name -> headers.first(name).isPresent());
  }

  static boolean isChallenge(MessageHeaders headers, byte[] html) {
    if (html.length > LARGEST_CHALLENGE) {
      return false;
    }
    String page = new String(html, ISO_8859_1);
    return CHALLENGES.stream()
        .anyMatch(it -> headers.first(it.header).isPresent() && it.hasMarker.test(page));
  }
}
