package dev.deltaforge.connect.intake;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.client.Service;
import dev.deltaforge.connect.Connector;
import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.source.SourceProvider;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.Names;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes the connectors of sources.
 *
 * @param job declares the inputs
 * @param ingest returns what accepts batches. It outlasts them, since it remembers unchanged lines
 * @param workers returns what parses files at URLs, unless this process should
 * @param stores opens the store at a location, for one of its tables
 * @param settle brings the saved schemas up to date with a deployment that waits
 */
public record Sources(
    Store store,
    Supplier<JobCode> job,
    Supplier<Ingest> ingest,
    Supplier<Optional<Runner>> workers,
    Function<String, Service> stores,
    Runnable settle)
    implements Connector.Factory {
  /** The option that does what {@code submit --skip-revisits} does. */
  static final String SKIP_REVISITS = "skip_revisits";

  /** The option that does what {@code submit --ignore-table-log} does. */
  static final String IGNORE_TABLE_LOG = "ignore_table_log";

  @Override
  public void check(ConnectorSpec spec) {
    SourceProvider provider = providerOf(spec.url());
    require(
        spec.tables().size() <= 1 && spec.fields().isEmpty(),
        "A source has one input, and no choice of fields.");
    var unused = job.get().input(spec.tables().stream().findFirst());
    for (String option : spec.options().keySet()) {
      require(
          provider.options().contains(option),
          "This source has no option '%s'. %s"
              .formatted(option, Names.hint(option, new TreeSet<>(provider.options()))));
    }
    provider.check(spec);
  }

  @Override
  public Connector create(ConnectorConfig config) {
    return new SourceConnector(this, config);
  }

  /** The folder's provider comes last, and serves any URL. */
  SourceProvider providerOf(String url) {
    List<SourceProvider> all = new ArrayList<>();
    ServiceLoader.load(SourceProvider.class, SourceProvider.class.getClassLoader())
        .forEach(all::add);
    all.add(new TableSource.Provider(store, stores));
    all.add(new FolderSource.Provider(store));
    return all.stream().filter(it -> url.startsWith(it.prefix())).findFirst().orElseThrow();
  }
}
