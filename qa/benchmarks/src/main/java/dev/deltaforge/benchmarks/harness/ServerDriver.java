package dev.deltaforge.benchmarks.harness;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.benchmarks.meter.Cost;
import dev.deltaforge.benchmarks.meter.Meter;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Query;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Verification;
import dev.deltaforge.zset.Digest;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Uses DeltaForge's servers as a crawler and a reader would, and measures what each batch costs.
 */
public final class ServerDriver {
  private final Client client;
  private final Meter meter;
  private final String mode;
  private JsonNode lastRun;

  /** The servers' store must be new. */
  public ServerDriver(String urls, Meter meter, String mode) {
    this(Client.connect(urls), meter, mode);
    check(client.status().accepted() == 0, "The store at %s already has batches.", urls);
  }

  private ServerDriver(Client client, Meter meter, String mode) {
    this.client = client;
    this.meter = meter;
    this.mode = mode;
    meter.awaitRest();
  }

  /** Carries on with another server of the same store. */
  public ServerDriver movedTo(Machine.Server server) {
    return new ServerDriver(Client.connect(server.url()), server.meter().continuous(), mode);
  }

  /** Measures one batch, from the start of its submission until a reader is shown its version. */
  public Cost publish(Workload.Step step) {
    return meter.measure(() -> send(step));
  }

  /** Also waits for the clean-up of the server's store, whose size can then be read. */
  public Cost publish(Workload.Step step, Path store) {
    return meter.measure(() -> send(step), () -> DataFolders.awaitCleanUp(store));
  }

  /** Publishes and checks one batch, and returns the seconds until a reader was shown it. */
  public double send(Workload.Step step) {
    long start = System.nanoTime();
    long submitted = client.submit(NewBatch.of("crawl"), step.files()).inputVersion();
    lastRun = client.run(mode);
    long seen = client.rows(Query.of("domains").withLimit(1)).inputVersion();
    check(seen == submitted, "A reader saw batch %d after %d was published.", seen, submitted);
    long changed = lastRun.path("changed_records").asLong();
    check(
        step.changed() == Workload.Step.UNKNOWN || changed == step.changed(),
        "A %s changed %d pages, but its run found %d.",
        step.load(),
        step.changed(),
        changed);
    return (System.nanoTime() - start) / 1e9;
  }

  /** Deletes every page by a snapshot without lines, off the meter. */
  public void empty(Path noLines) {
    NewBatch batch = NewBatch.of("crawl");
    try {
      client.submit(batch.withKind(Submission.Kind.CONFIRMED_RESET), List.of(noLines));
    } catch (DeltaForgeException e) {
      // Release 0.3.1 knows no reset.
      check(e.getMessage().contains("reset_order"), "%s", e.getMessage());
      client.submit(batch.withKind(Submission.Kind.SNAPSHOT.confirmed()), List.of(noLines));
    }
    client.run("full");
    clean(1);
    meter.awaitRest();
  }

  /** Returns the server's own account of the last run. */
  public JsonNode lastRun() {
    return lastRun;
  }

  /** Returns the digests of the last version, by table. */
  public Map<String, Digest> digests() {
    return digestsOf(client, lastRun.path("version").asLong());
  }

  /** Returns the digests of a version, by table. */
  public static Map<String, Digest> digestsOf(Client client, long version) {
    Map<String, Digest> digests = new HashMap<>();
    for (JsonNode table : client.version(version).path("tables")) {
      long hash = Long.parseUnsignedLong(table.path("digest").asText(), 16);
      digests.put(table.path("name").asText(), new Digest(table.path("rows").asLong(), hash));
    }
    return digests;
  }

  /** Has the servers recompute the last version from their input, and compare it with its rows. */
  public void verify() {
    Verification verification = client.verify(lastRun.path("version").asLong(), Progress.IGNORED);
    check(verification.ok(), "The last version is wrong: %s", verification);
  }

  /** Has the servers remove what the newest versions do not need. */
  public void clean(int keepVersions) {
    client.clean(keepVersions, Optional.empty());
  }

  public static void check(boolean holds, String problem, Object... details) {
    if (!holds) {
      throw new IllegalStateException(problem.formatted(details));
    }
  }
}
