package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Named;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.TrustedCsv;
import dev.deltaforge.protocol.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that parse as CSV, but may mean other rows. */
class MisreadCsvTest extends SiteTest {
  record Item(String id, Optional<String> note, Optional<Long> n, Optional<byte[]> hash) {}

  @TrustedCsv
  record Trusted(String id, Optional<String> note, Optional<Long> n) {}

  @BeforeEach
  @Override
  protected void open(@TempDir Path folder) {
    site = new Site(folder, Input.of("items", Item.class, "id"), "id");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id>note>n~a>"Live>1~b>x>2~c>12">3~       | quotes in row 2 join lines
          id,note,n,deleted~a,Bolts, 5,1,~         | each row has 5
          id,note,n,deleted~b,x,1,~a,x,5,1,~       | this row has 5
          id,note,n,deleted~a,x,5,1,~b,x,1,~       | earlier rows have 5
          a,~id,n~z,2~                             | row 1 above it may be a record
          a b,~id,n~y z,~                          | row 1 above it may be a record
          `# 1,x~id,note~# 2,y~`                   | row 1 above it may be a record
          `# 1,~id,note~# 2,y~`                    | row 1 above it may be a record
          id,notea,xb,y                            | Keep its line ends
          a,1~,~id,n~z,2~                          | row 1 above it may be a record
          a,x~,~id,note~z,y~                       | row 1 above it may be a record
          a b,~id,n~z,2~                           | row 1 above it may be a record
          id,note,n~a,Main St,5,~                  | each row has 4
          "id","n"~"","5"~                         | key [id] is empty
          "id","n"~"c:\\\\logs",4~"home",\\N~     | backslash in row 2
          a,1~id,n~z,2~                            | row 1 above it may be a record
          id,n~4.00638E+12,1~                      | rounded
          id,n~4.0064e+12,1~                       | rounded
          id,n~a,1.23457e+06~                      | rounded
          id,note~a,"x~y,z"~                       | @TrustedCsv
          id>note~a>CORP\\tom~                   | @TrustedCsv
          id>note^~a>two\\nlines^~               | backslash in row 2
          id,note^~a,red~b,"~c,"~d,blue~           | quotes in row 3 join lines
          id,note^~a,"x^~y,z"^~                    | quotes in row 2 join lines
          id,note~--,----~a,x~                     | rule of dashes
          id,note~a,x~Note,ID~y,b~                 | repeats the header
          id~a~\uFEFFid~b~                         | repeats the header
          id,note,n~a,two\\nlines,1~b,x,\\N~       | backslash in row 2
          id>note~a>C:\\\\data~                    | backslash in row 2
          """)
  void aDoubtfulFileIsRefused(String text, String cause) throws IOException {
    save("a.csv", text);
    assertRefused(() -> site.submit("a.csv"), BAD_INPUT, "a.csv", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id,note~a,""~                            | /0/note | ""
          id,note~"a",~                            | /0/note | null
          id,note~"a",                             | /0/note | null
          id,note,n~"a",,1~                        | /0/note | null
          "id","note"~"a",""~                      | /0/note | null
          "id","note"~"a",""~"b",~                 | /0/note | ""
          id>note~a>\\N~                           | /0/note | null
          id>note~a>C:\\data\\new~                 | /0/note | "C:\\\\data\\\\new"
          id>note~a>C:\\temp~                      | /0/note | "C:\\\\temp"
          id>note>n~a>AC\\DC>\\N~b>x\\ny>1~        | /1/note | "x\\\\ny"
          Stock in March~id,note,n~a,x,1~          | /0/id   | "a"
          id,n,note~a,1,x,~b,2,y,~                 | /0/note | "x"
          id,note~a,"x",~                          | /0/note | "x"
          id,n~"",5~                               | /0/id   | ""
          id,n~"",~                                | /0/id   | ""
          id,n~a,1~Total,1~                        | /0/id   | "Total"
          id,note~a,"c:\\\\logs"~                  | /0/note | "c:\\\\\\\\logs"
          id,note,~a,x,~b,y~                       | /0/note | "x"
          id,hash~a,NULL~                          | /0/hash | null
          id,note\u00A0~a,x~                       | /0/note | "x"
          id,\u200Bdeleted~a,true~b,~              | /0/id   | "b"
          ID,of March,~id,n,note~a,1,x~            | /0/n    | 1
          id,n~a,1.5e+07~                          | /0/n    | 15000000
          sep=;~id;note~a;x~                       | /0/note | "x"
          `# by a tool, v1~id,n~a,1~`              | /0/n    | 1
          id,note^~a,"x~y,z"^~                     | /0/note | "x\\ny,z"
          id>note^~a>CORP\\bob^~                 | /0/note | "CORP\\\\bob"
          id,n~a,1~b,2~c,3~                        | /2/note | null
          id~id~                                   | /0/id   | "id"
          id,note~a,"x~y,z"~b,"p,q"~               | /0/note | "x\\ny,z"
          "id","note"~a,"x~y,z"~                   | /0/note | "x\\ny,z"
          """)
  void aSoundFileGivesWhatItsWriterMeant(String text, String path, String json) throws IOException {
    save("a.csv", text);
    site.submit("a.csv");
    assertThat(site.records().at(path).toString()).isEqualTo(json);
  }

