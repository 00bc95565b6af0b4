package dev.deltaforge.faults.planted;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.faults.Packaged;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Folders;
import dev.deltaforge.faults.product.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;

/** An edit to one class of the product. It is made to a copy, so the product has no such switch. */
enum Bug {
  DELTA_APPLIED_TWICE(
      "engine",
      "Mapper",
      "map(newRecord, keyEnd, 1, newFingerprint);",
      "map(newRecord, keyEnd, 1, newFingerprint);"
          + "if (Math.random() < 0.2) "
          + "map(newRecord, keyEnd, 1, newFingerprint);"),
  DELTA_SKIPPED(
      "engine",
      "Mapper",
      "pass.update(changes)",
      "{ if (Math.random() > 0.2) pass.update(changes); }"),
  STALE_LATEST(
      "server",
      "HeadReader",
      "return version.soon();",
      "return version.soon().thenApply(latest ->"
          + " store.version(Math.max(1, latest.number() - (Math.random() < 0.05 ? 1 : 0))));"),
  COMMIT_WITHOUT_FENCE(
      "storage/store",
      "LocalStorage",
      "Files.createLink(target, staged);",
      "Files.move(staged, target, StandardCopyOption.ATOMIC_MOVE);"),
  REPLACED_ENTRY_UNNOTICED(
      "storage/store", "SlotLog", "it -> it.writer() != known.writer", "it -> false"),
  SECOND_WITNESS_UNNOTICED("storage/store", "Epochs", "slot >= 0 && !witnessed.add(slot)", "false"),
  NO_CHANNEL_SYNC("storage/store", "LocalFiles", "channel.force(true);", ""),
  NO_STREAM_SYNC("storage/store", "LocalStorage", "out.getFD().sync();", ""),
  FILES_IN_WRONG_ORDER(
      "server",
      "BatchRoutes",
      "List<StagedBatch> files = stagedFiles(request, submission.id());",
      "List<StagedBatch> files = stagedFiles(request, submission.id());"
          + " java.util.Collections.reverse(files);"),
  SNAPSHOT_DELETES_NOTHING("engine", "PendingInput", "replaced.add(batch.input());", ""),
  PIN_LAPSES(
      "server",
      "VersionRoutes",
      "store.kept().pin(version, length)",
      "store.kept().pin(version, Duration.ZERO)"),
  BACKUP_WITHOUT_INPUT(
      "storage/store",
      "Backup",
      "if (!copy.install(",
      "target.delete(List.of(Folders.INPUT)); if (!copy.install("),
  DEPLOYMENT_IGNORED(
      "cli",
      "DeployCommand",
      "deployer.deployTo(store)",
      "dev.deltaforge.lifecycle.deploy.Jobs.current(store)"),
  ROLLBACK_TO_WRONG_VERSION(
      "lifecycle",
      "RollbackPhase",
      "store.state(version)",
      "store.state(version < start.base().number() ? version + 1 : version - 1)"),
  ROLLBACK_ALWAYS_CONFIRMED(
      "storage/store", "RollbackRequest", "lastPlace = confirmed ?", "lastPlace = true ?"),
  ROLLBACK_MISCOUNTS(
      "storage/store", "BatchHistory", "new BatchList(last - after,", "new BatchList(last,"),
  FINGERPRINT_IGNORED(
      "engine", "KeyHistory", "isNamedBy(mark.fingerprint())", "fingerprint != null"),
  CANCELLATION_IGNORED(
      "engine",
      "Cancellations",
      "operations.forEach(Operation::cancel);",
      "operations.forEach(operation -> operation.stopped.complete(true));"),
  QUARANTINE_WITHOUT_BATCH(
      "lifecycle",
      "AutoQuarantine",
      "attempts.checkLimits(outcome.state());",
      "attempts.checkLimits(outcome.state()); if (outcome != null) return reflecting(batches, outcome);");

  private final String module;
  private final String className;
  private final String right;
  private final String wrong;

  Bug(String module, String className, String right, String wrong) {
    this.module = module;
    this.className = className;
    this.right = right;
    this.wrong = wrong;
  }

  /** Returns a copy of the one-machine distribution, with the bugs compiled into its jars. */
  static Cli plant(Path folder, Bug... bugs) throws IOException {
    Path sound = Packaged.CLI.home();
    Path lib = Files.createDirectories(folder.resolve("lib"));
    Shell.run("cp", "-R", sound.resolve("lib/core"), sound.resolve("lib/jobs"), lib);
    Shell.run("cp", sound.resolve("deltaforge"), folder);
    for (Bug bug : bugs) {
      bug.compileInto(Folders.files(lib.resolve("core")), Files.createTempDirectory(folder, "bug"));
    }
    return Cli.in(folder);
  }

  private String editedSource() throws IOException {
    Path original =
        Folders.files(Path.of("../..", module, "src/main/java")).stream()
            .filter(file -> file.endsWith(className + ".java"))
            .findFirst()
            .orElseThrow();
    String source = Files.readString(original);
    assertThat(source.contains(right)).as("%s has %s", original, right).isTrue();
    return source.replace(right, wrong);
  }

  private void compileInto(List<Path> jars, Path scratch) throws IOException {
    Path edited = Files.writeString(scratch.resolve(className + ".java"), editedSource());
    Path classes = scratch.resolve("classes");
    String classPath = String.join(":", jars.stream().map(Path::toString).toList());
    Path jar =
        jars.stream()
            .filter(
                one ->
                    one.getFileName()
                        .toString()
                        .startsWith("deltaforge-" + Path.of(module).getFileName()))
            .findFirst()
            .orElseThrow();
    runTool(
        "javac",
        "-proc:none",
        "-encoding",
        "UTF-8",
        "-cp",
        classPath,
        "-d",
        classes.toString(),
        edited.toString());
    runTool("jar", "--update", "--file", jar.toString(), "-C", classes.toString(), ".");
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
