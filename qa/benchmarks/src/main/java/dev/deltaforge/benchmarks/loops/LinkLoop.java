package dev.deltaforge.benchmarks.loops;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import java.util.List;
import java.util.function.Consumer;

/** One loop over pages and their links: rounded PageRank if {@code bits} is given, or else hops. */
public final class LinkLoop implements Job {
  private static final long ONE = 1 << 20;
  private static final long BASE = ONE * 15 / 100;
  private static final long FAR = 1000;

  record Page(int id, boolean seed, List<Integer> links) {}

  record Link(int from, int to, int among) {}

  record Value(int id, long value) {}

  @Override
  public void define(Pipeline pipeline) {
    int bits = pipeline.parameters().integer("bits", 0);
    int rounds = pipeline.parameters().integer("rounds", 50);
    Rows<Page> pages = pipeline.input(Input.of("pages", Page.class, "id"));
    var links =
        pages
            .flatMap(Link.class, (page, out) -> linksOf(page, bits > 0, out))
            .groupBy(Integer.class, Link::from);
    var loop =
        pages
            .groupBy(Integer.class, Page::id)
            .reduce("pages", Reducers.sum(page -> page.seed() ? 0 : FAR))
            .iterate("loop", Long.class);
    Keyed<Integer, Long> values =
        bits > 0
            ? loop.start((id, any) -> ONE)
                .send(links, Link::to, (rank, link) -> rank / link.among())
                .gather(Reducers.sum(share -> share))
                .update((id, any, sum) -> rounded(BASE + sum.orElse(0L) * 85 / 100, bits))
                .rounds(rounds)
            : loop.start((id, own) -> own)
                .send(links, Link::to, (hops, link) -> hops + 1)
                .gather(Reducers.min(Long.class, hops -> hops))
                .update((id, own, hops) -> Math.min(own, hops.orElse(FAR)))
                .untilStable(rounds);
    pipeline.output("values", values.map(Value.class, Value::new), "id");
  }

  private static void linksOf(Page page, boolean isShared, Consumer<Link> out) {
    for (int to : page.links()) {
      out.accept(new Link(page.id(), to, isShared ? page.links().size() : 1));
    }
  }

  private static long rounded(long rank, int bits) {
    long step = Long.highestOneBit(rank) >> (bits - 1);
    return rank / step * step + step / 2;
  }
}