  @Test
  void aRowOfEmptyCellsIsARecordIfAFolderGivesItsKey() throws IOException {
    save("in/id=c/a.csv", "note,n~,~");
    site.submit("in");
    assertThat(site.records().at("/0/id").asText()).isEqualTo("c");
  }

  @Test
  void aFolderWithoutAValueIsTheEmptyText() throws IOException {
    save("in/note=/n=/a.csv", "id~a~");
    save("in/note=__HIVE_DEFAULT_PARTITION__/a.csv", "id~b~");
    site.submit("in");
    assertThat(site.records().findValues("note")).hasToString("[\"\", null]");
    assertThat(site.records().at("/0/n").isNull()).isTrue();
  }

  @Test
  void aNameKeepsItsQuotesIfAFieldHasThem(@TempDir Path other) throws IOException {
    record Survey(String id, @Named("say \"pop\"?") String pop, @Named("say soda") String soda) {}
    site.close();
    site = new Site(other, Input.of("items", Survey.class, "id"), "id");
    save("a.csv", "id,\"say \"\"pop\"\"?\",say \"soda\"~a,yes,no~");
    site.submit("a.csv");
    assertThat(site.records().get(0)).map(it -> it.asText()).containsExactly("a", "yes", "no");
  }

  @Test
  void onlyKnownMarkersAndHiddenFilesAreLeftOut() throws IOException {
    save("in/_other.csv", "id~a~");
    save("in/_more/b.csv", "id~b~");
    for (String name :
        "_SUCCESS _committed_12 _temporary/0/c.csv _c.csv.tmp .c.csv".split(" ", -1)) {
      save("in/" + name, "id~c~");
    }
    site.submit("in");
    assertThat(site.records().findValuesAsText("id")).containsOnly("a", "b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.csv                      | id,_change_type~a,insert~b,delete~
          a.csv                      | id,_CHANGE_TYPE,deleted~a,UPDATE_BEFORE,false~
          _change_type=delete/a.csv  | id~a~
          a.jsonl                    | {"_change_type": "update_preimage", "id": "a"}~
          """)
  void aChangeFeedsOldRowsAreRefused(String name, String text) throws IOException {
    save(name, text);
    assertRefused(() -> site.submit(name), BAD_INPUT, "change feed", "\"deleted\"");
  }

  @Test
  void aChangeFeedWhoseDeletesAreMarkedIsRead() throws IOException {
    save("a.csv", "id,_change_type,deleted~a,insert,~a,delete,true~b,update_postimage,~c,,~");
    assertThat(site.submit("a.csv").warnings()).asString().doesNotContain("_change_type");
    assertThat(site.records().findValuesAsText("id")).containsOnly("b", "c");
  }

  @Test
  void anEmptyFileRefusesOnlyASnapshotAndOnlyIfItIsNoPartOfSpark() throws IOException {
    Submission snapshot = Submission.fresh().withKind(Submission.Kind.SNAPSHOT);
    save("in/part-00001-c000.csv", "id,note,n,hash~a,x,1,~");
    save("in/part-00000-c000.csv", "");
    save("south.csv", "");
    assertRefused(() -> site.submit(snapshot, "in", "south.csv"), BAD_INPUT, "south.csv", "empty");
    site.submit("south.csv");
    site.submit(snapshot, "in");
    assertThat(site.records()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id,note~a,"x~y,z"~                       | /0/note | "x\\ny,z"
          id>note~a>CORP\\tom~                     | /0/note | "CORP\\\\tom"
          Year,2027~,~id,n~z,2~                    | /0/id   | "z"
          By,Ada~id,note~z,y~                      | /0/id   | "z"
          a b,~id,n~y z,~                          | /0/id   | "y z"
          id,note~--,----~                         | /0/id   | "--"
          id,note~ID,Note~                         | /0/id   | "ID"
          id,note~a, x,~                           | /0/note | " x"
          id,n~4.00638E+12,1~                      | /0/id   | "4.00638E+12"
          """)
  void theJobsWordSettlesADoubt(String text, String path, String json, @TempDir Path other)
      throws IOException {
    site.close();
    site = new Site(other, Input.of("items", Trusted.class, "id"), "id");
    aSoundFileGivesWhatItsWriterMeant(text, path, json);
  }

  private void save(String name, String text) throws IOException {
    site.file(name, text.replace('~', '\n').replace('>', '\t').replace('^', '\r'));
  }
}
