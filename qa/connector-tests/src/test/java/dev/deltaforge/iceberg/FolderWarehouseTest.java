package dev.deltaforge.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A writer freezes with the third metadata file in hand, and wakes to write the fourth. */
class FolderWarehouseTest {
  @TempDir Path lake;
  private FolderWarehouse warehouse;
  private TableMetadata frozen;

  @BeforeEach
  void open() {
    warehouse = new FolderWarehouse(new Settings(lake.toString(), "space", "", 1, Duration.ZERO));
    frozen = commitOn(commitOn(create()));
  }

  @AfterEach
  void close() {
    warehouse.close();
  }

  @Test
  void itLeavesATableAloneThatWasDroppedAndMadeAgain() throws IOException {
    Files.move(lake.resolve("space/books"), lake.resolve("dropped"));

    assertThatWakingKeeps(commitOn(create()));
  }

  @Test
  void itLeavesATableAloneThatWasRestoredAndHasGoneOn() throws IOException {
    Files.delete(lake.resolve("space/books/metadata/v3.metadata.json"));

    assertThatWakingKeeps(commitOn(warehouse.load("books").orElseThrow()));
  }

  private void assertThatWakingKeeps(TableMetadata newest) {
    assertThatThrownBy(() -> commitOn(frozen)).isInstanceOf(CommitFailedException.class);
    assertThat(warehouse.load("books").orElseThrow().currentSnapshot())
        .isEqualTo(newest.currentSnapshot());
  }

  private TableMetadata create() {
    var schema = new Schema(Types.NestedField.optional(1, "id", Types.StringType.get()));
    return warehouse.create("books", schema, Map.of());
  }

  private TableMetadata commitOn(TableMetadata base) {
    try (var folder = new TableFolder(base.location())) {
      var draft = new Draft(base, folder, 1);
      draft.replaceRows(Stream.empty(), Map.of());
      return warehouse.commit("books", base, draft.current());
    }
  }
}
