package dev.deltaforge.launcher.description;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopologyTest {
  @TempDir Path folder;

  @Test
  void rangesKeepLeadingZerosAndNest() {
    assertThat(Hosts.expand("a, r[1-2]-[09-10], b*2"))
        .containsExactly("a", "r1-09", "r1-10", "r2-09", "r2-10", "b", "b");
    assertThatThrownBy(() -> Hosts.expand("w[9-3]")).hasMessageContaining("'w[9-3]' is not a host");
  }

  @Test
  void twoLinesDescribeAThousandMachines() {
    Topology topology = topology("c[1-3]", "w[1-997]");

    assertThat(topology.of(Role.DATANODE)).hasSize(997);
    assertThat(topology.of(Role.FAILOVER)).extracting(Daemon::host).containsExactly("c2", "c3");
    assertThat(topology.of(Role.NAMENODE)).extracting(Daemon::host).containsExactly("c2", "c3");
    assertThat(topology.isOnLoopback()).isFalse();
    assertThat(ports(topology)).allMatch(port -> port > 9000 && port < 9000 + Topology.PORTS_A_SET);
  }

  @Test
  void aNewStoreGetsPartitionsForTenTimesItsWorkers() {
    assertThat(topology("c[1-3]", "w[1-3]").partitions()).isEqualTo(128);
    assertThat(topology("c[1-3]", "w[1-30]").partitions()).isEqualTo(2048);
    assertThat(topology("c[1-3]", "w[1-1200]").partitions()).isEqualTo(32_768);
  }

  @Test
  void retiredWorkersChangeNoOtherDaemon() {
    Map<String, String> hosts = Map.of("control", "127.0.0.1*3", "worker", "127.0.1.[1-6]");
    Description all = Description.ofHosts(null, hosts);
    Topology fewer = new Topology(all.with(retiring("127.0.1.[2-3]")));

    assertThat(fewer.of(Role.DATANODE)).extracting(Daemon::number).containsExactly(1, 4, 5, 6);
    assertThat(new Topology(all).all()).containsAll(fewer.all());
    assertThatThrownBy(() -> new Topology(all.with(retiring("127.0.1.7"))))
        .hasMessageContaining("[127.0.1.7] must stay in the list");
  }

  private static Description retiring(String hosts) {
    return Description.ofHosts(null, Map.of(Topology.RETIRED, hosts));
  }

  @Test
  void workersThatJoinChangeNoOtherDaemon() {
    Topology small = topology("127.0.0.1*3", "127.0.1.[1-3]");
    Topology grown = topology("127.0.0.1*3", "127.0.1.[1-9]");

    assertThat(grown.all()).containsAll(small.all());
    assertThat(grown.isOnLoopback()).isTrue();
    assertThat(ports(grown)).doesNotHaveDuplicates();
  }

  @Test
  void refusesAClusterThatOneLossWouldStop() {
    assertThatThrownBy(() -> topology("c1, c2", "w[1-5]"))
        .hasMessageContaining("2 hosts for 'zookeeper', and needs at least 3");
  }

  @Test
  void namesAMisspeltKeyOrRole() throws IOException {
    Path file = Files.writeString(folder.resolve("cluster.toml"), "partition = 3");

    assertThatThrownBy(() -> DescriptionFile.read(file))
        .hasMessageContainingAll("'partition'", "partitions");
    assertThatThrownBy(() -> new Topology(Description.ofHosts(null, Map.of("workers", "w"))))
        .hasMessageContaining("hosts.workers is unknown. Did you mean 'worker'?");
  }

  @Test
  void aDescriptionReadsBackAsItWasWritten() throws IOException {
    Path file = folder.resolve("cluster.toml");
    Files.writeString(
        file,
        """
        partitions = 2000
        params = { top = 20, "stop.words" = "" }
        serve_options = ["--keep", "9"]
        [settings]
        "dfs.blocksize" = 1048576
        "spark.speculation" = true
        """);
    Description read = DescriptionFile.read(file);
    DescriptionFile.write(file, read);

    assertThat(read.params()).isEqualTo(Map.of("top", "20", "stop.words", ""));
    assertThat(read.settings()).containsEntry("spark.speculation", "true");
    assertThat(DescriptionFile.read(file)).isEqualTo(read);
  }

  private static Topology topology(String control, String workers) {
    return new Topology(Description.ofHosts(null, Map.of("control", control, "worker", workers)));
  }

  private static List<Integer> ports(Topology topology) {
    return topology.all().stream().flatMap(daemon -> daemon.ports().values().stream()).toList();
  }
}
