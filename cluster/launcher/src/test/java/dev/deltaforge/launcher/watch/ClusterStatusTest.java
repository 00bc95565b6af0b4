package dev.deltaforge.launcher.watch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.launcher.Descriptions;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.watch.ClusterStatus.Entry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterStatusTest {
  @Test
  void onlyThisMachinesDaemonsHaveAFolderAndALog(@TempDir Path folder) throws Exception {
    // Workers elsewhere make it a cluster of many machines, and are never asked.
    Map<String, String> hosts = Map.of("control", "127.0.9.[1-3]", "worker", "worker[1-4]");
    Descriptions.create(folder, Description.ofHosts(1000, hosts));
    ClusterFolder cluster = ClusterFolder.open(folder);
    Path log = cluster.log(cluster.topology().of(Role.JOURNAL).get(0));
    Files.createDirectories(log.getParent());
    Files.createFile(log);

    assertThat(ClusterStatus.of(cluster).others())
        .hasSizeGreaterThan(1)
        .filteredOn(entry -> entry.log() != null || entry.folder() != null)
        .extracting(Entry::log)
        .containsExactly(log.toString());
  }
}
