package dev.deltaforge.examples.linkgraph;

import static dev.deltaforge.api.reduce.Reducers.count;
import static dev.deltaforge.api.reduce.Reducers.presence;
import static dev.deltaforge.api.reduce.Reducers.sum;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.examples.webindex.Domains;

/** Gives PageRank to each domain that has a link to or from another. */
public final class Ranks implements JobModule<Keyed<String, Long>> {
  private static final long BASE = 150_000;

  /** With exact ranks, one new link would change them all. */
  private static final int SIGNIFICANT_BITS = 7;

  record Vote(String from, String to) {}

  record Share(String from, String to, long among) {}

  @Override
  public Keyed<String, Long> define(Pipeline pipeline) {
    Rows<Vote> votes =
        pipeline
            .include(Chains.class)
            .links()
            .map(Vote.class, link -> new Vote(Domains.of(link.source()), Domains.of(link.target())))
            .filter(vote -> !vote.from().equals(vote.to()))
            .distinct();
    Groups<String, Vote> byVoter = votes.groupBy(String.class, Vote::from);
    Rows<Share> shares =
        byVoter.join(
            "share out",
            byVoter.reduce("votes of each domain", count()),
            Share.class,
            (vote, among) -> new Share(vote.from(), vote.to(), among));
    return votes
        .map(String.class, Vote::from)
        .union(votes.map(String.class, Vote::to))
        .groupBy(String.class, domain -> domain)
        .reduce("linked domains", presence())
        .iterate("rank domains", Long.class)
        .start((domain, present) -> rounded(BASE))
        .send(shares.groupBy(String.class, Share::from), Share::to, (rank, it) -> rank / it.among())
        .gather(sum(share -> share))
        .update((domain, present, sum) -> rounded(BASE + sum.orElse(0L) * 85 / 100))
        .rounds(pipeline.parameters().integer("rank-rounds", 20));
  }

  /** Returns the middle of the rank's step. */
  private static long rounded(long rank) {
    long step = Long.highestOneBit(rank) >> (SIGNIFICANT_BITS - 1);
    return rank / step * step + step / 2;
  }
}
