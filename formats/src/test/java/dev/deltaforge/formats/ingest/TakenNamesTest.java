package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TakenNamesTest {
  @Test
  void aRetryFindsANameThatHdfsListsWithAColon() {
    String path = "inbox/09\uF03A00.jsonl";
    TakenNames names = new TakenNames("monday", List.of(path));

    String taken = names.of(path);
    String listed = taken.replace('\uF03A', ':');

    assertThat(listed).isEqualTo(taken).endsWith(".jsonl");
    assertThat(names.isOf(path, listed)).isTrue();
    String ofEarlierBuild = taken.replace("09_00", "09\uF03A00");
    assertThat(names.isOf(path, ofEarlierBuild)).isTrue();
  }
}
