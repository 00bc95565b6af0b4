package dev.deltaforge.kubernetes;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabric8.kubernetes.api.model.ObjectMeta;
import io.fabric8.kubernetes.api.model.ObjectMetaBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class StrandedPodsTest {
  @Test
  void aPodIsStrandedOnlyOnceItHasOutlivedTheGracePeriodOfItsDeletion() {
    StrandedPods stranded = new StrandedPods();
    ObjectMeta lost = new ObjectMetaBuilder().withName("lost").withUid("1").build();
    List<ObjectMeta> pods =
        List.of(lost, new ObjectMetaBuilder().withName("sound").withUid("2").build());
    assertThat(stranded.among(pods, 0)).isEmpty();

    lost.setDeletionGracePeriodSeconds(30L);

    assertThat(stranded.among(pods, SECONDS.toNanos(100))).isEmpty();
    assertThat(stranded.among(pods, SECONDS.toNanos(129))).isEmpty();
    assertThat(stranded.among(pods, SECONDS.toNanos(130))).containsExactly("lost");
  }
}
