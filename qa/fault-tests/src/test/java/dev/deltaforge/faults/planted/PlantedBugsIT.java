package dev.deltaforge.faults.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.deltaforge.faults.campaign.Campaign;
import dev.deltaforge.faults.check.Findings.Breach;
import dev.deltaforge.faults.check.Promise;
import dev.deltaforge.faults.check.Report;
import dev.deltaforge.faults.history.Event.Struck;
import dev.deltaforge.faults.history.Event.Stuck;
import dev.deltaforge.faults.history.History;
import dev.deltaforge.faults.oracle.Poison;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.SharedFolder;
import dev.deltaforge.faults.product.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checker can fail: each of these bugs gets past the product's own audit, and is caught. */
@Tag("long")
class PlantedBugsIT {
  private static final int ROUNDS = 15;

  @TempDir Path folder;

  @Test
  void withNoBugEveryPromiseHolds() throws IOException {
    assertThat(brokenBy()).isEmpty();
  }

  @Test
  void aDeltaAppliedTwice() throws IOException {
    assertThat(brokenBy(Bug.DELTA_APPLIED_TWICE)).contains(Promise.EXACT, Promise.CHANGES);
  }

  @Test
  void aDeltaSkipped() throws IOException {
    assertThat(brokenBy(Bug.DELTA_SKIPPED)).contains(Promise.EXACT, Promise.CHANGES);
  }

  @Test
  void aStaleLatest() throws IOException {
    assertThat(brokenBy(Bug.STALE_LATEST)).containsExactly(Promise.MONOTONIC);
  }

  /**
   * The product's two checks for a replaced entry go too, or it would stop before a client saw any
   * harm. The bug can also cost a version its kept input, after which the product rightly stops.
   */
  @Test
  void aCommitWithoutItsFence() throws IOException {
    Bug[] bugs = {
      Bug.COMMIT_WITHOUT_FENCE, Bug.REPLACED_ENTRY_UNNOTICED, Bug.SECOND_WITNESS_UNNOTICED
    };
    Report report = runUnlessStuck(campaign -> {}, bugs);

    assertThat(brokenIn(report)).containsAnyOf(Promise.ONCE, Promise.WHOLE);
    // A mere stop can leave a place without a known owner, which also counts against ONCE.
    assertThat(report.findings().breaches().stream().map(Breach::what).distinct())
        .containsAnyOf(
            "Two batches have one place",
            "A batch has two places",
            "One number names two versions",
            "One version has two inputs or ids");
  }

  @Test
  void withNoBugEveryPromiseHoldsThroughLossesOfPower() throws IOException {
    Report report = runLosingPower();

    assertThat(brokenIn(report)).isEmpty();
    assertThat(report.history().all(Struck.class)).isNotEmpty();
  }

  @Test
  void anAcknowledgementBeforeTheSync() throws IOException {
    Report report = runLosingPower(Bug.NO_CHANNEL_SYNC, Bug.NO_STREAM_SYNC);

    assertThat(brokenIn(report)).containsAnyOf(Promise.ONCE, Promise.MONOTONIC, Promise.PUBLISHED);
  }

  @Test
  void withNoBugEveryPromiseHoldsThroughTheAdminTasks() throws IOException {
    Report report = run(Campaign::addAdminTasks);

    assertThat(brokenIn(report)).isEmpty();
    assertThat(Promise.ofAdminTasks()).allMatch(promise -> report.findings().checks(promise) > 0);
  }

  @Test
  void theFilesOfABatchInTheWrongOrder() throws IOException {
    assertThat(brokenBy(Bug.FILES_IN_WRONG_ORDER)).contains(Promise.EXACT, Promise.CHANGES);
  }

  @Test
  void aSnapshotThatDeletesNothing() throws IOException {
    Bug bug = Bug.SNAPSHOT_DELETES_NOTHING;
    assertThat(brokenIn(run(campaign -> campaign.load().addSnapshotsAndPins(), bug)))
        .contains(Promise.EXACT);
  }

