package dev.deltaforge.cli.command.operate;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.cli.terminal.TextTable;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.Deployer;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", header = "Create a store for a job.")
public final class InitCommand extends Subcommand {
  public static final int USUAL_PARTITIONS = 64;

  @Option(
      names = "--pipeline",
      paramLabel = "NAME",
      description = "A built-in job, such as webindex or wordcount, or a class in JAR.")
  Optional<String> pipeline = Optional.empty();

  @Mixin JobOptions job;
  @Mixin GroupOption group;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "The most tasks that can ever work at once. Default: ${DEFAULT-VALUE}.")
  int partitions = USUAL_PARTITIONS;

  record Created(
      String store, String pipeline, int partitions, List<String> inputs, List<String> tables) {}

  @Override
  public Integer call() {
    String name = job.bundle.jobOf(pipeline).orElse(null);
    require(name != null, "Give --pipeline NAME, or --sql FILE.");
    Deployer deployer = new Deployer(name, job.bundle.compiled(pipeline));
    try (Store store = withoutJob(job.storage())) {
      JobCode code = deployer.asFirst().deployTo(store);
      store.reserveSpace();
      Created created =
          new Created(
              store.storage().location(),
              code.className(),
              store.partitions(),
              code.graph().inputs().stream().map(Input::name).toList(),
              code.graph().tables().stream().map(Graph.Table::name).toList());
      return report(created, () -> describe(created));
    }
  }

  /** Makes the store, or takes over one that an interrupted {@code init} left without a job. */
  private Store withoutJob(Storage storage) {
    Store store;
    try {
      store = Store.open(storage);
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return Store.create(group.appliedTo(storage), partitions);
    }
    if (store.deployment().isPresent() || store.partitions() != partitions) {
      store.close();
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s is a store already, and was left as it is. To give it another job, use deploy."
              .formatted(job.store));
    }
    return store;
  }

  private String describe(Created created) {
    return "Created %s for %s.\n%sNext: deltaforge submit %s %sPATH..."
        .formatted(
            job.store,
            job.bundle.sql().map(Object::toString).orElseGet(pipeline::get),
            new TextTable("", "")
                .add("inputs", String.join(", ", created.inputs))
                .add("tables", String.join(", ", created.tables))
                .add("partitions", created.partitions),
            job.store,
            created.inputs.size() > 1 ? "--input " + created.inputs.get(0) + " " : "");
  }
}
