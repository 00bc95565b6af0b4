package dev.deltaforge.examples.linkgraph;

import static dev.deltaforge.api.reduce.Reducers.min;

import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.examples.webindex.Document;
import dev.deltaforge.examples.webindex.ParsedFetches;
import dev.deltaforge.examples.webindex.ParsedFetches.Answer;
import dev.deltaforge.examples.webindex.Requested;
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
   * What one fetch says of its address. Of several spellings of an address, the least counts.
   *
   * @param isBlank an error, or a redirect to another spelling, hides nothing
   * @param isOddlySpelt crawlers request an address in its normal form, so that is the fresher
   * @param lands its own address, that of its redirect, or {@link #NOWHERE}
   */
  record Stop(
      boolean isBlank,
      boolean isOddlySpelt,
      String fetchedAs,
      String url,
      String lands,
      Optional<Marks> page) {
    static Stop of(Document it) {
      String url = Requested.form(it.address());
      Marks marks = new Marks(it.title(), it.canonical().map(Requested::form), it.noindex());
      return new Stop(false, !url.equals(it.url()), it.url(), url, url, Optional.of(marks));
    }

    static Stop of(Answer it) {
      String url = Requested.form(it.address());
      boolean isFile = it.status() / 100 == 2;
      String lands = isFile ? url : it.redirect().map(Requested::form).orElse(NOWHERE);
      boolean isBlank = lands.equals(NOWHERE) || (!isFile && lands.equals(url));
      return new Stop(isBlank, !url.equals(it.url()), it.url(), url, lands, Optional.empty());
    }

    boolean redirects() {
      return !lands.equals(url) && !lands.equals(NOWHERE);
    }
  }

  record Marks(String title, Optional<String> canonical, boolean noindex) {}

  record Hop(String from, String to) {}

  record Written(String fetchedAs, Placed link) {}

  /** A link, and its number on its page. */
  record Placed(int place, Link link) {}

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
        .map(Placed.class, Written::link)
        .groupBy(String.class, it -> it.link().target())
        .leftJoin(
            "resolve links",
            aliases.groupBy(String.class, Alias::url),
            Placed.class,
            Chains::resolve)
        .filter(
            it ->
                !it.link().target().equals(NOWHERE)
                    && !it.link().target().equals(it.link().source()))
        // Several links of a page may end at one address.
        .groupBy(Hop.class, it -> new Hop(it.link().source(), it.link().target()))
        .reduce("first link to each end", min(Placed.class, it -> it))
        .map(Link.class, (hop, first) -> first.link());
  }

  private static void written(Document page, Consumer<Written> out) {
    String source = Requested.form(page.address());
    int place = 0;
    for (var it : page.links()) {
      Link link = new Link(Requested.form(it.target()), source, it.anchor());
      out.accept(new Written(page.url(), new Placed(place++, link)));
    }
  }

  private static Placed resolve(Placed written, Optional<Alias> alias) {
    Link link = written.link();
    String end = alias.map(it -> it.target().orElse(NOWHERE)).orElse(link.target());
    return new Placed(written.place(), new Link(end, link.source(), link.anchor()));
  }
}
