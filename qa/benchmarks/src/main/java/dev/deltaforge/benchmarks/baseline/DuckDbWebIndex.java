package dev.deltaforge.benchmarks.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.examples.webindex.Link;
import dev.deltaforge.examples.webindex.Page;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.apache.spark.sql.Row;
import org.duckdb.DuckDBFunctions;

/**
 * The four tables of {@code webindex} on DuckDB, from a whole crawl to Parquet.
 *
 * <p>A Java function cannot return a list to DuckDB, so the extractor returns one string for each
 * page. {@code #1} ends its parts, {@code #2} its links and {@code #3} their fields. Only an anchor
 * can hold a {@code #} of its own, which travels as {@code #0}.
 *
 * <p>As on Spark, each domain's terms are counted by hand, which saves up to a quarter of a run.
 * They arrive as one string, so a domain may have about two million pages at most.
 */
final class DuckDbWebIndex implements AutoCloseable {
  private static final String SCRIPT =
      """
      CREATE TABLE extracted AS
      SELECT source, part[1] AS domain, part[2] AS terms, part[3]::BIGINT AS weight, part[4] AS links
      FROM (SELECT url AS source, string_split(extract_page(url, html), '#1') AS part
            FROM $pages);

      CREATE TABLE links AS
      SELECT source, source_domain, weight, field[1] AS target, field[2] AS domain,
        replace(field[3], '#0', '#') AS anchor, field[4] AS terms
      FROM (SELECT source, domain AS source_domain, weight,
              string_split(unnest(string_split(links, '#2')), '#3') AS field
            FROM extracted WHERE links != '');

      COPY (SELECT target, source, anchor, weight FROM links) TO '$out/inlinks' ($parquet);

      CREATE TABLE pages AS
      SELECT domain, target AS url, count(*) AS inlinks, sum(weight)::BIGINT AS score
      FROM links GROUP BY target, domain;

      COPY (SELECT url, inlinks, score FROM pages) TO '$out/pages' ($parquet);

      CREATE TABLE counts AS
      SELECT domain, part[1] AS terms, part[2] AS counts, part[3] AS commonest
      FROM (SELECT domain, string_split(count_terms(string_agg(terms, ' ')), '#1') AS part
            FROM (SELECT domain, terms FROM extracted UNION ALL SELECT domain, terms FROM links)
            WHERE terms != '' GROUP BY domain);

      COPY (SELECT domain, unnest(string_split(terms, ' ')) AS term,
              unnest(string_split(counts, ' '))::BIGINT AS count FROM counts)
      TO '$out/domain_terms' ($parquet);

      COPY (
        SELECT domain, coalesce(crawled, 0) AS crawled, coalesce(inlinks, 0) AS inlinks,
          coalesce(score, 0) AS score, coalesce(referring_domains, 0) AS referring_domains,
          [{'source': it.source, 'target': it.target, 'weight': -it.rank}
            FOR it IN coalesce(best_links, [])] AS top_links,
          [{'url': it.url, 'score': -it.rank} FOR it IN coalesce(best_pages, [])] AS top_pages,
          [{'term': it.term, 'count': -it.rank} FOR it IN coalesce(best_terms, [])] AS top_terms
        FROM (SELECT domain, count(*) AS crawled FROM extracted GROUP BY domain)
        FULL JOIN (SELECT domain, min({'rank': -score, 'url': url}, 10) AS best_pages
                   FROM pages GROUP BY domain) USING (domain)
        LEFT JOIN (SELECT domain, count(*) AS inlinks, sum(weight)::BIGINT AS score,
                     count(DISTINCT source_domain) AS referring_domains,
                     min({'rank': -weight, 'source': source, 'target': target}, 10) AS best_links
                   FROM links WHERE domain != source_domain GROUP BY domain) USING (domain)
        LEFT JOIN (SELECT domain, list_sort(
                     [{'rank': split_part(it, '#3', 1)::BIGINT, 'term': split_part(it, '#3', 2)}
                       FOR it IN string_split(commonest, '#2')]) AS best_terms
                   FROM counts) USING (domain)
      ) TO '$out/domains' ($parquet);

      DROP TABLE extracted; DROP TABLE links; DROP TABLE pages; DROP TABLE counts""";

