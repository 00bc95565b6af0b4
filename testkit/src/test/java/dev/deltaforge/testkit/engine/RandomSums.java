package dev.deltaforge.testkit.engine;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import java.math.BigDecimal;
import java.util.Random;

/**
 * Built-in sums of terms that have mixed scales, large weights, and subtotals that overflow a long.
 */
final class RandomSums implements Job {
  record Term(int id, int group, long whole, BigDecimal amount) {}

  record Total(int group, long whole, BigDecimal amount) {}

  record Counted(int group, long count, long whole) {}

  static Term anyTerm(Random random) {
    long whole = random.nextLong() >> (random.nextBoolean() ? random.nextInt(8) : 60);
    return new Term(
        random.nextInt(150),
        random.nextInt(1 + random.nextInt(20)),
        whole,
        BigDecimal.valueOf(whole, random.nextInt(4) - 1));
  }

  @Override
  public void define(Pipeline pipeline) {
    Rows<Term> terms = pipeline.input(Input.of("terms", Term.class, "id"));
    var groups = terms.map(Integer.class, Term::group).groupBy(Integer.class, it -> it);
    sum(pipeline, "once", terms);
    sum(
        pipeline,
        "weighted",
        terms
            .groupBy(Integer.class, Term::group)
            .join("repeat", groups, Term.class, (term, group) -> term));
  }

  private static void sum(Pipeline pipeline, String name, Rows<Term> terms) {
    // Each of these may overflow, but their union does not.
    Rows<Term> balanced =
        terms.union(
            terms
                .map(
                    Term.class,
                    it ->
                        new Term(it.id(), it.group(), (it.whole() >> 20) - it.whole(), it.amount()))
                .groupAll()
                .semiJoin("later " + name, terms.groupAll()));
    var byGroup = balanced.groupBy(Integer.class, Term::group);
    pipeline.output(
        name,
        byGroup.aggregate(
            "add " + name,
            Total.class,
            Reducers.sum(Term::whole),
            Reducers.decimalSum(Term::amount)),
        "group");
    pipeline.output(
        name + "_totals", byGroup.totals("total " + name, Counted.class, Term::whole), "group");
  }
}
