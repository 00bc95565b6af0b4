package dev.deltaforge.launcher.catchup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.launcher.Descriptions;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Secret;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatchUpTest {
  @TempDir Path folder;
  private ClusterFolder cluster;
  private JournalDisk own;
  private JournalDisk second;
  private JournalDisk third;

  @BeforeEach
  void describeThreeJournalNodes() throws IOException {
    try (ServerSocket free = new ServerSocket(0)) {
      Map<String, String> hosts = Map.of("control", "127.0.0.1*3", "worker", "127.0.0.1*4");
      Descriptions.create(folder, Description.ofHosts(free.getLocalPort(), hosts));
    }
    cluster = ClusterFolder.open(folder);
    List<Daemon> journals = cluster.topology().of(Role.JOURNAL);
    own = new JournalDisk(cluster, journals.get(0));
    second = new JournalDisk(cluster, journals.get(1));
    third = new JournalDisk(cluster, journals.get(2));
  }

  @Test
  void newDisksStartAsTheyAre() throws IOException {
    assertThat(catchUp(new LocalDisks(cluster))).isEmpty();
    assertThat(inventory().blank()).isTrue();
  }

  @Test
  void anEmptyDiskGetsTheLongestHistoryWithoutItsGapsAndTheHighestPromise() throws IOException {
    second.inEpoch(1).finished(1, 4).open(5, 6).promised(3);
    third.inEpoch(2).finished(5, 8).open(9, 12);

    try (DiskServer server = new DiskServer(cluster, cluster.topology().of(Role.JOURNAL))) {
      assertThat(catchUp(new RemoteDisks(cluster))).contains(third.daemon);
    }

    assertThat(inventory().progress()).containsExactly(9, 0, 2, 12);
    assertThat(inventory().settled()).hasSize(2);
    assertThat(inventory().promised()).isEqualTo(3);
  }

  @Test
  void aLaterWriterBeatsALongerTailThatWasNeverConfirmed() throws IOException {
    own.inEpoch(1).open(5, 20);
    second.inEpoch(2).open(5, 7);
    third.inEpoch(1).open(5, 6).with("paxos/5", "\u0001ÿ\nacceptedInEpoch: 3\n");

    assertThat(catchUp(new LocalDisks(cluster))).contains(third.daemon);
    assertThat(inventory().progress()).containsExactly(5, 0, 3, 6);
  }

  @Test
  void theDiskThatIsAheadIsKeptButLearnsOfAPromise() throws IOException {
    own.inEpoch(1).open(1, 9);
    second.inEpoch(1).open(1, 8).promised(2);

    assertThat(catchUp(new LocalDisks(cluster))).isEmpty();
    assertThat(inventory().progress()).containsExactly(1, 0, 1, 9);
    assertThat(inventory().promised()).isEqualTo(2);
  }

  @Test
  void onePeerIsNotEnoughSinceTheOtherMayHaveMore() throws IOException {
    second.inEpoch(1).open(1, 8);

    try (DiskServer server = new DiskServer(cluster, List.of(second.daemon))) {
      assertThatIOException()
          .isThrownBy(() -> catchUp(new RemoteDisks(cluster)))
          .withMessageContaining("the disk of journal-3");
    }
    assertThat(inventory().blank()).isTrue();
  }

  @Test
  void aCopyThatSpansTwoEpochsIsNotUsed() throws IOException {
    own.inEpoch(1).open(1, 3);
    second.inEpoch(1).open(1, 8);
    Disks failingOver =
        new Disks() {
          @Override
          public Inventory inventory(Daemon daemon) throws IOException {
            return new LocalDisks(cluster).inventory(daemon);
          }

          @Override
          public InputStream open(Daemon daemon, String file) throws IOException {
            second.inEpoch(2);
            return new LocalDisks(cluster).open(daemon, file);
          }
        };

    assertThatIOException().isThrownBy(() -> catchUp(failingOver));
    assertThat(inventory().progress()).containsExactly(1, 0, 1, 3);
  }

  @Test
  void anotherClustersDiskIsNeverReplaced() throws IOException {
    own.inEpoch(1).open(1, 3).with("VERSION", "clusterID=theirs");
    second.inEpoch(1).open(1, 8);

    assertThatThrownBy(() -> catchUp(new LocalDisks(cluster)))
        .hasMessageContaining("different file systems");
    assertThat(inventory().identity()).isEqualTo("theirs");
  }

  @Test
  void disksAreShownOnlyWithTheSecretAndOnlyWithinTheirFolders() throws IOException {
    second.inEpoch(1);
    ClusterFolder otherCluster =
        new ClusterFolder(
            cluster.folder(), cluster.description(), cluster.topology(), Secret.generate());

    try (DiskServer server = new DiskServer(cluster, List.of(second.daemon))) {
      assertThatIOException()
          .isThrownBy(() -> new RemoteDisks(otherCluster).inventory(second.daemon))
          .withMessageContaining("403");
      assertThatIOException()
          .isThrownBy(
              () -> new RemoteDisks(cluster).open(second.daemon, "%2e%2e/%2e%2e/cluster.secret"));
      assertThat(new RemoteDisks(cluster).inventory(second.daemon).promised()).isEqualTo(1);
    }
  }

  private Optional<Daemon> catchUp(Disks disks) throws IOException {
    return new CatchUp(cluster, disks, own.daemon).with(List.of(second.daemon, third.daemon));
  }

  private Inventory inventory() throws IOException {
    return new LocalDisks(cluster).inventory(own.daemon);
  }
}
