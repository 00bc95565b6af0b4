package dev.deltaforge.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class UploadHoldTest {
  @TempDir Path folder;

  @Test
  void anotherProcessWaitsUntilItIsLifted() {
    hold().place(Duration.ofDays(1));

    var passed = CompletableFuture.runAsync(hold()::pass).thenApply(nothing -> true);

    assertThat(passed.copy().completeOnTimeout(false, 300, TimeUnit.MILLISECONDS).join()).isFalse();
    hold().lift();
    assertThat(passed.join()).isTrue();
  }

  @Test
  void whoeverHasWaitedItOutRemovesIt() {
    new LocalStorage(folder).putIfAbsent("hold-1-" + UUID.randomUUID() + ".0", new byte[0]);

    hold().pass();

    assertThat(new LocalStorage(folder).list("")).noneMatch(name -> name.startsWith("hold-"));
  }

  @Test
  @Timeout(60)
  void aRenewalThatLandsAfterTheLiftHoldsNobody() {
    new LocalStorage(folder).putIfAbsent("hold-86400-" + UUID.randomUUID() + ".3", new byte[0]);

    hold().pass();
    hold().lift();

    assertThat(new LocalStorage(folder).list("")).isEmpty();
  }

  @Test
  @Timeout(60)
  void aLivingHolderRenewsIt() throws InterruptedException {
    UploadHold hold = hold();
    hold.place(Duration.ofSeconds(1));

    while (new LocalStorage(folder)
        .list("").stream().noneMatch(name -> name.matches("hold-.*\\.[1-9][0-9]*"))) {
      Thread.sleep(20);
    }
    hold.lift();
  }

  private UploadHold hold() {
    return new UploadHold(new LocalStorage(folder));
  }
}
