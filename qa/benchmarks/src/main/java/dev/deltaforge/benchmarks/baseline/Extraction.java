package dev.deltaforge.benchmarks.baseline;

import com.google.common.net.InternetDomainName;
import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.examples.webindex.Link;
import dev.deltaforge.examples.webindex.Page;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.types.StructType;

/**
 * Stage 1, with the very code that DeltaForge runs. Terms travel joined by spaces: it is cheaper.
 */
final class Extraction {
  private static final String GUAVA = "guava-33.8.0-jre";
  private static final StructType PAGE =
      StructType.fromDDL(
          """
          source STRING, source_domain STRING, terms STRING,
          links ARRAY<STRUCT<target: STRING, domain: STRING, anchor: STRING, weight: LONG, terms: STRING>>""");

  static {
    String loaded =
        InternetDomainName.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    if (!loaded.contains(GUAVA)) {
      throw new IllegalStateException(
          "Put %s before %s on the class path.".formatted(GUAVA, loaded));
    }
  }

  private Extraction() {}

  /** Returns a row for each page. A link has terms only if it is external. */
  static Dataset<Row> of(Dataset<Row> crawl) {
    return crawl
        .select("url", "html")
        .map((MapFunction<Row, Row>) Extraction::page, Encoders.row(PAGE));
  }

  private static Row page(Row fetched) {
    Page page = Page.parse(fetched.getString(0), Utf8.of(fetched.getString(1)));
    Row[] links = page.links().stream().map(Extraction::link).toArray(Row[]::new);
    return RowFactory.create(
        fetched.getString(0), page.domain(), String.join(" ", page.terms()), links);
  }

  private static Row link(Link link) {
    String terms = link.external() ? String.join(" ", link.terms()) : "";
    return RowFactory.create(
        link.target(), link.targetDomain(), link.anchor(), link.weight(), terms);
  }
}
