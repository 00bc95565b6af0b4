package dev.deltaforge.s3;

import static dev.deltaforge.store.Fixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.s3server.Relay.Fate;
import dev.deltaforge.s3server.Relay.Request;
import dev.deltaforge.s3server.S3Server;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.StorageContract;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** What a store needs of {@link S3Storage} on any server, and Amazon's rules for its clients. */
abstract class S3Contract extends StorageContract {
  private static final byte[] SMALL = {1, 2, 3};
  private static final byte[] LARGE = new byte[S3Writer.PART_BYTES + 1000];

  static {
    new Random(0).nextBytes(LARGE);
  }

  private final S3Server server;
  private final Bucket bucket;
  private final Storage storage;
  private final AtomicInteger faultsLeft = new AtomicInteger();

  S3Contract(S3Server server) {
    this.server = server;
    bucket = Bucket.at(server.newLocation(), () -> clientOf(server, S3Server.SECRET));
    storage = new S3Storage(bucket);
  }

  static S3Client clientOf(S3Server server, String secret) {
    return Clients.builder()
        .endpointOverride(URI.create(server.endpoint()))
        .region(Region.of(S3Server.REGION))
        .forcePathStyle(true)
        .credentialsProvider(() -> AwsBasicCredentials.create(S3Server.KEY, secret))
        .build();
  }

  @Override
  protected Storage connect() {
    return new S3Storage(bucket);
  }

  @AfterEach
  void everyFaultHasStruck() {
    server.relay().heal();
    bucket.client().close();
    assertThat(faultsLeft.get()).isNotPositive();
  }

