package dev.deltaforge.examples.webindex;

import com.google.common.net.InternetDomainName;

/** Finds registrable domains by the Public Suffix List. */
public final class Domains {
  private Domains() {}

  /** Returns the domain of {@code url}, or its host where that has none. */
  public static String of(String url) {
    // A normal form can itself lack a host: that of "http://::/" is "http://:/".
    return ofHost(Url.parse(url).map(Url::host).orElse(""));
  }

  private static String ofHost(String host) {
    try {
      return InternetDomainName.from(host).topPrivateDomain().toString();
    } catch (IllegalArgumentException | IllegalStateException noDomain) {
      return host;
    }
  }
}
