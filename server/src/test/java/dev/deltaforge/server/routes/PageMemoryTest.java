package dev.deltaforge.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageMemoryTest {
  private static final int HEAP = 256 << 20;
  private static final int PAGE = 4 << 20;

  private final PageMemory memory = new PageMemory(HEAP, 100, Duration.ZERO);
  private final List<PageMemory.Hold> unread = new ArrayList<>();

  @Test
  void unreadPagesKeepOutOnlyOtherLongOnes() {
    for (int i = 0; i < 100; i++) {
      make(PAGE);
    }

    assertThat(unread.size() * PAGE).isBetween(HEAP / 8, HEAP / 4);
    assertThat(make(10_000)).isTrue();
    unread.remove(0).close();
    assertThat(make(PAGE)).isTrue();
  }

  @Test
  void aRowThatExceedsTheBudgetGoesAlone() {
    assertThat(make(HEAP / 3)).isTrue();
    assertThat(make(PAGE)).isFalse();
  }

  private boolean make(int bytes) {
    PageMemory.Hold room = memory.hold();
    try {
      room.require(bytes, Math.max(bytes, PAGE));
    } catch (DeltaForgeException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED);
      return false;
    }
    room.keep(bytes);
    return unread.add(room);
  }
}
