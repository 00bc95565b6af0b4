package dev.deltaforge.examples.webindex;

import dev.deltaforge.api.Rows;

/**
 * A crawl's pages, parsed once and saved, so that no change of a later step parses one again.
 *
 * @param links those of all the documents, weighted as in the table {@code inlinks}
 */
public record Crawl(Rows<Document> documents, Rows<Link> links) {
  static Crawl of(Rows<Document> parsed) {
    Rows<Document> documents = parsed.saved("parsed pages");
    return new Crawl(
        documents,
        documents.flatMap(
            Link.class,
            (it, out) -> Page.linksOf(it.url(), Domains.of(it.url()), it.links()).forEach(out)));
  }
}
