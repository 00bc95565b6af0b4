import static dev.deltaforge.api.reduce.Reducers.count;
import static dev.deltaforge.api.reduce.Reducers.min;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import java.util.List;

/**
 * A small index with ignored noise, a hot key, a ranking and a loop. {@code model.py} defines its
 * tables. A page is "words|links|noise".
 */
public final class Crawl implements Job {
  private static final int FAR = 6;

  record Fetch(String url, String page) {}

  record Seen(String url, List<String> words, List<String> links) {}

  record Text(String url, String text) {}

  record Link(String target, String source) {}

  record Term(String site, String term) {}

  record TermCount(String site, String term, long count) {}

  record Cited(@Descending long inlinks, String url) {}

  record Ranked(String site, int rank, String url, long inlinks) {}

  record Hops(String url, int hops) {}

  record About(int top, String prefix) {}

  @Override
  public void define(Pipeline job) {
    int top = job.parameters().integer("top");
    String prefix = job.parameters().string("prefix");
    var fetches = Input.of("pages", Fetch.class, "url").orderedBy("at");
    Rows<Seen> pages = job.input(fetches.readAs(Seen.class, fetch -> read(fetch, prefix)));
    Rows<Link> links =
        pages.flatMap(
            Link.class, (it, out) -> it.links().forEach(to -> out.accept(new Link(to, it.url()))));

    job.output("texts", pages.map(Text.class, Crawl::text), "url");
    job.output("links", links, "target");
    job.output("terms", terms(pages), "site");
    job.output("ranks", ranks(links, top), "site");
    job.output("hops", hops(pages, links), "url");
    job.output(
        "about",
        pages.groupAll().reduce("pages", count()).map(About.class, (all, n) -> new About(top, prefix)));
  }

  /** Another prefix is another function, which ignores the same noise. */
  private static Seen read(Fetch fetch, String prefix) {
    String[] parts = fetch.page().split("[|]");
    return new Seen(
        fetch.url(),
        split(parts[0]).stream().map(word -> prefix + word).toList(),
        split(parts[1]));
  }

  private static Text text(Seen page) {
    String text = String.join(" ", page.words());
    if (text.contains("poison")) {
      throw new IllegalArgumentException("This page is poison.");
    }
    return new Text(page.url(), text);
  }

  private static List<String> split(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split(" "));
  }

  private static String siteOf(String url) {
    return url.substring(0, url.indexOf('/'));
  }

  private static Rows<TermCount> terms(Rows<Seen> pages) {
    return pages
        .flatMap(
            Term.class,
            (it, out) -> it.words().forEach(word -> out.accept(new Term(siteOf(it.url()), word))))
        .groupBy(Term.class, term -> term)
        .reduce("count terms", count())
        .map(TermCount.class, (term, n) -> new TermCount(term.site(), term.term(), n));
  }

  private static Rows<Ranked> ranks(Rows<Link> links, int top) {
    return links
        .groupBy(String.class, Link::target)
        .reduce("count inlinks", count())
        .map(Cited.class, (url, n) -> new Cited(n, url))
        .groupBy(String.class, it -> siteOf(it.url()))
        .top(
            "rank",
            top,
            Cited.class,
            it -> it,
            Ranked.class,
            (site, rank, it) -> new Ranked(site, rank, it.url(), it.inlinks()));
  }

  private static Rows<Hops> hops(Rows<Seen> pages, Rows<Link> links) {
    Keyed<String, Integer> hops =
        pages
            .groupBy(String.class, Seen::url)
            .reduce("seeds", min(Integer.class, it -> it.url().endsWith("00") ? 0 : FAR))
            .iterate("follow links", Integer.class)
            .start((url, own) -> own)
            .send(links.groupBy(String.class, Link::source), Link::target, (n, link) -> n + 1)
            .gather(min(Integer.class, n -> n))
            .update((url, own, nearest) -> Math.min(own, nearest.orElse(FAR)))
            .untilStable(2 * FAR);
    return hops.filter((url, n) -> n < FAR).map(Hops.class, Hops::new);
  }
}
