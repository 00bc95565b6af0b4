package dev.deltaforge.formats.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFileTest {
  @TempDir Path lake;

  @BeforeEach
  void makeTwoTables() throws IOException {
    Files.writeString(Files.createDirectories(lake.resolve("t/data")).resolve("a"), "own");
    Files.writeString(Files.createDirectories(lake.resolve("t2")).resolve("a"), "not");
  }

  @Test
  void aFileOutsideTheTablesFolderIsRefused() throws IOException {
    assertThat(read("t/data/a")).isEqualTo("own");
    for (String name : List.of("t2/a", "t/../t2/a", "t/data/../../t2/a")) {
      assertThatThrownBy(() -> read(name)).hasMessageContaining("a table's own folder");
    }
  }

  @Test
  void noLinkInTheFolderIsFollowed() throws IOException {
    Files.createSymbolicLink(lake.resolve("t/file"), lake.resolve("t2/a"));
    Files.createSymbolicLink(lake.resolve("t/folder"), lake.resolve("t2"));
    for (String name : List.of("t/file", "t/folder/a")) {
      assertThatThrownBy(() -> read(name)).hasMessageContaining("Cannot read");
    }
  }

  private String read(String name) throws IOException {
    try (var file = new TableFile(lake + "/t", lake + "/" + name, 3).open()) {
      return new String(Channels.newInputStream(file).readAllBytes(), UTF_8);
    }
  }
}
