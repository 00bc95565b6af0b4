package dev.deltaforge.testkit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.testkit.sample.Contents;
import dev.deltaforge.testkit.sample.Fault;
import dev.deltaforge.testkit.sample.Search;
import dev.deltaforge.testkit.sample.Simpler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The search for a history of changes after which a job differs from a rerun. */
record Histories(JobUnderTest job, List<RandomInput> inputs)
    implements Search<List<Histories.Line>> {
  private static final int RUNS = 4;
  private static final int MOST_CHANGES = 12;

  /** A change to an input, and the run that publishes it. */
  record Line(int run, String input, Change change) {}

  @Override
  public List<Line> draw(Random random) {
    List<Line> history = new ArrayList<>();
    for (RandomInput source : inputs) {
      List<Record> earlier = new ArrayList<>();
      for (int run = 0; run < RUNS; run++) {
        for (int left = random.nextInt(MOST_CHANGES + 1); left > 0; left--) {
          Change change = source.draw(random, earlier);
          earlier.add(change.record());
          history.add(new Line(run, source.input().name(), change));
        }
      }
    }
    return history;
  }

  @Override
  public Optional<Fault> test(List<Line> history) {
    try (JobDriver driver = JobDriver.of(job)) {
      for (List<Line> run : byRun(history)) {
        run.stream()
            .collect(groupingBy(Line::input, TreeMap::new, mapping(Line::change, toList())))
            .forEach(driver::submit);
        driver.runApproving();
        driver.checkAgainstRerun();
      }
      return Optional.empty();
    } catch (AssertionError differs) {
      return Optional.of(new Fault("inexact", differs.getMessage(), null));
    } catch (DeltaForgeException e) {
      return Optional.of(
          switch (e.code()) {
            case NON_DETERMINISTIC, AUDIT_FAILED -> new Fault("inexact", e.getMessage(), null);
            case USER_CODE, BAD_INPUT -> new Fault(e.code().name(), e.getMessage(), e.getCause());
            default -> throw e;
          });
    }
  }

  @Override
  public Stream<List<Line>> simpler(List<Line> history) {
    return Stream.concat(Simpler.shorter(history), Simpler.inOneElement(history, this::simpler));
  }

  @Override
  public String show(List<Line> history) {
    return byRun(history).stream()
        .map(run -> run.stream().map(Histories::show).collect(joining()) + "run")
        .collect(joining("\n"));
  }

  private Stream<Line> simpler(Line line) {
    return Simpler.than(line.change.record())
        .map(
            record ->
                new Line(
                    line.run,
                    line.input,
                    new Change(record, line.change.deleted(), line.change.order())));
  }

  private static String show(Line line) {
    return "%s %s %s%s\n"
        .formatted(
            line.change.deleted() ? "delete" : "upsert",
            line.input,
            Contents.of(line.change.record()),
            line.change.order().map(value -> " at " + value).orElse(""));
  }

  private static List<List<Line>> byRun(List<Line> history) {
    return List.copyOf(
        history.stream().collect(groupingBy(Line::run, TreeMap::new, toList())).values());
  }
}
