package dev.deltaforge.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Standard output holds a command's results and nothing else. */
class JobLogTest {
  @Test
  void whatAJobPrintsGoesToStandardError(@TempDir Path folder) throws Exception {
    Notebook book = new Notebook(folder);
    Path jar = folder.resolve("talkative.jar");
    String check = "if (word.equals(\"boom\"))";
    Jars.editedTally(jar, check, "System.out.println(\"checking \" + word); " + check);
    Path store = folder.resolve("talkative");
    Cli.json("init", store, "--pipeline", "com.example.Tally", "--jar", jar);
    Cli.json("submit", store, book.batch("a", "fox"));

    Cli.Result run = Cli.finish(Cli.start("run", store, "--json")).succeeded();

    assertThat(run.out()).hasLineCount(1).doesNotContain("checking fox");
    assertThat(run.err()).contains("checking fox");
  }

  @Test
  void aJobThatClosesItsOutputLeavesStandardErrorOpen(@TempDir Path folder) throws Exception {
    Notebook book = new Notebook(folder);
    Path jar = folder.resolve("tidy.jar");
    String check = "if (word.equals(\"boom\"))";
    Jars.editedTally(jar, check, "System.out.close(); " + check);
    Path store = folder.resolve("tidy");
    Cli.json("init", store, "--pipeline", "com.example.Tally", "--jar", jar);
    Cli.json("submit", store, book.batch("a", "boom"));

    assertThat(Cli.finish(Cli.start("run", store)).err()).contains("the word is too loud");
  }
}
