package dev.deltaforge.examples.webindex;

import com.google.common.net.InternetDomainName;
import java.util.Optional;

/** Finds registrable domains by the Public Suffix List. */
public final class Domains {
  private static final int REMEMBERED_HOSTS = 1 << 16;
  private static final int LONGEST_NAME = 253;

  /** Each host has one slot, and takes it over. Threads may race, as entries are immutable. */
  private static final Known[] RECENT = new Known[REMEMBERED_HOSTS];

  private record Known(String host, String domain) {}

  private Domains() {}

  /** Returns the domain of {@code url}, or its host where that has none. */
  public static String of(String url) {
    // A normal form can itself lack a host: that of "http://::/" is "http://:/".
    Optional<Url> parsed = Url.parse(url);
    String host = parsed.isPresent() ? parsed.get().host() : "";
    int slot = Math.floorMod(host.hashCode(), REMEMBERED_HOSTS);
    Known known = RECENT[slot];
    if (known == null || !known.host().equals(host)) {
      known = new Known(host, ofHost(host));
      if (host.length() <= LONGEST_NAME) {
        RECENT[slot] = known;
      }
    }
    return known.domain();
  }

  private static String ofHost(String host) {
    try {
      return InternetDomainName.from(host).topPrivateDomain().toString();
    } catch (IllegalArgumentException | IllegalStateException noDomain) {
      return host;
    }
  }
}
