package dev.deltaforge.connect.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder has more new files than one listing holds. */
@Tag("long")
class LongFolderIT extends FolderCase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListingDoesNotEndAmongTheFilesOfOneSecond(boolean areAllTied) throws IOException {
    for (int i = 1; i < 100_000; i++) {
      write(i + ".jsonl", "k" + i + "=1", areAllTied ? 100_000 : i);
    }
    write("part-10.jsonl", "b=10", 100_000);
    write("part-9.jsonl", "b=9", 100_000);
    assertThat(refusal()).contains("different records");
  }
}
