package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OwnershipTest {
  @Test
  void onlyAMountInTheStoresOwnFoldersCounts() {
    String harmless =
        """
        20 1 8:1 / / rw - ext4 /dev/sda1 rw
        21 20 8:1 /a /my\\040store rw - ext4 /dev/sda1 rw
        22 21 8:1 /b /my\\040store/inbox rw - ext4 /dev/sda1 rw
        23 20 8:1 /c /my\\040store2/input rw - ext4 /dev/sda1 rw
        """;
    String input = "24 21 8:1 /d /my\\040store/input rw - ext4 /dev/sda1 rw";

    assertThat(Ownership.mountIn("/my store", harmless)).isEmpty();
    assertThat(Ownership.mountIn("/my store", harmless + input)).contains("input");
  }
}
