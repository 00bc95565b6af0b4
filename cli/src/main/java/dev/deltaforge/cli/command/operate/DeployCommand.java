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
    description =
        "The old job goes on publishing until the new one is built, by a server or else by the next run.")
public final class DeployCommand extends Subcommand {
  @Mixin JobOptions job;

  record Deployed(String pipeline, boolean changed) {}

  @Override
  public Integer call() {
    try (Store store = Store.open(Storage.at(job.store))) {
      JobCode code = Jobs.deploy(store, job.pipeline, job.jars);
      boolean changed = !code.identity().equals(store.head().job());
      return report(
          new Deployed(code.className(), changed),
          () ->
              "Deployed %s. %s"
                  .formatted(
                      job.pipeline,
                      changed
                          ? "A server will now build it, or else the next run. See: deltaforge status "
                              + job.store
                          : "It is the code that made the newest version."));
    }
  }
}
