package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.deltaforge.cli.KillingProvider.Victim;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills the first batch and run on a release's store at one change to the storage after another.
 * Each time, the same two commands must then finish the upgrade.
 */
@Tag("long")
@Tag("seeded")
class KilledUpgradeIT extends UpgradeChecks {
  /** The submit raises the format, and is killed at every change. The run skips some. */
  private static final int STRIDE = Integer.getInteger("stride", 7);

  private final Configuration settings = new Configuration();

  /** Returns this JVM's share of every format's crawl and waiting deployment. */
  static Stream<Arguments> stores() {
    List<Arguments> all =
        Stream.of("crawl", "deploying")
            .flatMap(name -> ReleasedStore.FORMATS.stream().map(format -> arguments(format, name)))
            .toList();
    int shares = Integer.getInteger("seedShares", 1);
    return IntStream.iterate(
            Integer.getInteger("seedShare", 0), i -> i < all.size(), i -> i + shares)
        .mapToObj(all::get);
  }

  @ParameterizedTest
  @MethodSource("stores")
  void onADisk(int format, String name) throws IOException {
    ReleasedStore released = ReleasedStore.unpack(format, name, folder);
    killInTurn(released, FileSystem.getLocal(settings).getRaw(), folder + "/killed-");
  }

  @ParameterizedTest
  @MethodSource("stores")
  void onHdfs(int format, String name) throws IOException {
    ReleasedStore released = ReleasedStore.unpack(format, name, folder);
    // The client that copies the stores would wait 400 ms as it closes each file.
    settings.setInt("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", 2);
    settings.setInt("dfs.client.block.write.locateFollowingBlock.retries", 15);
    var builder = new MiniDFSCluster.Builder(settings, folder.resolve("hdfs").toFile());
    try (MiniDFSCluster cluster = builder.numDataNodes(3).build()) {
      killInTurn(released, cluster.getFileSystem(), cluster.getURI() + "/killed-");
    }
  }

  /** The last turn is an upgrade that ends before it is killed. */
  private void killInTurn(ReleasedStore released, FileSystem files, String prefix)
      throws IOException {
    Path batch = Files.writeString(folder.resolve("next.jsonl"), nextBatch(released.name()));
    Path fresh = folder.resolve("fresh");
    released.commandsFor(fresh).forEach(command -> run(command).succeeded());
    json("submit", fresh, batch, "--id=next");
    json("run", fresh);

    int changes = 0;
    while (true) {
      String store = prefix + changes;
      var copy = new org.apache.hadoop.fs.Path(store);
      FileUtil.copy(released.path().toFile(), files, copy, false, settings);
      Victim victim = KillingProvider.after(changes, store);
      Cli.Result submitted = run("submit", victim.url(), batch, "--id=next");
      boolean diedInSubmit = victim.isDead();
      Cli.Result last = diedInSubmit ? submitted : run("run", victim.url());

      try {
        assertKeptVersionsReadTheSame(released, store);
        boolean duplicate = json("submit", store, batch, "--id=next").get("duplicate").asBoolean();
        assertThat(duplicate || submitted.code() != 0).as("an accepted batch stays").isTrue();
        json("run", store);
        assertSameRows(released, store, fresh);
        assertKeptVersionsReadTheSame(released, store);
        assertRepeatsAreDuplicates(released, store);
        run("verify", store).succeeded();
      } catch (AssertionError e) {
        throw new AssertionError("Killed after %d changes: %s".formatted(changes, last.err()), e);
      }
      files.delete(copy, true);
      if (!victim.isDead()) {
        last.succeeded();
        assertThat(changes).as("the changes of an upgrade").isGreaterThan(20);
        return;
      }
      changes += diedInSubmit ? 1 : STRIDE;
    }
  }
}
