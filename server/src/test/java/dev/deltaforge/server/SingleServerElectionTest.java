package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.server.election.SingleServerElection;
import dev.deltaforge.store.faults.Disk;
import org.junit.jupiter.api.Test;

class SingleServerElectionTest {
  @Test
  void aBucketIsPolledFarLessOftenThanADisk() {
    assertThat(new SingleServerElection(Disk.bucket("polled", 0).connect()).pollInterval())
        .hasMillis(500);
    assertThat(new SingleServerElection(new Disk(0).connect()).pollInterval()).hasMillis(20);
  }
}
