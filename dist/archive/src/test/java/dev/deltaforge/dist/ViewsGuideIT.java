package dev.deltaforge.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the job of {@code docs/guides/views.md} with the archive's commands, without the lake. */
class ViewsGuideIT {
  private static final Pattern JOB = Pattern.compile("(?s)```sql\n(CREATE TABLE orders.*?)```");

  @TempDir Path folder;

  @Test
  void theViewsArePublishedAndAnEditGoesLiveUnderItsFilesName() throws Exception {
    Product product = new Product(folder);
    String page = Files.readString(folder.resolve("deltaforge/docs/guides/views.md"));
    String job = JOB.matcher(page).results().findFirst().orElseThrow().group(1);
    Path sql = Files.writeString(folder.resolve("shop.sql"), job);
    Path orders =
        Files.writeString(
            folder.resolve("orders.jsonl"),
            """
            {"id": 1, "city": "Oslo", "customer": 7, "amount": 2.5}
            {"id": 2, "city": "Oslo", "customer": 8, "amount": 4}
            """);
    Path store = folder.resolve("store");
    product.run("init", store, "--sql", sql).text();
    product.run("submit", store, orders).text();
    product.run("run", store).text();
    assertThat(printed(product, "get", store, "cities"))
        .isEqualTo("{\"city\":\"Oslo\",\"orders\":2,\"revenue\":6.50}");

    Files.writeString(sql, job.replace("<= 3", "<= 1"));

    assertThat(printed(product, "deploy", store, "--sql", sql, "--wait"))
        .isEqualTo("Deployed " + sql + ", which is now live.");
    assertThat(printed(product, "get", store, "best_customers"))
        .isEqualTo("{\"city\":\"Oslo\",\"customer\":8,\"spent\":4.00}");
  }

  private String printed(Product product, Object... arguments) throws Exception {
    return Product.outcomeOf(product.command(arguments), folder).text().strip();
  }
}
