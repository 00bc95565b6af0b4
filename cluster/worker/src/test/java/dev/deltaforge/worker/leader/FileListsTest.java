package dev.deltaforge.worker.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.model.State;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.link.LinkListener;
import dev.deltaforge.worker.task.FileList;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FileListsTest {
  /** Answers any question with the number of lists that it has been sent. */
  private static final class Counter implements Link.Receiver {
    private final AtomicInteger lists = new AtomicInteger();

    @Override
    public void receive(Link from, Object message) {
      if (message instanceof Link.Question question) {
        question.answer(lists::get);
      } else if (message instanceof FileList) {
        lists.incrementAndGet();
      }
    }

    @Override
    public void closed(Link link) {}
  }

  @Test
  void onlyAnHeirIsToldItsFilesAgain() throws IOException {
    try (var stays = listener();
        var leaves = listener();
        var heir = listener();
        var pool = WorkerPool.ofNewWorkers(Machine.SECRET)) {
      FileLists lists = new FileLists(pool, 8);
      lists.tellAll(State.EMPTY, new Pairs(List.of(addressOf(stays), addressOf(leaves))));
      while (!pool.hears(addressOf(heir))) {
        LockSupport.parkNanos(10_000_000);
      }

      Pairs later = new Pairs(List.of(addressOf(stays), addressOf(heir)));
      lists.tellHeirs(later);
      lists.tellHeirs(later);

      assertThat(later.owners().stream().map(it -> pool.to(it).link().ask("lists?").join()))
          .containsExactly(1, 1);
    }
  }

  private static LinkListener listener() throws IOException {
    return new LinkListener("127.0.0.1", 0, Machine.SECRET, Counter::new);
  }

  private static Address addressOf(LinkListener listener) {
    return new Address("127.0.0.1", listener.port());
  }
}
