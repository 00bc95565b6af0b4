package dev.deltaforge.cli.command.operate;

import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.Jobs;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "deploy",
    header = "Give a store other code to run.",
    description = "The next run then rebuilds the tables from the kept input.")
public final class DeployCommand extends Subcommand {
  @Mixin JobOptions job;

  record Deployed(String pipeline, boolean changed) {}

  @Override
  public Integer call() {
    try (Store store = Store.open(Storage.at(job.store))) {
      JobCode code = Jobs.deploy(store, job.pipeline, job.jars, job.parameters);
      boolean changed = !code.identity().equals(store.head().job());
      return report(
          new Deployed(code.className(), changed),
          () ->
              "Deployed %s. %s"
                  .formatted(
                      job.pipeline,
                      changed
                          ? "The next run will be a full one."
                          : "It is the code that made the newest version."));
    }
  }
}
