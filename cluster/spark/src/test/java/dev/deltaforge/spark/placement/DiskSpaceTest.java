package dev.deltaforge.spark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskSpaceTest {
  @Test
  void theRoomOfADiskCountsOnceHoweverManyExecutorsShareIt() {
    DiskSpace disks = new DiskSpace();
    for (int executor = 0; executor < 8; executor++) {
      disks.hasFree("executor" + executor, "host" + executor % 2, 1000);
    }

    assertThat(disks.room()).isEqualTo(2000);
  }
}
