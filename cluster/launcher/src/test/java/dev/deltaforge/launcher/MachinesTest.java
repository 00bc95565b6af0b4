package dev.deltaforge.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.launcher.catchup.LocalDisks;
import dev.deltaforge.launcher.daemon.Program;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Machines that come, go, or lose their scratch folders. */
class MachinesTest {
  private static final Description THREE = withControl("c[1-3]");

  @TempDir Path folder;

  @Test
  void aFourthControlMachineMovesNoNameNodeOfANewCluster() {
    Description fixed = Descriptions.withFixedNameNodes(THREE);

    assertThat(new Topology(fixed.with(withControl("c[1-4]"))).of(Role.NAMENODE))
        .isEqualTo(new Topology(THREE).of(Role.NAMENODE));
  }

  @Test
  void aDescriptionThatMovesANameNodeAwayFromItsDiskIsRefused() throws IOException {
    Descriptions.create(folder, THREE);
    Files.createDirectory(folder.resolve("namenode-1"));
    Descriptions.requireSameNameNodes(folder, "c2", THREE);

    assertThatThrownBy(() -> Descriptions.requireSameNameNodes(folder, "c2", withControl("c[1-4]")))
        .hasMessageContaining("namenode = \"c2,c3\"");
  }

  @Test
  void aWorkerServerOrIngestProcessThatHasLostItsSettingsIsStartedAfresh() throws IOException {
    Descriptions.create(folder, withControl("127.0.9.[1-3]"));
    ClusterFolder cluster = ClusterFolder.open(folder);

    for (Role role : new Role[] {Role.WORKER, Role.SERVER, Role.INGEST}) {
      Program program = Program.of(cluster, cluster.topology().of(role).get(0));

      assertThat(program.reasonToRestart(new LocalDisks(cluster)).orElse("")).contains("is gone");
    }
  }

  @Test
  void aWorkerThatAnotherReleaseStartedIsNotHealthy() throws IOException {
    Descriptions.create(folder, withControl("127.0.9.[1-3]"));
    ClusterFolder cluster = ClusterFolder.open(folder);
    Daemon worker = cluster.topology().of(Role.WORKER).get(0);
    Files.createFile(Files.createDirectories(cluster.conf(worker)).resolve("RELEASE"));

    assertThatThrownBy(Program.of(cluster, worker)::state).hasMessageContaining("another release");
  }

  @Test
  void norIsSuchAServer() throws IOException {
    Descriptions.create(folder, withControl("127.0.9.[1-3]"));
    ClusterFolder cluster = ClusterFolder.open(folder);
    Daemon server = cluster.topology().of(Role.SERVER).get(0);
    Files.createFile(Files.createDirectories(cluster.conf(server)).resolve("RELEASE"));

    assertThatThrownBy(Program.of(cluster, server)::state).hasMessageContaining("another release");
  }

  @Test
  void aNameNodeIsNotGivenAJournalNodeWhoseNameIsGone() throws IOException {
    Descriptions.create(folder, withControl("127.0.9.1,127.0.9.2,gone.invalid"));
    ClusterFolder cluster = ClusterFolder.open(folder);
    Daemon nameNode = cluster.topology().of(Role.NAMENODE).get(0);

    // It gets no further than its settings, since no other daemon runs.
    var unused =
        catchThrowable(() -> Program.of(cluster, nameNode).prepare(new LocalDisks(cluster)));

    assertThat(cluster.conf(nameNode).resolve("hdfs-site.xml"))
        .content()
        .containsPattern("qjournal://127.0.9.1:\\d+;127.0.9.2:\\d+;127.0.0.1:3/");
  }

  private static Description withControl(String hosts) {
    return Description.ofHosts(1000, Map.of("control", hosts, "worker", "w[1-4]"));
  }
}
