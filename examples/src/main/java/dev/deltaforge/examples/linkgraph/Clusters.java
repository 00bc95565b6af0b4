package dev.deltaforge.examples.linkgraph;

import static dev.deltaforge.api.reduce.Reducers.min;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.examples.linkgraph.Chains.Indexed;
import dev.deltaforge.examples.webindex.ParsedFetches;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives each indexed page the first URL of its cluster: of the pages that it reaches through shared
 * {@link MinHash} bands, in any number of steps.
 */
public final class Clusters implements JobModule<Keyed<String, String>> {
  record Sketch(String url, List<Long> bands) {}

  record Member(long band, String url) {}

  record Edge(String from, String to) {}

  @Override
  public Keyed<String, String> define(Pipeline pipeline) {
    Rows<Indexed> indexed = pipeline.include(Chains.class).indexed();
    Groups<Long, Member> bands =
        pipeline
            .include(ParsedFetches.class)
            .crawl()
            .documents()
            .map(Sketch.class, page -> new Sketch(page.url(), MinHash.bandsOf(page.text())))
            .groupBy(String.class, Sketch::url)
            .join(
                "sketches of indexed pages",
                indexed.groupBy(String.class, Indexed::fetchedAs),
                Sketch.class,
                (sketch, page) -> new Sketch(page.url(), sketch.bands()))
            .flatMap(
                Member.class,
                (it, out) -> it.bands().forEach(band -> out.accept(new Member(band, it.url()))))
            .groupBy(Long.class, Member::band);

    // An edge to each band's first page connects as much as one to every other page would.
    Rows<Edge> toFirst =
        bands
            .join(
                "pair with the first",
                bands.reduce("first of each band", min(String.class, Member::url)),
                Edge.class,
                (member, first) -> new Edge(member.url(), first))
            .filter(edge -> !edge.from().equals(edge.to()))
            .distinct();
    Rows<Edge> edges = toFirst.flatMap(Edge.class, Clusters::connect);
    return edges
        .groupBy(String.class, Edge::from)
        .reduce("first neighbour", min(String.class, Edge::to))
        .iterate("spread the first URL", String.class)
        .start((url, nearest) -> nearest)
        .send(edges.groupBy(String.class, Edge::from), Edge::to, (label, edge) -> label)
        .gather(min(String.class, label -> label))
        .update((url, nearest, label) -> label.orElse(nearest))
        .untilStable(pipeline.parameters().integer("cluster-rounds", 100));
  }

  /** The first page also sends to itself, or its label would swing between the two. */
  private static void connect(Edge toFirst, Consumer<Edge> out) {
    out.accept(toFirst);
    out.accept(new Edge(toFirst.to(), toFirst.from()));
    out.accept(new Edge(toFirst.to(), toFirst.to()));
  }
}
