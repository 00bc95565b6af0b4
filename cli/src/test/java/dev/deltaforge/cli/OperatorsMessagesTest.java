package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.onTerminal;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator's commands print gives the true cause of a surprising number. */
class OperatorsMessagesTest {
  @TempDir Path folder;
  private Shop shop;

  @BeforeEach
  void openAShop() throws IOException {
    shop = new Shop(folder);
  }

  @Test
  void cleanNamesTheConsumerThatKeepsOldVersions() throws IOException {
    json("consumers", shop.old, "--save", "slow=1");
    shop.publish("second", "d");
    json("consumers", shop.old, "--save", "quick=2");

    assertThat(cleanAll()).contains("Expired 0", "'slow' lags").doesNotContain("quick");

    json("consumers", shop.old, "--remove", "slow");
    assertThat(cleanAll()).contains("oldest kept version is 2").doesNotContain("lags");
  }

  @Test
  void aConsumerWhoseVersionACopyLacksIsNotSaidToBePastItsLimit() throws IOException {
    json("consumers", shop.old, "--save", "slow=1");
    shop.publish("second", "d");
    json("backup", shop.old, shop.backup, "--partitions", "3");

    assertThat(onTerminal("status", shop.backup).out())
        .contains("no longer has that version")
        .doesNotContain("limit");
  }

  @Test
  void restoreListsWhatToSendAgain() throws IOException {
    json("backup", shop.old, shop.backup, "--partitions", "3");
    shop.submit(shop.old, "late", "d");

    assertThat(
            onTerminal(
                    "restore",
                    shop.backup,
                    shop.restored,
                    "--catch-up-from",
                    shop.old,
                    "--salvage",
                    shop.salvaged)
                .out())
        .contains(
            "deltaforge submit "
                + shop.restored
                + " --id=late --into=items="
                + shop.salvaged.resolve("batch-2.items.jsonl"));
  }

  private String cleanAll() {
    return onTerminal("clean", shop.old, "--keep", "1", "--keep-for", "0").out();
  }
}
