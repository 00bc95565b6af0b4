package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The names under which a restore finds the files of a lost batch. */
class RestoreFileNamesTest {
  @ParameterizedTest
  @CsvSource({"day, day.csv, ','", "day, day.TSV, '\t'", "day.json, day.json.csv, ','"})
  void aTableIsFoundByItsBatchsId(String id, String name, String separator, @TempDir Path folder)
      throws IOException {
    Path store = folder.resolve("store");
    Path backup = folder.resolve("backup");
    Path restored = folder.resolve("restored");
    Path batches = Files.createDirectory(folder.resolve("batches"));
    Files.writeString(batches.resolve(id + ".txt"), "A note.");
    Path jar = folder.resolve("job.jar");
    Jars.sizes(jar, Shop.PLAIN);
    json("init", store, "--pipeline", "com.example.Sizes", "--jar", jar, "--partitions", 2);
    json("backup", store, backup);
    json(
        "submit",
        store,
        "--id",
        id,
        Files.writeString(batches.resolve(name), "id,size\nfound,1\n".replace(",", separator)));
    json("run", store);
    Folders.damage(store.resolve("input"));

    Cli.run("restore", backup, restored, "--catch-up-from", store).failed(2, "'" + id + "'");
    json("restore", backup, restored, "--catch-up-from", store, "--batches", batches);

    assertThat(SourceCase.published(restored)).isEqualTo("found=1");
  }
}
