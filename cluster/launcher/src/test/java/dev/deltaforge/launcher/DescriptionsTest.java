package dev.deltaforge.launcher;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.launcher.description.DescriptionFile;
import dev.deltaforge.launcher.description.Secret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptionsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"store,s3://b/p", "s3://b/p,store", "s3://b/p,s3://b/q"})
  void aClusterThatHasRunNeverMovesToOrFromAStoreOnS3(String before, String after)
      throws IOException {
    save(after);
    save(before);
    Files.createDirectory(folder.resolve("logs"));

    assertThatThrownBy(() -> save(after)).hasMessageContaining("cannot move");
    save(before);
  }

  private void save(String store) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("given.toml"),
            "store = '%s'\nhosts = {control = 'c[1-3]', worker = 'w[1-3]'}".formatted(store));
    Descriptions.save(folder, DescriptionFile.read(file), Secret.generate());
  }
}
