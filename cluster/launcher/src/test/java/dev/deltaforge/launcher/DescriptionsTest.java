package dev.deltaforge.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.DescriptionFile;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Secret;
import dev.deltaforge.launcher.description.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptionsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"store,s3://b/p", "s3://b/p,store", "s3://b/p,s3://b/q"})
  void aClusterThatHasRunNeverMovesToOrFromAStoreOnS3(String before, String after)
      throws IOException {
    save(after);
    save(before);
    Files.createDirectory(folder.resolve("logs"));

    assertThatThrownBy(() -> save(after)).hasMessageContaining("cannot move");
    save(before);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{}|need zones",
        "{a='c[1-3],w[1-20]'}|w21 is in no zone",
        "{a='c[1-3],w[1-21]',b='w1'}|in two zones",
        "{a='c[1-2],w[1-9]',b='c3,w[10-21]'}|zone a, only 1 hosts of 'zookeeper'",
        "{a='c1,w[1-19]',b='c2,w20',c='c3,w21'}|zone a, only 2 hosts of 'datanode'"
      })
  void zonesMustCoverAndSpreadALargeCluster(String zones, String refusal) throws IOException {
    assertThatThrownBy(() -> saveZones(zones)).hasMessageContaining(refusal);
    saveZones("{a='c1,w[1-7]',b='c2,w[8-14]',c='c3,w[15-21]'}");
    saveZones("{all='c[1-3],w[1-21]'}");
  }

  @Test
  void aNodeRefusesThreeWorkersEvenOnLoopback() throws IOException {
    String text = "hosts = {control = '127.0.2.[1-3]', worker = '127.0.1.[1-3]'}";
    var three = DescriptionFile.read(Files.writeString(folder.resolve("given.toml"), text));
    assertThatThrownBy(() -> Descriptions.save(folder, three, Secret.generate()))
        .hasMessageContaining("at least 4 workers");
  }

  @Test
  void aSpotWorkerGetsAZoneAndNoDataNode() throws IOException {
    saveZones("{all='c[1-3],w[1-21]'}");
    var listed = DescriptionFile.read(folder.resolve("cluster.toml"));

    var joined = new Topology(Descriptions.withSpotWorker(listed, "x", Optional.of("all")));

    assertThat(joined.all())
        .filteredOn(daemon -> daemon.host().equals("x"))
        .extracting(Daemon::role)
        .containsExactly(Role.WORKER, Role.INGEST);
    assertThatThrownBy(() -> Descriptions.withSpotWorker(listed, "x", Optional.empty()))
        .hasMessageContaining("zones are [all]");
    assertThatThrownBy(() -> Descriptions.withSpotWorker(listed, "w1", Optional.of("all")))
        .hasMessageContaining("Leave out --spot");
  }

  @Test
  void anEmptiedCopyIsReplaced() throws IOException {
    Path copy = Files.createFile(folder.resolve("cluster.toml"));
    save("store");
    assertThat(copy).isNotEmptyFile();
  }

  private void saveZones(String zones) throws IOException {
    String text = "hosts = {control = 'c[1-3]', worker = 'w[1-21]'}\nzones = " + zones;
    Descriptions.save(
        folder,
        DescriptionFile.read(Files.writeString(folder.resolve("given.toml"), text)),
        Secret.generate());
  }

  private void save(String store) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("given.toml"),
            "store = '%s'\nhosts = {control = 'c[1-3]', worker = 'w[1-4]'}".formatted(store));
    Descriptions.save(folder, DescriptionFile.read(file), Secret.generate());
  }
}
