package dev.deltaforge.connect.deliver;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.connect.Connector;
import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.sink.SinkProvider;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.Names;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Makes the connectors of sinks.
 *
 * @param workers runs the tasks of large steps beside the runs
 * @param job a runner needs one, although none of its code is run
 * @param largeBytes a step that reads at least so much of the store goes to the workers
 */
public record Sinks(Store store, Supplier<Runner> workers, Supplier<JobCode> job, long largeBytes)
    implements Connector.Factory {
  /** The option for the most connections that write at once. */
  private static final String WRITERS = "writers";

  /** The option with which a sink takes over what another store's sink has made. */
  private static final String OWNER = "owner";

  /** About 300,000 rows, which the leader sends sooner than a stage would wait for its turn. */
  private static final long LARGE_BYTES = 4 << 20;

  public Sinks(Store store, Supplier<Runner> workers, Supplier<JobCode> job) {
    this(store, workers, job, LARGE_BYTES);
  }

  @Override
  public void check(ConnectorSpec spec) {
    SinkProvider provider = SinkAddress.providerOf(spec.url());
    Set<String> known = new TreeSet<>(provider.options());
    known.addAll(List.of(WRITERS, OWNER));
    for (String option : spec.options().keySet()) {
      require(
          known.contains(option),
          "This sink has no option '%s'. %s".formatted(option, Names.hint(option, known)));
    }
    require(
        writersOf(spec).matches("[1-9]\\d{0,3}"),
        "The option 'writers' is a number from 1 to 9999.");
    require(
        ownerOf(spec).matches("[a-z][a-z0-9_-]{0,48}"),
        "The option 'owner' is the owner of another sink, such as search-0a1b2c3d.");
    require(
        spec.tables().isEmpty() || spec.tables().containsAll(spec.fields().keySet()),
        "Fields are chosen for a table that is not among the sink's.");
    provider.check(spec);
    Version head = store.head();
    if (head.number() > 0) {
      StepPlanner.tablesOf(spec, head).forEach(table -> StepPlanner.shapeOf(spec, table));
    }
  }

  @Override
  public Connector create(ConnectorConfig config) {
    ConnectorSpec spec = config.spec();
    return new SinkConnector(
        this, new SinkAddress(config, ownerOf(spec)), Integer.parseInt(writersOf(spec)));
  }

  private String ownerOf(ConnectorSpec spec) {
    return spec.options().getOrDefault(OWNER, spec.name() + "-" + store.id().substring(0, 8));
  }

  private static String writersOf(ConnectorSpec spec) {
    return spec.options().getOrDefault(WRITERS, "8");
  }
}