  /** Each is caught as a promise of its own, so one run shows all three. */
  @Test
  void aPinThatLapsesABackupWithoutItsInputAndADeploymentThatIsIgnored() throws IOException {
    Report report =
        run(
            Campaign::addAdminTasks,
            Bug.PIN_LAPSES,
            Bug.BACKUP_WITHOUT_INPUT,
            Bug.DEPLOYMENT_IGNORED);

    assertThat(brokenIn(report))
        .containsExactlyInAnyOrder(Promise.PINNED, Promise.BACKED_UP, Promise.DEPLOYED);
  }

  @Test
  void withNoBugEveryPromiseHoldsThroughTheRepairs() throws IOException {
    Report report = runRepairs();

    assertThat(brokenIn(report)).isEmpty();
    assertThat(Promise.ofRepairs()).allMatch(promise -> report.findings().checks(promise) > 0);
  }

  @Test
  void aRollbackToTheWrongVersion() throws IOException {
    Report report = runRepairs(Bug.ROLLBACK_TO_WRONG_VERSION);

    assertThat(brokenIn(report)).contains(Promise.ROLLED_BACK, Promise.EXACT);
  }

  /** Each is caught by a check of its own, so one run shows all four. */
  @Test
  void repairsThatCutCorners() throws IOException {
    Report report =
        runRepairs(
            Bug.ROLLBACK_ALWAYS_CONFIRMED,
            Bug.ROLLBACK_MISCOUNTS,
            Bug.FINGERPRINT_IGNORED,
            Bug.CANCELLATION_IGNORED);

    System.out.print(report);
    assertThat(report.findings().breaches().stream().map(Breach::what).distinct())
        .contains(
            "An unconfirmed rollback undid a pending batch",
            "A rollback miscounts what it undoes",
            "The quarantine is not the oracle's",
            "A cancelled verification had a result");
  }

  @Test
  void anAutomaticQuarantineWithoutItsBatch() throws IOException {
    Bug bug = Bug.QUARANTINE_WITHOUT_BATCH;
    assertThat(brokenIn(runRepairs(bug))).contains(Promise.CONTAINED);
  }

  private Report runLosingPower(Bug... bugs) throws IOException {
    if (Shell.attempt(Map.of(), "./isolated", "losetup", "--find").exitCode() != 0) {
      System.err.println("A loss of power is NOT tested: it needs root and a loop device.");
      abort();
    }
    Cli product = Bug.plant(folder.resolve("product"), bugs);
    Shell.attempt(
        Map.of(),
        "./isolated",
        "java",
        "-jar",
        "target/fault-tests.jar",
        "strike",
        "local",
        product.home(),
        folder,
        "--only=power",
        "--minutes=0.3");
    return Report.of(History.read(folder.resolve("history.jsonl")));
  }

  private Report runRepairs(Bug... bugs) throws IOException {
    try (SharedFolder servers =
        new SharedFolder(Bug.plant(folder.resolve("product"), bugs), folder, 2)) {
      servers.quarantineAbove(Poison.BUDGET);
      servers.start(Map.of());
      try (Campaign campaign = new Campaign(servers, 1, folder.resolve("history.jsonl"))) {
        campaign.load().addRepairs();
        campaign.load().repairers().awaitEach(2);
        return campaign.finish();
      }
    }
  }

  private Set<Promise> brokenBy(Bug... bugs) throws IOException {
    return brokenIn(run(campaign -> {}, bugs));
  }

  private Report run(Consumer<Campaign> moreLoad, Bug... bugs) throws IOException {
    Report report = runUnlessStuck(moreLoad, bugs);
    assertThat(report.history().all(Stuck.class)).isEmpty();
    return report;
  }

  private Report runUnlessStuck(Consumer<Campaign> moreLoad, Bug... bugs) throws IOException {
    try (SharedFolder servers =
        new SharedFolder(Bug.plant(folder.resolve("product"), bugs), folder, 2)) {
      servers.start(Map.of());
      try (Campaign campaign =
          Campaign.withoutWaiting(servers, 1, folder.resolve("history.jsonl"))) {
        try {
          campaign.load().awaitProgress();
          moreLoad.accept(campaign);
          for (int round = 0; round < ROUNDS; round++) {
            campaign.load().awaitProgress();
          }
        } catch (IllegalStateException stuck) {
          return campaign.giveUp(stuck.getMessage());
        }
        return campaign.finish();
      }
    }
  }

  private static Set<Promise> brokenIn(Report report) {
    System.out.print(report);
    return report.findings().broken();
  }
}
