package dev.deltaforge.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.s3server.Relay.Fate;
import dev.deltaforge.s3server.S3Server;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.OpenFile;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

class S3StorageTest extends S3Contract {
  S3StorageTest() {
    super(S3Server.shared());
  }

  @Test
  void aUrlOpensThroughTheSdksSettings() {
    String location = S3Server.shared().newLocation();
    Storage.at(location + "/").putIfAbsent("a/file", new byte[1]);

    assertThat(Storage.at(location + "//").location()).isEqualTo(location);
    assertThat(Storage.at(location + "/a").list("")).containsExactly("file");
    assertThat(Storage.at("s3://" + S3Server.BUCKET).list("")).contains(Folders.nameOf(location));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"s3://", "s3://key:hidden@b/p", "s3://host:9000/b", "s3://b//p", "s3://b/../p"})
  void aBadUrlIsRefusedAndNotRepeated(String location) {
    assertThatThrownBy(() -> Storage.at(location))
        .hasMessageContaining("s3://BUCKET/PREFIX")
        .hasMessageNotContaining("hidden");
  }

  @Test
  void aReaderDoesNotMixTwoObjectsOfOneName() {
    Storage storage = connect();
    storage.putIfAbsent("file", new byte[200_000]);
    try (OpenFile file = storage.open("file")) {
      file.read(0, new byte[1], 0, 1);
      storage.delete(List.of("file"));
      storage.putIfAbsent("file", new byte[200_001]);

      assertThatThrownBy(() -> file.read(150_000, new byte[1], 0, 1))
          .hasMessageContaining("replaced");
    }
  }

  @Test
  void onlyTheStoresOwnOldMultipartUploadsAreAborted() {
    Bucket bucket = Bucket.at(S3Server.shared().newLocation(), Clients::shared);
    new NewObject(bucket, "state/draft/file").begin();
    new NewObject(bucket, "theirs").begin();
    Supplier<Stream<String>> unfinished =
        () ->
            bucket
                .client()
                .listMultipartUploads(it -> it.bucket(bucket.name()).prefix(bucket.root()))
                .uploads()
                .stream()
                .map(upload -> Folders.nameOf(upload.key()));

    new S3Storage(bucket).abandonUnfinished(Instant.now().minus(Duration.ofDays(1)));
    assertThat(unfinished.get()).containsExactlyInAnyOrder("file", "theirs");
    new S3Storage(bucket).abandonUnfinished(Instant.now().plus(Duration.ofDays(1)));
    assertThat(unfinished.get()).containsExactly("theirs");
  }

  @Test
  void aReplyThatIsCutAfterItsHeadersIsAskedForAgain() {
    Storage storage = connect();
    storage.putIfAbsent("a/file", new byte[1]);
    AtomicBoolean wasCut = new AtomicBoolean();
    S3Server.shared().relay().rule(request -> wasCut.getAndSet(true) ? Fate.PASS : Fate.LOSE_BODY);

    assertThat(storage.list("a")).containsExactly("file");
    assertThat(wasCut).isTrue();
  }

  @Test
  void deletesGoInSmallRequestsAndThrottledKeysAreSentAgain() {
    List<Integer> sizes = new CopyOnWriteArrayList<>();
    S3Client client =
        new S3Client() {
          @Override
          public ListObjectsV2Response listObjectsV2(ListObjectsV2Request request) {
            return ListObjectsV2Response.builder().isTruncated(false).build();
          }

          @Override
          public DeleteObjectsResponse deleteObjects(DeleteObjectsRequest request) {
            var keys = request.delete().objects();
            sizes.add(keys.size());
            var slow = S3Error.builder().key(keys.get(0).key()).code("SlowDown").build();
            return DeleteObjectsResponse.builder()
                .errors(keys.size() == 100 ? List.of(slow) : List.of())
                .build();
          }

          @Override
          public String serviceName() {
            return SERVICE_NAME;
          }

          @Override
          public void close() {}
        };

    new Deleter(Bucket.at("s3://b/p", () -> client))
        .delete(IntStream.range(0, 600).mapToObj(i -> "state/" + i).toList());

    assertThat(sizes).containsExactlyInAnyOrder(250, 250, 100, 1);
  }

  @Test
  void a503WithoutABodyIsThrottling() {
    assertThat(Clients.isThrottling(S3Exception.builder().statusCode(503).build())).isTrue();
    assertThat(Clients.isThrottling(S3Exception.builder().statusCode(500).build())).isFalse();
  }

  /** No server that keeps its objects as files can hold these keys. */
  @Test
  void dataUnderAKeyWithAnEmptyPartIsNotLeftOut() {
    S3Client client =
        new S3Client() {
          @Override
          public ListObjectsV2Response listObjectsV2(ListObjectsV2Request request) {
            var page = ListObjectsV2Response.builder();
            return request.delimiter() == null
                ? page.contents(S3Object.builder().key("day//b.jsonl").size(1L).build()).build()
                : page.commonPrefixes(CommonPrefix.builder().prefix("day//").build()).build();
          }

          @Override
          public String serviceName() {
            return SERVICE_NAME;
          }

          @Override
          public void close() {}
        };
    Storage storage = new S3Storage(Bucket.at("s3://crawls/day", () -> client));

    assertThatThrownBy(() -> storage.describeEach("", any -> true, (name, status) -> {}))
        .hasMessageContaining("s3://crawls/day//b.jsonl");
    storage.describeEach("", none -> false, (name, status) -> assertThat(name).isNull());
  }

  @Test
  void anyExceptionOfTheSdkIsAnOutage() {
    try (var client =
        Clients.builder()
            .endpointOverride(URI.create(S3Server.shared().endpoint()))
            .region(Region.of(S3Server.REGION))
            .credentialsProvider(
                () -> {
                  throw new IllegalStateException("hidden");
                })
            .build()) {
      Storage storage = new S3Storage(Bucket.at(S3Server.shared().newLocation(), () -> client));

      assertThatThrownBy(() -> storage.list("a"))
          .hasMessageNotContaining("hidden")
          .isInstanceOfSatisfying(
              DeltaForgeException.class,
              e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
  }
}
