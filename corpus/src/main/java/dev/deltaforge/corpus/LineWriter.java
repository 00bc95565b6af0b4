package dev.deltaforge.corpus;

import java.time.Instant;

/** Spells out a page as one line of a batch: its HTML, or its deletion. */
final class LineWriter {
  private final Sites sites;
  private final Text out;
  private final PageWriter pages;

  LineWriter(Profile profile, Sites sites, Text out) {
    this.sites = sites;
    this.out = out;
    this.pages = profile.writer(sites, out);
  }

  void write(long page, Revision revision, Instant fetchedAt) {
    Address address = sites.addressOf(page);
    String origin = address.origin();
    out.raw("{\"url\":\"" + origin + address.path() + "\",\"fetched_at\":\"" + fetchedAt + "\",");
    if (revision.isLive()) {
      out.raw("\"html\":\"");
      pages.write(address, origin, revision);
      out.raw("\"}\n");
    } else {
      out.raw("\"deleted\":true}\n");
    }
  }
}
