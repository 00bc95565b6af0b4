package dev.deltaforge.examples.linkgraph;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;

/**
 * Keeps what a search engine should index of a crawl. Links follow redirects and canonical links,
 * {@code noindex} is obeyed, near-duplicates form clusters, and domains get PageRank.
 */
public final class LinkGraph implements Job {
  /** A page to index, and the first URL among its near-duplicates. */
  public record Entry(String url, String title, String cluster) {}

  /** A domain's PageRank, in millionths. One that nobody links to has about 150,000. */
  public record DomainRank(String domain, long rank) {}

  @Override
  public void define(Pipeline pipeline) {
    Chains.Result chains = pipeline.include(Chains.class);
    Rows<Entry> entries =
        chains
            .indexed()
            .groupBy(String.class, Chains.Indexed::url)
            .leftJoin(
                "add clusters",
                pipeline.include(Clusters.class),
                Entry.class,
                (page, cluster) -> new Entry(page.url(), page.title(), cluster.orElse(page.url())));
    pipeline.output("documents", entries, "url");
    pipeline.output("aliases", chains.aliases(), "url");
    pipeline.output("links", chains.links(), "target", "source");
    pipeline.output(
        "ranks", pipeline.include(Ranks.class).map(DomainRank.class, DomainRank::new), "domain");
  }
}
