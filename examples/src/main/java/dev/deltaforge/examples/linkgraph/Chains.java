package dev.deltaforge.examples.linkgraph;

import static dev.deltaforge.api.reduce.Reducers.min;

import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.examples.webindex.Document;
import dev.deltaforge.examples.webindex.ParsedFetches;
import dev.deltaforge.examples.webindex.ParsedFetches.Answer;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Finds the page that each address stands for, by its redirects and then its canonical links. */
public final class Chains implements JobModule<Chains.Result> {
  /** The most fetched addresses in a chain. With {@code untilStable}, any site could stop runs. */
  private static final int LONGEST = 20;

  private static final String NOWHERE = "";

  /** Only a page that stands for itself is indexed, or has its links followed. */
  public record Result(Rows<Alias> aliases, Rows<Indexed> indexed, Rows<Link> links) {}

  /** An address that stands for another, or for none, as after a 404 or in a cycle of redirects. */
  public record Alias(String url, Optional<String> target) {}

  /** A page without {@code noindex}. */
  public record Indexed(String url, String fetchedAs, String title) {}

  /** A link, with the address that it leads to in the end. */
  public record Link(String target, String source, String anchor) {}

  /**
   * What one fetch says of its address. Of several spellings of an address, the first counts.
   *
   * @param lands its own address, that of its redirect, or {@link #NOWHERE}
   */
  record Stop(String fetchedAs, String url, String lands, Optional<Marks> page) {
    static Stop of(Document it) {
      Marks marks = new Marks(it.title(), it.canonical(), it.noindex());
      return new Stop(it.url(), it.address(), it.address(), Optional.of(marks));
    }

    static Stop of(Answer it) {
      String lands = it.status() / 100 == 2 ? it.address() : it.redirect().orElse(NOWHERE);
      return new Stop(it.url(), it.address(), lands, Optional.empty());
    }

    boolean redirects() {
      return !lands.equals(url) && !lands.equals(NOWHERE);
    }
  }

  record Marks(String title, Optional<String> canonical, boolean noindex) {}

  record Hop(String from, String to) {}

  record Written(String fetchedAs, Link link) {}

  @Override
  public Result define(Pipeline pipeline) {
    ParsedFetches.Result fetches = pipeline.include(ParsedFetches.class);
    Rows<Document> documents = fetches.crawl().documents();
    Keyed<String, Stop> stops =
        documents
            .map(Stop.class, Stop::of)
            .union(fetches.others().map(Stop.class, Stop::of))
            .groupBy(String.class, Stop::url)
            .reduce("addresses", min(Stop.class, stop -> stop));
    Keyed<String, Stop> pages = stops.filter((url, stop) -> stop.page().isPresent());

    Rows<Hop> redirects =
        stops
            .filter((url, stop) -> stop.redirects())
            .map(Hop.class, (url, stop) -> new Hop(url, stop.lands()));
    Keyed<String, String> landings = follow("follow redirects", stops, redirects, Stop::lands);
    Keyed<String, String> canonicals =
        follow("follow canonical links", pages, canonicalHops(pages, landings), Stop::url)
            // A page in a cycle of canonical links is still a page.
            .filter((url, end) -> !end.equals(NOWHERE) && !end.equals(url));

    Rows<Alias> aliases = aliases(landings, canonicals);
    Rows<Stop> originals =
        pages
            .leftJoin(
                "drop copies",
                canonicals,
                Original.class,
                (url, stop, other) -> new Original(stop, other.isEmpty()))
            .filter(Original::is)
            .map(Stop.class, Original::stop);
    return new Result(
        aliases,
        originals.flatMap(Indexed.class, Chains::index),
        links(documents, originals, aliases));
  }

  record Original(Stop stop, boolean is) {}

  /** Each chain's last stop says where it ends, and a round takes that one hop further back. */
  private static Keyed<String, String> follow(
      String name, Keyed<String, Stop> stops, Rows<Hop> hops, Function<Stop, String> ownEnd) {
    return stops
        .iterate(name, String.class)
        .start((url, stop) -> NOWHERE)
        .send(hops.groupBy(String.class, Hop::to), Hop::from, (end, hop) -> end)
        .gather(min(String.class, end -> end))
        .update((url, stop, end) -> end.orElse(ownEnd.apply(stop)))
        .rounds(LONGEST);
  }

  /** A canonical link counts if it leads to another page of the crawl, perhaps by redirects. */
  private static Rows<Hop> canonicalHops(
      Keyed<String, Stop> pages, Keyed<String, String> landings) {
    return pages
        .flatMap(
            Hop.class,
            (url, stop, out) ->
                stop.page().flatMap(Marks::canonical).map(to -> new Hop(url, to)).ifPresent(out))
        .groupBy(String.class, Hop::to)
        .join("land canonical links", landings, Hop.class, (hop, end) -> new Hop(hop.from(), end))
        .filter(hop -> !hop.from().equals(hop.to()));
  }

  private static Rows<Alias> aliases(
      Keyed<String, String> landings, Keyed<String, String> canonicals) {
    return landings
        .map(Hop.class, Hop::new)
        .groupBy(String.class, Hop::to)
        .leftJoin(
            "join the chains",
            canonicals,
            Hop.class,
            (hop, canonical) -> new Hop(hop.from(), canonical.orElse(hop.to())))
        .filter(hop -> !hop.from().equals(hop.to()))
        .map(
            Alias.class,
            hop -> new Alias(hop.from(), Optional.of(hop.to()).filter(to -> !to.equals(NOWHERE))));
  }

  private static void index(Stop stop, Consumer<Indexed> out) {
    stop.page()
        .filter(marks -> !marks.noindex())
        .ifPresent(marks -> out.accept(new Indexed(stop.url(), stop.fetchedAs(), marks.title())));
  }

  private static Rows<Link> links(
      Rows<Document> documents, Rows<Stop> originals, Rows<Alias> aliases) {
    return documents
        .filter(page -> !page.nofollow())
        .flatMap(Written.class, Chains::written)
        .groupBy(String.class, Written::fetchedAs)
        .semiJoin("links of originals", originals.groupBy(String.class, Stop::fetchedAs))
        .map(Link.class, Written::link)
        .groupBy(String.class, Link::target)
        .leftJoin(
            "resolve links", aliases.groupBy(String.class, Alias::url), Link.class, Chains::resolve)
        .filter(link -> !link.target().equals(NOWHERE) && !link.target().equals(link.source()));
  }

  private static void written(Document page, Consumer<Written> out) {
    String source = page.address();
    for (var link : page.links()) {
      out.accept(new Written(page.url(), new Link(link.target(), source, link.anchor())));
    }
  }

  private static Link resolve(Link link, Optional<Alias> alias) {
    return alias
        .map(it -> new Link(it.target().orElse(NOWHERE), link.source(), link.anchor()))
        .orElse(link);
  }
}
