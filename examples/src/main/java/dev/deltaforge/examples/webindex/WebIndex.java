package dev.deltaforge.examples.webindex;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.reduce.Reducers.Tally;
import dev.deltaforge.examples.webindex.Tables.Domain;
import dev.deltaforge.examples.webindex.Tables.TopPage;
import dev.deltaforge.examples.webindex.Tables.TopTerm;
import java.util.List;

/**
 * Keeps the four {@link Tables} of a search engine's index equal to its crawl. {@link Extraction}
 * publishes three of them, and this class puts the fourth together.
 */
public final class WebIndex implements Job {
  @Override
  public void define(Pipeline pipeline) {
    Counts counts = pipeline.include(Extraction.class);
    var topPages = pipeline.include(TopPages.class);
    var topTerms = pipeline.include(TopTerms.class);
    pipeline.output("domains", domains(counts, topPages, topTerms), "domain");
  }

  /** Publishes the four tables of these pages, in a job that has more to do with them. */
  public static void publish(Pipeline pipeline, Rows<Page> pages) {
    Counts counts = Counts.of(pipeline, pages);
    pipeline.output("domains", domains(counts, TopPages.of(counts), TopTerms.of(counts)), "domain");
  }

  static Rows<Domain> domains(
      Counts counts, Keyed<String, List<TopPage>> topPages, Keyed<String, List<TopTerm>> topTerms) {
    Tally none = new Tally(0, 0);
    return Keyed.zip(
        "domains",
        List.of(
            counts.crawled(),
            counts.inlinks(),
            counts.referrers(),
            counts.topLinks(),
            topPages,
            topTerms),
        Domain.class,
        (domain, row) ->
            new Domain(
                domain,
                row.get(counts.crawled(), 0L),
                row.get(counts.inlinks(), none).count(),
                row.get(counts.inlinks(), none).sum(),
                row.get(counts.referrers(), 0L),
                row.get(counts.topLinks(), List.of()),
                row.get(topPages, List.of()),
                row.get(topTerms, List.of())));
  }
}
