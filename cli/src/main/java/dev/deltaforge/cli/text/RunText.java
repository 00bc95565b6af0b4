package dev.deltaforge.cli.text;

import static dev.deltaforge.cli.terminal.Words.count;
import static dev.deltaforge.cli.terminal.Words.seconds;
import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.deltaforge.cli.terminal.TextTable;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.client.Status;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.TaskCounts;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** The text for a run, for the history of runs, and for the status of a store. */
public final class RunText {
  private static final int EXPLAINED_RUNS = 3;
  private static final String JOB_CHANGED = "the job changed: ";

  private static final int COSTLIEST = 5;

  private RunText() {}

  public static String of(RunReport run) {
    if (run.mode() == Mode.NONE) {
      return "Nothing to do: version %s already reflects every batch.".formatted(run.version());
    }
    TextTable facts =
        new TextTable("", "")
            .add("mode", run.mode() + ": " + run.reason())
            .add("changed", count(run.changedRecords(), "record"))
            .add("holds", count(run.records(), "record") + quarantined(run))
            .add("work", work(run));
    return "Published version %s (input version %s) in %s.\n"
            .formatted(run.version(), run.inputVersion(), seconds(run.wallS()))
        + ProgressText.withMachines(facts, run.machines());
  }

  /** Returns where the run's time went, and how many changes each step took in and passed on. */
  public static String steps(RunReport run) {
    TextTable table = new TextTable(">stage took", "step", ">rows in", ">rows out", ">CPU");
    for (RunReport.StageReport stage : run.stages()) {
      String took = seconds(stage.wallS());
      for (RunReport.StepReport step : stage.steps()) {
        table.add(took, step.name(), step.rowsIn(), step.rowsOut(), seconds(step.cpuS()));
        took = "";
      }
    }
    List<RunReport.StepReport> all =
        run.stages().stream().flatMap(it -> it.steps().stream()).toList();
    if (all.size() <= 2 * COSTLIEST) {
      return table.toString();
    }
    return all.stream()
        .sorted(Comparator.comparingDouble(RunReport.StepReport::cpuS).reversed())
        .limit(COSTLIEST)
        .map(step -> "%s (%s)".formatted(Words.sanitize(step.name()), seconds(step.cpuS())))
        .collect(Collectors.joining(", ", table + "The most CPU went to: ", "."));
  }

  public static String of(Status status) {
    long pending = status.accepted() - status.inputVersion();
    String text =
        (status.version() == 0
                ? "No version has been published yet.\n"
                : "Version %s is the newest, and reflects %s.\n"
                    .formatted(status.version(), count(status.inputVersion(), "batch")))
            + (pending == 0
                ? "No batch is pending."
                : count(pending, "batch") + (pending == 1 ? " is" : " are") + " pending.");
    for (Hold hold : status.holds()) {
      text += "\n" + of(hold);
    }
    JsonNode failure = status.lastFailure();
    if (failure == null || failure.isNull() || isHold(failure)) {
      return text;
    }
    String message =
        failure
            .path("message")
            .asText()
            .lines()
            .map(line -> "  " + Words.sanitize(line))
            .collect(Collectors.joining("\n"));
    return "%s\nThe last run failed %s:\n%s".formatted(text, ago(failure.path("at")), message);
  }

  public static String of(Hold hold) {
    return hold.text().lines().map(Words::sanitize).collect(Collectors.joining("\n"));
  }

  /** A status describes such a failure among its holds, for as long as it lasts. */
  private static boolean isHold(JsonNode failure) {
    return failure.path("code").asText().equals(ErrorCode.CHECK_FAILED.name());
  }

  public static String history(JsonNode versions) {
    if (versions.isEmpty()) {
      return "No version has been published yet.";
    }
    TextTable table =
        new TextTable(
            ">version", "published", ">input", "mode", ">changed", ">time", ">CPU", "batches");
    StringBuilder notes = new StringBuilder();
    for (int i = 0; i < versions.size(); i++) {
      JsonNode version = versions.get(i);
      JsonNode run = version.path("run");
      JsonNode before = versions.path(i + 1);
      if (!before.isMissingNode()
          && before.path("version").asLong() < version.path("previous").asLong()) {
        notes.append(
            "\nVersion %s cannot be read. See repair.".formatted(version.path("previous")));
        before = MissingNode.getInstance();
      }
      boolean isCutover = isCutover(version, before);
      if (isCutover) {
        notes.append(
            "\nVersion %s is the first of a new job: %s."
                .formatted(
                    version.path("version"),
                    Words.sanitize(
                        run.path("reason").asText().replaceFirst("^" + JOB_CHANGED, ""))));
      }
      table.add(
          version.path("version").asText(),
          ago(version.path("published")),
          version.path("input_version").asText(),
          run.path("mode").asText() + (isCutover ? ", new job" : ""),
          run.path("changed_records").asLong(),
          seconds(run.path("wall_s").asDouble()),
          seconds(run.path("cpu_s").asDouble()),
          batches(version.path("batches")));
    }
    return table + (notes.isEmpty() ? "" : notes + "\n") + heldUp(versions);
  }

  /** The oldest version in a list has none to compare with, and only its reason can tell. */
  private static boolean isCutover(JsonNode version, JsonNode before) {
    return before.isMissingNode()
        ? version.at("/run/reason").asText().startsWith(JOB_CHANGED)
        : !before.path("job").equals(version.path("job"));
  }

  /** Names the slow and excluded machines of the slowest runs that had any. */
  private static String heldUp(JsonNode versions) {
    return versions
        .valueStream()
        .map(version -> version.path("run"))
        .filter(
            run ->
                !run.at("/machines/slowest").isEmpty() || !run.at("/machines/excluded").isEmpty())
        .map(run -> WIRE.read(run, RunReport.class))
        .sorted(Comparator.comparingDouble(RunReport::wallS).reversed())
        .limit(EXPLAINED_RUNS)
        .map(
            run ->
                "\nVersion %s took %s, with %s:\n%s"
                    .formatted(
                        run.version(),
                        seconds(run.wallS()),
                        tasks(run.tasks()),
                        ProgressText.withMachines(new TextTable("", ""), run.machines())))
        .collect(Collectors.joining());
  }

  private static String quarantined(RunReport run) {
    long records = run.quarantinedRecords();
    return records == 0 ? "" : ", and %s in quarantine".formatted(Words.number(records));
  }

  private static String tasks(TaskCounts tasks) {
    String again =
        tasks.retried() + tasks.speculated() == 0
            ? ""
            : " (%s retried, %s speculated)".formatted(tasks.retried(), tasks.speculated());
    return count(tasks.total(), "task") + again;
  }

  private static String work(RunReport run) {
    return "%s, %s of CPU, %s read, %s written%s"
        .formatted(
            tasks(run.tasks()),
            seconds(run.cpuS()),
            Words.bytes(run.bytesRead()),
            Words.bytes(run.bytesWritten()),
            run.requests() == null ? "" : ", " + count(run.requests().total(), "request"));
  }

  private static String batches(JsonNode ids) {
    String more = ids.size() > 1 ? " and " + Words.number(ids.size() - 1) + " more" : "";
    return ids.isEmpty() ? "none" : Words.cut(ids.get(0).asText(), 20) + more;
  }

  private static String ago(JsonNode time) {
    return Words.ago(Instant.parse(time.asText()), Instant.now());
  }
}
