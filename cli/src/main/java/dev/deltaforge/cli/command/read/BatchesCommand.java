package dev.deltaforge.cli.command.read;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.text.BatchText;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.BatchList;
import dev.deltaforge.protocol.Submitted.Refetch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "batches", header = "List the accepted batches, pending or published.")
public final class BatchesCommand extends TargetCommand {
  private static final int MOST_BATCHES = 10_000;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Show the newest N. Default: ${DEFAULT-VALUE}.")
  int limit = 100;

  @Option(
      names = "--before",
      paramLabel = "N",
      description = "Show only batches whose input version is below N.")
  long before = Long.MAX_VALUE;

  @Option(
      names = "--refetch",
      paramLabel = "ID",
      description =
          "List instead the URLs that this batch left to fetch again. They are kept for 30 days.")
  String refetchOf;

  @Override
  protected int call(Service service) {
    if (refetchOf != null) {
      return listRefetch(service);
    }
    require(
        1 <= limit && limit <= MOST_BATCHES,
        "--limit must be from 1 to 10,000. Use --before to page through more.");
    require(before >= 1, "--before must be at least 1.");
    BatchList list = service.batches(before, limit);
    return report(list, () -> list.total() == 0 ? "There are no batches." : BatchText.of(list));
  }

  private int listRefetch(Service service) {
    Set<String> urls = new LinkedHashSet<>();
    Refetch page;
    for (int number = 0; (page = service.refetch(refetchOf, number)).count() > 0; number++) {
      urls.addAll(page.urls());
    }
    return report(
        new Refetch(urls.size(), List.copyOf(urls)),
        () ->
            urls.stream()
                .map(url -> url.replaceAll("\\p{Cc}", "?"))
                .collect(Collectors.joining("\n")));
  }
}
