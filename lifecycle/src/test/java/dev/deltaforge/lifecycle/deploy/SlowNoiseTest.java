package dev.deltaforge.lifecycle.deploy;

import static dev.deltaforge.lifecycle.deploy.NoisyStore.changes;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.html;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.line;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Noise is staged, and another key is published before it is accepted. Nothing is removed. */
class SlowNoiseTest {
  @TempDir Path folder;

  @Test
  void isAcceptedAfterARun() throws IOException {
    assertAcceptedAfter(site -> {});
  }

  @Test
  void isAcceptedAfterACleanUpThatKeepsItsVersion() throws IOException {
    assertAcceptedAfter(site -> site.store.clean(10));
  }

  @Test
  void isAcceptedAfterAnEditAndNewerNoise() throws IOException {
    assertAcceptedAfter(
        site -> {
          edit(site);
          assertThat(site.send(line("two", html("b", "2"))).noise()).isOne();
        });
  }

  @Test
  void isAcceptedAfterAnEditWhoseLogEntryIsCleanedUp() throws IOException {
    assertAcceptedAfter(
        site -> {
          edit(site);
          for (int i = 0; i < 70; i++) {
            site.send(line("three", html("c" + i, "1")));
          }
          site.published();
          site.store.clean(10);
          assertThatThrownBy(() -> site.store.batches(2, 4)).hasMessageContaining("cleaned up");
        });
  }

  @Test
  void isAcceptedAfterAnEdit() throws IOException {
    assertAcceptedAfter(SlowNoiseTest::edit);
  }

  private static void edit(NoisyStore site) {
    site.send(line("one", html("edited", "1")));
    site.published();
  }

  private void assertAcceptedAfter(Consumer<NoisyStore> meanwhile) throws IOException {
    try (var site = new NoisyStore(folder)) {
      site.deploy(1);
      site.send(line("one", html("a", "1")));
      site.published();
      assertThat(site.send(line("one", html("a", "2"))).noise()).isOne();
      site.published();

      Submission batch = changes();
      var staged = site.stage(batch, line("one", html("a", "3")));
      site.send(line("two", html("b", "1")));
      site.published();
      meanwhile.accept(site);

      assertThat(site.ingest.accept(batch, List.of(staged)).noise()).isOne();
    }
  }
}
