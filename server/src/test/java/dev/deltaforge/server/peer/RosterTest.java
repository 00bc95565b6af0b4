package dev.deltaforge.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.LocalCipher;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RosterTest {
  private final AtomicLong seconds = new AtomicLong();
  private final Roster leader = new Roster(() -> seconds.get() * 1_000_000_000);
  private final Roster follower = new Roster(() -> seconds.get() * 1_000_000_000);

  @BeforeEach
  void meet() {
    follower.follow(new Roster.Reply(null, true, leader.generation(), null, false));
  }

  @Test
  void aProcessOfAnotherGenerationIsNotListed() {
    leader.hear(new Roster(System::nanoTime).report("a", false));

    assertThat(leader.urls()).isEmpty();
  }

  @Test
  void aSilentProcessIsForgotten() {
    List.of("b", "a").forEach(url -> leader.hear(follower.report(url, false)));
    seconds.set(15);
    leader.hear(follower.report("b", false));
    assertThat(leader.urls()).containsExactly("a", "b");

    seconds.set(21);

    assertThat(leader.urls()).containsExactly("b");
  }

  @Test
  void aListIsSentOnceAndOutlivesItsLeader() {
    leader.hear(follower.report("a", false));
    follower.follow(
        new Roster.Reply(
            leader.hear(follower.report(null, false)).orElseThrow(),
            true,
            leader.generation(),
            null,
            false));
    seconds.set(15);
    assertThat(leader.hear(follower.report(null, false))).isEmpty();
    follower.follow(new Roster.Reply(null, true, leader.generation(), null, false));

    seconds.set(30);

    assertThat(follower.urls()).containsExactly("a");
  }

  @Test
  void aProcessEncryptsItsFilesIfTheLeaderDoes() {
    try {
      follower.follow(new Roster.Reply(null, true, leader.generation(), null, true));

      assertThat(LocalCipher.isOn()).isTrue();
    } finally {
      System.clearProperty(LocalCipher.PROPERTY);
    }
  }
}
