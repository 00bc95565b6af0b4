package dev.deltaforge.connect.intake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files of one time have lines of one key, each written as its record, an @, and its value. */
class OrderedTiesTest extends FolderCase {
  @Override
  Job job() {
    return it ->
        it.output("items", it.input(Input.of("items", Item.class, "id").orderedBy("at")), "id");
  }

  @ParameterizedTest
  @CsvSource({
    "1@5 | 2@5,",
    "1@5 | 2@null,",
    "1@null | 2@5,",
    "1@5 2@3 | 3@4 2@5,",
    "1@5 | 2@5 | 1@4,",
    "1@4 | 1@5 | 2@5,",
    "1@null 2@5 | 2@7,",
    "1@6 | 2@5, a=1",
    "1@5 | 2@5 | 3@6, a=3",
    "3@6 | 1@5 | 2@5, a=3",
    "1@5 2@3 | 3@4 1@5, a=1",
    "1@null | 1@5, a=1"
  })
  void theyStopTheSourceOnlyIfTheirOrderMatters(String files, String table) throws IOException {
    int name = 0;
    for (String lines : files.split("\\|", -1)) {
      String json =
          lines.replaceAll(" ?(\\d)@(\\w+) ?", "{\"id\": \"a\", \"size\": $1, \"at\": $2}\n");
      Path file = Files.writeString(drop.resolve(name++ + ".jsonl"), json);
      Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    }

    if (table == null) {
      assertThat(refusal()).contains("different records");
    } else {
      assertThat(synced()).isEqualTo(table);
    }
  }
}
