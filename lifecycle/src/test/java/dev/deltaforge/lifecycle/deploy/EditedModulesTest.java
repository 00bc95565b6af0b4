package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.job.JobCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Which edits of a job's one jar count as another function of an input, if that function uses
 * reflection.
 */
class EditedModulesTest {
  private static final String PAGES =
      """
      package org.library;
      import dev.deltaforge.api.*;
      import dev.deltaforge.api.input.Input;
      public class Pages implements JobModule<Rows<Pages.Row>> {
        public record Row(String id) {}
        public Rows<Row> define(Pipeline job) {
          return job.input(Input.of("rows", Row.class, "id").readAs(Row.class, Pages::read));
        }
        static Row read(Row row) {
          if (row.id().equals("rare")) return new Row(Rare.text());
          return Pages.class.getResource("absent") == null ? row : null;
        }
      }""";
  private static final String RARE =
      "package org.library; class Rare { static String text() { return \"%s\"; } }";
  private static final String MINE =
      """
      public class Mine implements Job {
        public void define(Pipeline job) {
          job.output("copy", job.include(org.library.Pages.class).filter(it -> !it.id().equals("%s")), "id");
        }
      }""";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"step,false", "build,false", "rare,true", "resource,true"})
  void onlyWhatTheFunctionCouldLoadNeedsConsent(String edit, boolean asks) throws IOException {
    try (ChangingStore site = new ChangingStore(folder)) {
      InputFunction before = InputFunction.of(deploy(site, ""), "rows");
      site.submit("{'id':'a'}");
      site.run();

      if (asks) {
        assertThatThrownBy(() -> deploy(site, edit)).hasMessageContaining("--reread rows");
      } else {
        assertThat(InputFunction.of(deploy(site, edit), "rows")).isEqualTo(before);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"plain,1", "Dialect,0"})
  void aLineIsNoNoiseIfALibraryLoadsTheJobsClassByAComputedName(String kind, int noise)
      throws IOException {
    String pages =
        PAGES
            .replace("Row(String id) {}", "Row(String id, String kind, String text) {}")
            .replace(
                "if (row.id().equals(\"rare\")) return new Row(Rare.text());",
                """
                try {
                  Class.forName(row.kind().equals("plain") ? "java.lang.String" : row.kind());
                } catch (ClassNotFoundException e) {
                  throw new IllegalStateException(e);
                }
                row = new Row(row.id(), "", "");""");
    Map<String, String> files =
        Map.of("Pages.java", pages, "Dialect.java", "class Dialect {}", "Mine.java", MINE);
    String line = "{'id':'a','kind':'%s','text':'%s'}";
    try (ChangingStore site = new ChangingStore(folder)) {
      site.ingest.trustFunctions();
      Jobs.deploy(site.store, "Mine", List.of(JobJars.of(folder, "mine.jar", files, List.of())));
      site.submit(line.formatted("plain", "a".repeat(300)));
      site.run();

      assertThat(site.submit(line.formatted(kind, "b".repeat(300))).noise()).isEqualTo(noise);
    }
  }

  private JobCode deploy(ChangingStore site, String edit) throws IOException {
    Map<String, String> files =
        Map.of(
            "Pages.java",
            PAGES,
            "Rare.java",
            RARE.formatted(edit.equals("rare")),
            "Mine.java",
            MINE.formatted(edit.equals("step")),
            "words.txt",
            "" + edit.equals("resource"),
            "META-INF/maven/pom.properties",
            "" + edit.equals("build"));
    return Jobs.deploy(
        site.store, "Mine", List.of(JobJars.of(folder, "mine.jar", files, List.of())));
  }
}