  @Test
  void anUnfinishedUploadIsAbortedOnlyIfItIsOldAndTheStoresOwn() {
    Bucket neighbour = Bucket.at(server.newLocation(), bucket::client);
    new NewObject(bucket, "uploads/dead/part").begin();
    new NewObject(bucket, "theirs/part").begin();
    new NewObject(neighbour, "uploads/dead/part").begin();

    storage.abandonUnfinished(Instant.EPOCH);
    assertThat(new UnfinishedUploads(bucket).uploads(bucket.keysUnder("uploads"))).hasSize(1);
    storage.abandonUnfinished(Instant.MAX);

    assertThat(new UnfinishedUploads(bucket).uploads(bucket.keysUnder("uploads"))).isEmpty();
    assertThat(new UnfinishedUploads(bucket).uploads(bucket.keysUnder("theirs"))).hasSize(1);
    assertThat(new UnfinishedUploads(neighbour).uploads(neighbour.keysUnder("uploads"))).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"THROTTLE", "FAIL", "CONFLICT", "LOSE_REPLY", "EMPTY_200"})
  void aPutOutlastsFaultsAndKnowsWhetherItWon(Fate fate) {
    strike(4, fate, Request::isWrite);
    assertThat(storage.putIfAbsent("file", SMALL)).isTrue();
    strike(1, fate, Request::isWrite);
    assertThat(storage.putIfAbsent("file", SMALL)).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"THROTTLE", "FAIL", "LOSE_REPLY", "CUT_REPLY", "EMPTY_200"})
  void aReadOutlastsFaults(Fate fate) {
    byte[] bytes = Arrays.copyOf(LARGE, 300_000);
    write("a/file", bytes);
    strike(4, fate, request -> true);
    assertThat(read("a/file", bytes.length)).isEqualTo(bytes);
    strike(2, fate, request -> true);
    assertThat(storage.list("a")).containsExactly("file");
    strike(1, fate, request -> true);
    assertThat(storage.size("a/file")).hasValue(bytes.length);
  }

  @ParameterizedTest
  @CsvSource({
    "LOSE_REPLY,PUT",
    "FAIL,PUT",
    "LOSE_REPLY,POST",
    "FAIL_WITH_200,POST",
    "EMPTY_200,PUT",
    "EMPTY_200,POST"
  })
  void aMultipartUploadOutlastsFaults(Fate fate, String method) {
    strike(1, fate, it -> it.method().equals(method) && it.target().contains("uploadId"));
    write("file", LARGE);
    assertThat(read("file", LARGE.length)).isEqualTo(LARGE);
  }

  @Test
  void aPutThatAGatewayHasRepeatedKnowsThatItWon() {
    strike(1, Fate.REPEATED, Request::isWrite);
    assertThat(storage.putIfAbsent("file", SMALL)).isTrue();
  }

  @Test
  void anEmptyAnswerDoesNotCountAsADelete() {
    write("a/file", SMALL);
    write("b/file", SMALL);

    strike(1, Fate.EMPTY_200, Request::isWrite);
    storage.delete(List.of("a"));
    assertThat(storage.size("a/file")).isEmpty();

    strike(1, Fate.EMPTY_200, Request::isWrite);
    assertThatThrownBy(() -> storage.deleteForReuse("b/file")).hasMessageContaining("may yet");
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void aGatewaysOwn404IsAnOutageAndNoMissingFile(int requests) {
    write("file", SMALL);
    strike(requests, Fate.NO_ROUTE, request -> true);
    assertThatThrownBy(() -> storage.size("file")).hasMessageContaining("answered 404");

    strike(1, Fate.NO_ROUTE, request -> true);
    assertThat(storage.size("other")).isEmpty();
  }

  @Test
  void filesThatAreNoStoresNeedNoRightsBesideTheirFolder() {
    Storage files = storage.withoutFilePrefix();
    server.relay().rule(it -> it.target().contains("file-prefix") ? Fate.DENY : Fate.PASS);

    files.putIfAbsent("input/file", SMALL);

    assertThat(files.list("input")).containsExactly("file");
  }

  @Test
  void aMultipartUploadNeverOverwrites() {
    write("file", SMALL);
    assertThatThrownBy(() -> write("file", LARGE)).hasMessageContaining("exists already");
    assertThat(storage.size("file")).hasValue(SMALL.length);
  }

  @Test
  void aCompletionThatConflictsIsAbortedAndNotRepeated() {
    CompletableFuture<Request> aborted = new CompletableFuture<>();
    AtomicInteger completions = new AtomicInteger();
    server
        .relay()
        .rule(
            request -> {
              if (request.method().equals("DELETE")) {
                aborted.complete(request);
              }
              boolean completes =
                  request.method().equals("POST") && request.target().contains("uploadId");
              return completes && completions.incrementAndGet() == 1 ? Fate.CONFLICT : Fate.PASS;
            });

    assertFails(ErrorCode.UNAVAILABLE, () -> write("file", LARGE));

    assertThat(aborted).succeedsWithin(Duration.ofMinutes(2));
    assertThat(completions).hasValue(1);
    assertThat(storage.size("file")).isEmpty();
  }

  @Test
  void listsAndDeletesMoreThanAPageAndSparesWhatLiesBetween() {
    List<String> many = IntStream.range(0, 1010).mapToObj(i -> "a/m/" + i).toList();
    List<String> few = List.of("a/b/1", "a/b-c", "a/z/1", "a/z-1/1", "a/zz");
    var unused = storage.each(many, path -> storage.putIfAbsent(path, SMALL));
    few.forEach(path -> storage.putIfAbsent(path, SMALL));

    storage.delete(List.of("a/b", "a/z", "a/zz"));
    assertThat(storage.list("a")).containsExactlyInAnyOrder("b-c", "m", "z-1");
    assertThat(storage.list("a/m")).hasSameSizeAs(many);

    storage.delete(List.of("a/m", "a/z-1"));
    assertThat(storage.list("a")).containsExactly("b-c");
  }

  @ParameterizedTest
  @EnumSource(names = {"THROTTLE", "LOSE_REPLY"})
  void aPathIsReusedIfItsDeleteIsKnownToHaveEnded(Fate fate) {
    write("file", SMALL);
    strike(1, fate, Request::isWrite);

    storage.deleteForReuse("file");

    assertThat(storage.putIfAbsent("file", SMALL)).isTrue();
  }

  @Test
  void aNameMayHaveAnyLetters() {
    String name = "día=1 +%2F&<é>?#";
    write("a/" + name + "/" + name, SMALL);

    assertThat(storage.list("a")).containsExactly(name);
    assertThat(storage.list("a/" + name)).containsExactly(name);
    storage.delete(List.of("a/" + name));
    assertThat(storage.list("a")).isEmpty();
  }

  /** Without the right to list, S3 also answers so for a missing key. */
  @Test
  void aRefusalIsNeverTakenForAMissingFile() {
    strike(3, Fate.DENY, request -> true);
    assertFails(ErrorCode.UNAVAILABLE, () -> storage.size("file"));
    assertFails(ErrorCode.UNAVAILABLE, () -> storage.list("a"));
    assertFails(ErrorCode.UNAVAILABLE, () -> read("file", 1));
  }

  @Test
  void wrongCredentialsAreBlamedButNotShown() {
    try (S3Client client = clientOf(server, "wrong-secret")) {
      assertThatThrownBy(() -> new S3Storage(Bucket.at(bucket.location(), () -> client)).list(""))
          .hasMessageContaining("Check the credentials")
          .hasMessageNotContainingAny(S3Server.KEY, "wrong-secret")
          .hasNoCause();
    }
  }

  @Test
  void aMissingBucketIsNamedAsTheCause() {
    Storage missing = new S3Storage(Bucket.at("s3://no-such-bucket/store", bucket::client));
    assertThatThrownBy(() -> Store.create(missing, 1)).hasMessageContaining("Create the bucket");
  }

  private void strike(int times, Fate fate, Predicate<Request> aim) {
    assertThat(faultsLeft.getAndSet(times)).isNotPositive();
    server.relay().rule(it -> aim.test(it) && faultsLeft.getAndDecrement() > 0 ? fate : Fate.PASS);
  }

  private void write(String path, byte[] bytes) {
    try (NewFile file = storage.create(path)) {
      file.write(bytes, 0, bytes.length);
      file.finish();
    }
  }

  private byte[] read(String path, int length) {
    byte[] bytes = new byte[length];
    try (OpenFile file = storage.open(path)) {
      file.read(0, bytes, 0, length);
    }
    return bytes;
  }
}
