package dev.deltaforge.cli.command;

import dev.deltaforge.cli.access.CommandService;
import dev.deltaforge.cli.access.ProcessSetUp;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Service;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.Hold;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Parameters;

/** A command whose first argument is a store, or its servers. */
public abstract class TargetCommand extends Subcommand {
  @Parameters(
      index = "0",
      paramLabel = "TARGET",
      description =
          "A store (a folder, hdfs://... or s3://...), or servers' URLs joined by commas.")
  String targetName;

  @Override
  public final Integer call() throws IOException {
    try (Service service = open()) {
      return call(service);
    } catch (DeltaForgeException e) {
      String message = withTarget(e.getMessage());
      throw message.equals(e.getMessage()) ? e : new DeltaForgeException(e.code(), message, e);
    }
  }

  /** Completes the command that a failure suggests, so that it can be pasted. */
  protected final String withTarget(String text) {
    String completed = text;
    for (String command : List.of(PoisonRecordException.COMMAND, Hold.COMMAND)) {
      completed =
          completed.replace(
              command, command.replace("TARGET", PoisonRecordException.quoted(targetName)));
    }
    return completed;
  }

  protected abstract int call(Service service) throws IOException;

  Optional<String> sparkUrl() {
    return Optional.empty();
  }

  protected Optional<Duration> recordBudget() {
    return Optional.empty();
  }

  protected Optional<PoisonPolicy> poisonPolicy() {
    return Optional.empty();
  }

  /** Returns whether a TARGET names servers, and not a store. */
  public static boolean namesServers(String target) {
    return target.startsWith("http://") || target.startsWith("https://");
  }

  /** Returns the version that was asked for, or else the newest. */
  protected static long orNewest(Long version, Service service) {
    return version != null ? version : service.status().version();
  }

  private Service open() {
    Optional<Duration> budget = recordBudget();
    if (!namesServers(targetName)) {
      require(
          !targetName.matches("[\\w.-]+:\\d{2,5}/?") || new File(targetName).exists(),
          "There is no store at %s. If that is a server, write http://%s"
              .formatted(targetName, targetName));
      return new CommandService(
          targetName,
          sparkUrl(),
          budget,
          poisonPolicy().orElse(PoisonPolicy.FAIL),
          ProcessSetUp.isOwnProcess());
    }
    require(
        poisonPolicy().isEmpty(),
        "Servers use their own policy. Give --on-poison and --quarantine-limit to serve.");
    require(budget.isEmpty(), "Servers use their own budget. Give --record-budget to serve.");
    require(
        sparkUrl().isEmpty(), "Servers use their own cluster. Leave out --spark, or name a store.");
    return Client.connect(targetName);
  }
}
