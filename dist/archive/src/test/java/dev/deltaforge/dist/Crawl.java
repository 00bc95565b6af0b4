package dev.deltaforge.dist;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;

/**
 * A crawl and a few changes to it.
 *
 * @param tables the rows and digests that {@code webindex} makes of both, without Spark
 */
record Crawl(Path build, Path changes, JsonNode tables) {
  static Crawl generate(Product product, Path folder) throws Exception {
    product.run("generate", "--pages=2000", "--loads=day", "--out", folder).json();
    Path build = folder.resolve("000-build");
    Path changes = folder.resolve("001-day");
    Path store = folder.resolve("store");
    init(product, store);
    product.run("submit", store, build).json();
    product.run("submit", store, changes).json();
    product.run("run", store).json();
    return new Crawl(build, changes, product.run("verify", store).json().get("tables"));
  }

  static void init(Product product, Object store) throws Exception {
    product.run("init", store, "--pipeline=webindex", "--partitions=8").json();
  }
}