  private static final String PARQUET = "FORMAT parquet, PER_THREAD_OUTPUT, OVERWRITE";

  private final Connection database = DriverManager.getConnection("jdbc:duckdb:");

  /** Opens a database in memory, which overflows to {@code spill}. */
  DuckDbWebIndex(Path spill) throws SQLException {
    execute("SET threads = " + Runtime.getRuntime().availableProcessors());
    execute("SET preserve_insertion_order = false");
    execute("SET temp_directory = '%s'".formatted(quoted(spill)));
    DuckDBFunctions.scalarFunction()
        .withName("extract_page")
        .withParameters(String.class, String.class)
        .withReturnType(String.class)
        .withFunction(DuckDbWebIndex::extract)
        // Otherwise the optimizer may copy the call into each expression that uses its result.
        .withVolatile()
        .register(database);
    DuckDBFunctions.scalarFunction()
        .withName("count_terms")
        .withParameter(String.class)
        .withReturnType(String.class)
        .withFunction(DuckDbWebIndex::countTerms)
        .withVolatile()
        .register(database);
  }

  /** Returns SQL that reads a crawl, which must have one line for each page, and no deletes. */
  static String jsonLines(Path crawl) {
    return "read_ndjson('%s/*', columns = {url: 'VARCHAR', html: 'VARCHAR'})"
        .formatted(quoted(crawl));
  }

  /** Returns SQL that reads what {@link #convert} wrote. */
  static String parquet(Path crawl) {
    return "read_parquet('%s/*')".formatted(quoted(crawl));
  }

  void convert(Path jsonLines, Path parquet) {
    execute(
        "COPY (FROM %s) TO '%s' (%s, ROW_GROUP_SIZE_BYTES '32MB')"
            .formatted(jsonLines(jsonLines), quoted(parquet), PARQUET));
  }

  /** Writes each table to its folder under {@code out}. Every page is parsed once. */
  void run(String pages, Path out) {
    for (String statement : SCRIPT.split(";")) {
      execute(
          statement
              .replace("$parquet", PARQUET)
              .replace("$pages", pages)
              .replace("$out", quoted(out)));
    }
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }

  private static String extract(String url, String html) {
    Page page = Page.parse(url, Utf8.of(html));
    StringBuilder packed = new StringBuilder(4096).append(page.domain()).append("#1");
    packed.append(String.join(" ", page.terms())).append("#1");
    packed.append(page.links().isEmpty() ? 0 : page.links().get(0).weight()).append("#1");
    String separator = "";
    for (Link link : page.links()) {
      packed.append(separator).append(link.target()).append("#3").append(link.targetDomain());
      packed.append("#3").append(link.anchor().replace("#", "#0")).append("#3");
      packed.append(link.external() ? String.join(" ", link.terms()) : "");
      separator = "#2";
    }
    return packed.toString();
  }

  /** Returns one domain's different terms, their counts, and the commonest with their ranks. */
  private static String countTerms(String joined) {
    TermCounts terms = new TermCounts();
    terms.addAll(joined.getBytes(UTF_8));
    StringBuilder packed = new StringBuilder(new String(terms.terms(), UTF_8));
    String separator = "#1";
    for (long count : terms.counts()) {
      packed.append(separator).append(count);
      separator = " ";
    }
    separator = "#1";
    for (Row term : terms.commonest(20)) {
      packed.append(separator).append(term.getLong(0)).append("#3").append(term.getString(1));
      separator = "#2";
    }
    return packed.toString();
  }

  private void execute(String sql) {
    try (Statement statement = database.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException("DuckDB failed: " + e.getMessage(), e);
    }
  }

  private static String quoted(Path path) {
    return path.toString().replace("'", "''");
  }
}
