package dev.deltaforge.spark.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.host.CacheSettings;
import dev.deltaforge.store.cache.DiskCache;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ExecutorResourcesTest {
  @Test
  void aStoreThatOnlyTheExecutorCannotOpenIsNoMistakeOfTheUser() {
    var resources =
        new ExecutorResources(
            "elsewhere://store",
            "id",
            new CacheSettings(new DiskCache(Optional.empty(), 0), 1 << 20),
            null);

    assertThatThrownBy(resources::files)
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE))
        .hasMessageContaining("elsewhere://store");
  }
}
