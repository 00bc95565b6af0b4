package dev.deltaforge.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.s3server.S3Server;
import dev.deltaforge.store.Fixtures;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** A server that ignores conditions. */
@Tag("long")
class RcloneIT {
  @Test
  void noStoreIsMadeThereAndOneThatWasCopiedThereIsOnlyRead(@TempDir Path backup)
      throws IOException {
    assumeTrue(S3Server.Kind.RCLONE.isInstalled(), "This needs rclone.");
    try (S3Server rclone = S3Server.start(S3Server.Kind.RCLONE);
        S3Client client = S3Contract.clientOf(rclone, S3Server.SECRET)) {
      Bucket bucket = Bucket.at(rclone.newLocation(), () -> client);
      assertThatThrownBy(() -> Store.create(new S3Storage(bucket), 1))
          .hasMessageContaining("ignores If-None-Match");
      assertThat(Store.exists(new S3Storage(bucket))).isFalse();

      Storage sound = Storage.at(S3Server.shared().newLocation());
      List<String> words = Fixtures.advance(Store.create(sound, 1), "batch", 2);
      sound
          .list("")
          .forEach(
              top -> sound.walk(top, any -> true, (path, it) -> copy(sound, path, it, bucket)));
      Store copy = Store.openToCopy(new S3Storage(bucket));

      assertThatThrownBy(() -> Fixtures.submit(copy, "more"))
          .hasMessageContaining("ignores If-None-Match");
      assertThat(copy.accepted()).isEqualTo(2);
      copy.copyTo(Storage.at(backup.toString()));
      assertThat(Fixtures.wordsOf(Store.open(Storage.at(backup.toString())), 2)).isEqualTo(words);
    }
  }

  private static void copy(Storage from, String path, FileStatus status, Bucket to) {
    if (status.kind() == FileStatus.Kind.FILE) {
      byte[] bytes = new byte[(int) status.bytes()];
      from.open(path).read(0, bytes, 0, bytes.length);
      new NewObject(to, path).put(RequestBody.fromBytes(bytes));
    }
  }
}
