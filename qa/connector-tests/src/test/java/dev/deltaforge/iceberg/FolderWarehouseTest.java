package dev.deltaforge.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** A writer freezes with the third metadata file in hand, and wakes to write the fourth. */
class FolderWarehouseTest {
  @TempDir Path lake;
  private String location;
  private FolderWarehouse warehouse;
  private TableMetadata frozen;

  @BeforeEach
  void open() {
    location = lake.toString();
    warehouse = openWarehouse();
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
    assertThatWakingKeeps(restoreAndGoOn());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "v4.metadata.json"})
  void readersNeverSeeItsSnapshotIfItFrozeBetweenItsCheckAndItsWrite(String file)
      throws ReflectiveOperationException {
    freezeBeforeWriting(file);
  }

  @Test
  void aBucketCannotStopItAndSoNeedsACatalog() {
    var spec = ConnectorSpec.sink("lake", "iceberg:s3://bucket/lake");

    assertThatThrownBy(() -> new IcebergProvider().check(spec))
        .hasMessageContainingAll("need a catalog", "iceberg:https://");
  }

  /** A reader looks after each step of the woken writer, which could die after any of them. */
  private void freezeBeforeWriting(String ending) throws ReflectiveOperationException {
    List<Long> seen = new ArrayList<>();
    try (FolderWarehouse writer = openWarehouse()) {
      Field field = FolderWarehouse.class.getDeclaredField("storage");
      field.setAccessible(true);
      Object storage = field.get(writer);
      InvocationHandler freezing =
          (proxy, method, arguments) -> {
            if (method.getName().equals("folders")) {
              return Optional.of(proxy).filter(FolderStorage.class::isInstance);
            } else if (method.getName().equals("renameIfFree")) {
              return InvocationHandler.invokeDefault(proxy, method);
            }
            if (seen.isEmpty()
                && method.getName().matches("put.*|move.*")
                && Stream.of(arguments).anyMatch(it -> it.toString().endsWith(ending))) {
              seen.add(restoreAndGoOn().currentSnapshot().snapshotId());
            }
            Object result = ReflectionSupport.invokeMethod(method, storage, arguments);
            if (!seen.isEmpty()) {
              seen.add(warehouse.load("books").orElseThrow().currentSnapshot().snapshotId());
            }
            return result;
          };
      field.set(
          writer,
          Proxy.newProxyInstance(
              Storage.class.getClassLoader(), new Class<?>[] {FolderStorage.class}, freezing));

      assertThatThrownBy(() -> commitOn(frozen, writer)).isInstanceOf(CommitFailedException.class);
    }

    assertThat(seen).as("the snapshots that readers saw").containsOnly(seen.get(0));
  }

  private TableMetadata restoreAndGoOn() {
    try (Storage storage = Storage.at(location)) {
      storage.delete(List.of("space/books/metadata/v3.metadata.json"));
    }
    return commitOn(warehouse.load("books").orElseThrow());
  }

  private FolderWarehouse openWarehouse() {
    return new FolderWarehouse(new Settings(location, "space", "", 1, Duration.ZERO));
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
    return commitOn(base, warehouse);
  }

  private static TableMetadata commitOn(TableMetadata base, FolderWarehouse writer) {
    try (var folder = new TableFolder(base.location())) {
      var draft = new Draft(base, folder, 1);
      draft.replaceRows(Stream.empty(), Map.of());
      return writer.commit("books", base, draft.current());
    }
  }
}
