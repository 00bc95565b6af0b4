package dev.deltaforge.cli.command.sample;

import dev.deltaforge.cli.access.CommandService;
import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.cli.command.operate.InitCommand;
import dev.deltaforge.cli.demo.Demo;
import dev.deltaforge.cli.terminal.ProgressLine;
import dev.deltaforge.client.Service;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    header = "Build a web index, change 2%% of the web, and watch it refresh.",
    description = "Leaves a store behind for you to explore.")
public final class DemoCommand extends Subcommand {
  private static final int PAGES_A_CORE = 10_000;
  private static final int MOST_CORES = 8;

  @Option(
      names = "--pages",
      paramLabel = "N",
      description = "Default: what this machine does fast.")
  int pages = PAGES_A_CORE * Math.min(MOST_CORES, Runtime.getRuntime().availableProcessors());

  @Option(names = "--out", paramLabel = "DIR", description = "Default: a new temporary folder.")
  Path folder;

  @Override
  public Integer call() throws IOException {
    require(pages >= 1, "--pages must be at least 1.");
    Path root = folder != null ? folder : Files.createTempDirectory("deltaforge-demo-");
    for (String crawl : Demo.CRAWLS) {
      require(
          Files.notExists(root.resolve(crawl), LinkOption.NOFOLLOW_LINKS),
          "The demo would overwrite %s. Choose another folder with --out."
              .formatted(root.resolve(crawl)));
    }
    String location = root.resolve("store").toString();
    try (Store store = Store.create(Storage.at(location), InitCommand.USUAL_PARTITIONS)) {
      Jobs.deploy(store, "webindex", List.of());
    }
    try (Service service =
            new CommandService(
                location,
                Optional.empty(),
                Optional.empty(),
                PoisonPolicy.FAIL,
                /* startsChild= */ false);
        ProgressLine progress = new ProgressLine(err())) {
      Demo demo = new Demo(service, root, json ? err() : out(), progress);
      Demo.Outcome outcome = demo.play(Corpus.of(pages, 1));
      report(outcome, () -> "When you are done: rm -r " + root);
      return outcome.verified() ? DONE : FAILED;
    }
  }
}
