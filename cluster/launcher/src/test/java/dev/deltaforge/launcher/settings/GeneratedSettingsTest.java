package dev.deltaforge.launcher.settings;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.launcher.Descriptions;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.DescriptionFile;
import dev.deltaforge.launcher.description.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneratedSettingsTest {
  @TempDir Path folder;

  @Test
  void aPathWithAnAccentIsReadBackAsZooKeeperReadsIt() throws IOException {
    new SettingsFile().set("dataDir", "/home/josé/数").writeProperties(folder.resolve("zoo.cfg"));

    assertThat(read("zoo.cfg")).containsEntry("dataDir", "/home/josé/数");
  }

  @Test
  void theMasterRemembersASilentWorkerForYears() throws IOException {
    SparkSettings.writeForDaemon(cluster(""), folder);

    Properties settings = read(SparkSettings.FILE);
    int timeouts =
        Integer.parseInt(settings.getProperty("spark.dead.worker.persistence", "15")) + 1;
    long seconds = Long.parseLong(settings.getProperty("spark.worker.timeout"));
    assertThat(Duration.ofSeconds(timeouts * seconds)).isGreaterThan(Duration.ofDays(3650));
  }

  @ParameterizedTest
  @CsvSource({"9,${env:DELTAFORGE_EXECUTOR_PORT}", "10,0"})
  void eachOfAWorkersExecutorsHasAPortAndTheHeapOfItsOwnCores(int workerCores, String port)
      throws IOException {
    ClusterFolder cluster =
        cluster(
            "worker_cores = %d\nsettings = {'spark.executor.cores' = 2}".formatted(workerCores));

    SparkSettings.writeForOperator(cluster, folder, "c1");

    assertThat(read(SparkSettings.FILE))
        .containsEntry("spark.blockManager.port", port)
        .containsEntry("spark.executor.memory", "4g");
  }

  @ParameterizedTest
  @CsvSource({"1,1536m", "2,4g"})
  void anExecutorLeavesItsMachineRoomForTheResidentWorker(int workerCores, String heap)
      throws IOException {
    SparkSettings.writeForOperator(cluster("worker_cores = " + workerCores), folder, "c1");

    assertThat(read(SparkSettings.FILE)).containsEntry("spark.executor.memory", heap);
  }

  @ParameterizedTest
  @CsvSource({"20,32m,0,32,false", "1000,128m,230000,138,true"})
  void hdfsIsSizedFromTheDescription(
      int workers, String block, int safeModeMillis, int handlers, boolean hasMoreReplicas)
      throws IOException {
    String text =
        "hosts = {control = 'c[1-3]', worker = 'w[1-%d]'}\nzones = {all = 'c[1-3],w[1-1000]'}";
    Path file = Files.writeString(folder.resolve("given.toml"), text.formatted(workers));
    Descriptions.create(folder, DescriptionFile.read(file));
    ClusterFolder cluster = ClusterFolder.open(folder);
    Daemon nameNode = cluster.topology().of(Role.NAMENODE).get(0);

    HadoopSettings.writeForDaemon(cluster, nameNode);

    String site = Files.readString(cluster.conf(nameNode).resolve("hdfs-site.xml"));
    assertThat(site.replaceAll("\\s*</name>\\s*<value>", "="))
        .contains(
            "dfs.blocksize=" + block + "<",
            "safemode.extension=" + safeModeMillis + "<",
            "dfs.namenode.handler.count=" + handlers + "<");
    assertThat(site.contains("metadata-replicas")).isEqualTo(hasMoreReplicas);
  }

  private ClusterFolder cluster(String more) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("given.toml"),
            "hosts = {control = 'c[1-3]', worker = 'w[1-4]'}\n" + more);
    Descriptions.create(folder, DescriptionFile.read(file));
    return ClusterFolder.open(folder);
  }

  private Properties read(String name) throws IOException {
    Properties properties = new Properties();
    try (InputStream in = Files.newInputStream(folder.resolve(name))) {
      properties.load(in);
    }
    return properties;
  }
}
