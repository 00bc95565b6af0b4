package dev.deltaforge.s3;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.s3server.S3Server;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;

@Tag("long")
class MinioIT extends S3Contract {
  private static S3Server minio;

  MinioIT() {
    super(minio);
  }

  @BeforeAll
  static void start() {
    assumeTrue(S3Server.Kind.MINIO.isInstalled(), "This needs minio.");
    minio = S3Server.start(S3Server.Kind.MINIO);
  }

  @AfterAll
  static void stop() throws IOException {
    if (minio != null) {
      minio.close();
    }
  }
}
