package dev.deltaforge.faults.planted;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tells at once of an edit to the product that would break the long {@link PlantedBugsIT}. */
class BugIT {
  @Test
  void everyBugFindsItsPlaceAndCompiles(@TempDir Path folder) {
    assertThatNoException().isThrownBy(() -> Bug.plant(folder, Bug.values()));
  }
}
