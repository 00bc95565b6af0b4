package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.InternetDomainName;
import dev.deltaforge.examples.webindex.WebIndex;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jsoup.Jsoup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code backup --partitions}. */
class RepartitionTest {
  @TempDir Path folder;

  /** The pages lie in blob files, and the pending recrawl has markers. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 1000})
  void aCopyOfWebPagesGoesOnAsItsOriginalDoes(int partitions) throws Exception {
    Path crawl = folder.resolve("crawl");
    Path old = folder.resolve("old");
    Path copy = folder.resolve("copy");
    json(
        "generate",
        "--profile=web",
        "--pages=40",
        "--loads=recrawl:30,cosmetic:30",
        "--out",
        crawl);
    Path jars = folder.resolve("jars");
    Jars.copy(jars, WebIndex.class, Jsoup.class, InternetDomainName.class);
    json("init", old, "--pipeline=webindex", "--jar", jars, "--partitions=7");
    json("submit", old, crawl.resolve("000-build"), "--id=build");
    json("run", old);
    json("submit", old, crawl.resolve("001-recrawl-30"));

    json("backup", old, copy, "--partitions", partitions);

    assertThat(partitionsOf(copy)).isEqualTo(partitions);
    assertThat(json("history", copy).get("versions")).hasSize(1);
    assertThat(json("submit", copy, crawl.resolve("000-build"), "--id=build").get("duplicate"))
        .hasToString("true");
    for (Path store : List.of(old, copy)) {
      json("submit", store, crawl.resolve("002-cosmetic-30"));
      json("run", store, "--mode=incremental");
    }
    assertThat(digestsOf(copy)).hasSize(4).isEqualTo(digestsOf(old));
    run("verify", copy).succeeded();
  }

  @Test
  void aRestoredCopyHasItsOrderAndQuarantines() throws IOException {
    Shop shop = new Shop(folder, Shop::deployOrdered);
    shop.publish("the-longest-id", "a d e f g h");
    json("quarantine", shop.old, "d", "e");
    json("run", shop.old);
    shop.submit(shop.old, "pending", "a i");
    json("backup", shop.old, shop.backup, "--partitions=11");
    shop.catchUp().succeeded();
    shop.rehearse();
    for (Path store : List.of(shop.old, shop.restored)) {
      shop.submit(store, "later", "f j");
      json("release", store, "d");
    }

    json("run", shop.old);
    json("run", shop.restored);
    assertThat(partitionsOf(shop.restored)).isEqualTo(11);
    assertThat(digestsOf(shop.restored)).isNotEmpty().isEqualTo(digestsOf(shop.old));
    assertThat(json("quarantined", shop.restored).findValuesAsText("id")).containsExactly("e");
    run("verify", shop.restored).succeeded();
  }

  @Test
  void aPendingRollbackIsPublishedFirst() throws IOException {
    Shop shop = new Shop(folder);
    List<JsonNode> first = digestsOf(shop.old);
    shop.publish("mistake", "a x");
    json("rollback", shop.old, "--to=1");

    json("backup", shop.old, shop.backup, "--partitions=3");

    assertThat(digestsOf(shop.backup)).isEqualTo(first).isNotEqualTo(digestsOf(shop.old));
  }

  @Test
  void aBatchThatTheCopyLacksRefusesTheRestore() throws IOException {
    Shop shop = new Shop(folder);
    shop.publish("mistake", "a x");
    json("backup", shop.old, shop.backup, "--partitions=3");
    json("rollback", shop.old, "--to=1");

    shop.catchUp().failed(2, "Pause the producers");
    assertThat(Store.exists(new LocalStorage(shop.restored))).isFalse();
  }

  @Test
  void aBadNumberIsRefusedBeforeAnythingIsCopied() throws IOException {
    Shop shop = new Shop(folder);

    run("backup", shop.old, shop.backup, "--partitions=0").failed(2, "from 1 to 65535");
    assertThat(shop.backup).doesNotExist();
  }

  private static int partitionsOf(Path location) {
    try (Store store = Store.open(new LocalStorage(location))) {
      return store.partitions();
    }
  }

  private static List<JsonNode> digestsOf(Path store) {
    return json("history", store).get("versions").get(0).get("tables").findValues("digest");
  }
}
