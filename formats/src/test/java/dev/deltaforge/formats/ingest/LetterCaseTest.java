package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.codec.Named;
import dev.deltaforge.api.input.CaseSensitive;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Submission;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Names of JSON Lines that are in another letter case than the input's. */
class LetterCaseTest {
  record Item(@Named("größe") Optional<String> size) {}

  record Sale(long id, Optional<Long> netCents, Optional<Item> item) {}

  record Twins(long id, Optional<Long> ab, Optional<Long> aB) {}

  @CaseSensitive
  record Exact(long id, Optional<Long> netCents) {}

  @TempDir Path folder;

  @Test
  void fieldsAndTheDeleteMarkerAreMatched() throws IOException {
    assertThat(
            kept(
                Sale.class,
                "{'ID':1,'netcents':5,'Item':{'GRÖßE':'x'}}",
                "{'id':2}",
                "{'id':2,'Deleted':true}"))
        .isEqualTo("[{'id':1,'netCents':5,'item':{'größe':'x'}}]");
  }

  @Test
  void theOrderIsMatched() throws IOException {
    assertThat(
            kept(
                Input.of("rows", Sale.class, "id").orderedBy("seq"),
                "{'id':1,'deleted':true,'SEQ':2}",
                "{'id':1,'Seq':1}"))
        .isEqualTo("[]");
  }

  @Test
  void theExactNameCountsWhereverItStands() throws IOException {
    assertThat(kept(Sale.class, "{'ID':'x','Id':8,'id':1,'iD':9,'deleted':false,'Deleted':true}"))
        .isEqualTo("[{'id':1,'netCents':null,'item':null}]");
    assertThat(kept(Twins.class, "{'id':1,'ab':2}")).isEqualTo("[{'id':1,'ab':2,'aB':null}]");
  }

  @Test
  void anAmbiguousNameIsRefused() {
    assertThatThrownBy(() -> kept(Sale.class, "{'id':1,'netcents':5,'NETCENTS':6}"))
        .hasMessageContaining(
            "\"netCents\" that is given both as \"netcents\" and as \"NETCENTS\"");
    assertThatThrownBy(() -> kept(Sale.class, "{'id':1,'Deleted':true,'DELETED':false}"))
        .hasMessageContaining("is given both as");
    assertThatThrownBy(() -> kept(Twins.class, "{'id':1,'AB':5}"))
        .hasMessageContaining("\"ab\" that may be given as \"AB\", and so may \"aB\"");
  }

  @Test
  void aCaseSensitiveInputIgnoresThem() throws IOException {
    assertThat(kept(Exact.class, "{'id':1,'netcents':5,'Deleted':true}"))
        .isEqualTo("[{'id':1,'netCents':null}]");
  }

  @Test
  void aNameThatIsIgnoredForItsCaseIsReported() throws IOException {
    try (Site site = new Site(folder, Input.of("rows", Exact.class, "id"), "id")) {
      site.file("a.jsonl", "{\"id\":1,\"DELETED\":true,\"other\":1}\n{\"id\":2,\"Deleted\":true}");

      assertThat(site.submit("a.jsonl").warnings())
          .singleElement()
          .matches(it -> it.text().contains("\"DELETED\""));
    }
  }

  /** A compressed snapshot is kept as it came, so both its submission and the run parse it. */
  private String kept(Class<? extends Record> type, String... lines) throws IOException {
    return kept(Input.of("rows", type, "id"), lines);
  }

  private String kept(Input<?> input, String... lines) throws IOException {
    try (Site site = new Site(Files.createTempDirectory(folder, "site"), input, "id")) {
      byte[] bytes = Site.gzip(String.join("\n", lines).replace('\'', '"'));
      site.ingest.submit(
          Submission.fresh().withKind(Submission.Kind.SNAPSHOT),
          "body",
          StreamCompression.GZIP,
          new ByteArrayInputStream(bytes));
      assertThat(site.lastBatch().parts().get(0).original()).isNotNull();
      return site.records().toString().replace('"', '\'');
    }
  }
}
