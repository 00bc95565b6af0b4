package dev.deltaforge.s3;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.s3server.Relay;
import dev.deltaforge.s3server.Relay.Fate;
import dev.deltaforge.s3server.S3Server;
import dev.deltaforge.store.Fixtures;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;

/** Requests of a backup or a restore that reach the bucket after their sender has gone on. */
class LateRequestsTest {
  private final S3Server server = S3Server.shared();
  private final Relay relay = server.relay();
  private final Bucket bucket =
      Bucket.at(server.newLocation(), () -> S3Contract.clientOf(server, S3Server.SECRET));
  private final Storage target = new S3Storage(bucket);
  private final Store store = Store.create(new Disk(0).connect(), 1);

  @AfterEach
  void heal() {
    relay.heal();
    bucket.client().close();
  }

  @Test
  void aLatePutBringsBackNoBatchThatABackupHasCut() throws IOException {
    advance(store, "a", 2);
    AtomicInteger stage = new AtomicInteger();
    relay.rule(
        request -> {
          String put = request.method().equals("PUT") ? request.target() : "";
          if (put.contains("/batches/") && put.endsWith("/0/0") && stage.compareAndSet(0, 1)) {
            advance(store, "b", 1);
          } else if (put.endsWith("/versions/0/3") && stage.compareAndSet(1, 2)) {
            store.rollBack("back", 1, true);
          } else if (put.endsWith("/batches/0/4") && stage.compareAndSet(2, 3)) {
            return Fate.LATE;
          }
          return Fate.PASS;
        });
    store.copyTo(target);
    assertThat(stage).hasValue(3);
    assertThat(Store.open(target).accepted()).isEqualTo(3);
    assertThat(target.list("")).filteredOn(name -> name.startsWith("logs-")).hasSize(1);

    relay.deliverLateRequests();

    assertThat(Store.open(target).accepted()).isEqualTo(3);
  }

  @Test
  void aCleanUpThatSleptAfterItsCheckDeletesNothingInTheStoreThatTookItsPrefix() {
    submit(store, "pending");
    store.copyTo(target);
    List<String> garbage = target.list("uploads").stream().map(it -> "uploads/" + it).toList();
    Storage successor = reconnect();

    target.delete(
        garbage,
        () -> {
          reconnect().delete(successor.list(""));
          store.restoreTo(successor, store, copy -> {});
        });

    Storage reader = reconnect();
    assertThat(garbage).isNotEmpty().allMatch(it -> reader.status(it).isPresent());
  }

  @Test
  void aPlainCopyThatASleepingCleanUpCanReachNeverBecomesTheStore() {
    submit(store, "pending");
    store.copyTo(target);
    List<String> garbage = target.list("uploads").stream().map(it -> "uploads/" + it).toList();
    Bucket aside = Bucket.at(server.newLocation(), bucket::client);
    Bucket next = Bucket.at(server.newLocation(), bucket::client);
    copyKeys(bucket, aside);
    long stamp = stampOfPointer();

    target.delete(
        garbage,
        () -> {
          // A bucket keeps whole seconds, and no copy is put back within its original's first.
          do {
            copyKeys(aside, bucket);
          } while (stampOfPointer() == stamp);
          copyKeys(aside, bucket);
          assertThatThrownBy(() -> Store.open(reconnect()))
              .hasMessageContaining("is a plain copy")
              .hasMessageContaining("deltaforge backup");
          Store.openToCopy(reconnect()).copyTo(new S3Storage(next));
        });

    Store successor = Store.open(new S3Storage(next));
    assertThat(Fixtures.wordsOf(successor, Fixtures.run(successor).number()))
        .containsExactly("pending");
  }

  private long stampOfPointer() {
    return target.status("logs/home").orElseThrow().modifiedNanos();
  }

  private static void copyKeys(Bucket from, Bucket to) {
    var client = from.client();
    for (var object :
        client
            .listObjectsV2Paginator(it -> it.bucket(from.name()).prefix(from.root()))
            .contents()) {
      String key = to.root() + object.key().substring(from.root().length());
      byte[] bytes =
          client.getObjectAsBytes(it -> it.bucket(from.name()).key(object.key())).asByteArray();
      client.putObject(it -> it.bucket(to.name()).key(key), RequestBody.fromBytes(bytes));
    }
  }

  @Test
  void aWriterThatSleptWhileItsStoreWasDeletedConfirmsNothing() {
    Store sleeper = Store.create(target, 1);
    sleeper.deploy(new byte[] {1});
    AtomicBoolean hasSlept = new AtomicBoolean();
    relay.rule(
        request -> {
          if (request.method().equals("PUT")
              && request.target().contains("/batches/")
              && !hasSlept.getAndSet(true)) {
            reconnect().delete(target.list(""));
          }
          return Fate.PASS;
        });

    assertThatThrownBy(() -> submit(sleeper, "late")).hasMessageContaining("is gone");
  }

  private Storage reconnect() {
    return new S3Storage(
        Bucket.at(bucket.location(), () -> S3Contract.clientOf(server, S3Server.SECRET)));
  }

  @Test
  void aLateDeleteTakesNoFileThatALaterRestoreNeeds() throws IOException {
    Store backup = backup();
    submit(store, "since");
    restoreUntilTheCheck(store, backup);
    AtomicBoolean isAtUploads = new AtomicBoolean();
    relay.rule(
        request -> {
          if (request.target().matches(".*prefix=[^&]*uploads.*")) {
            isAtUploads.set(true);
          }
          boolean isLate = request.target().contains("?delete") && isAtUploads.getAndSet(false);
          return isLate ? Fate.LATE : Fate.PASS;
        });
    restoreUntilTheCheck(backup, backup);
    relay.heal();
    store.restoreTo(target, backup, copy -> {});

    relay.deliverLateRequests();

    Store restored = Store.open(target);
    assertThat(wordsOf(restored, run(restored).number())).containsExactly("since");
  }

  @Test
  void aCleanUpDuringARepeatedRestoreTakesNoFileThatItCopies() throws IOException {
    Store backup = backup();
    advance(store, "a", 3);
    store.restoreTo(target, backup, copy -> {});
    submit(store, "since");

    store.restoreTo(
        target, backup, copy -> assertThat(Store.open(target).clean(1).pathsDeleted()).isZero());

    Store restored = Store.open(target);
    assertThat(restored.requiredFiles().files()).allMatch(file -> target.size(file).isPresent());
    assertThat(restored.clean(1).versionsExpired()).isPositive();
  }

  @Test
  void aLateDeleteOfCleanUpTakesNoFileOfARepeatedRestore() throws IOException {
    Store backup = backup();
    advance(store, "a", 3);
    store.restoreTo(target, backup, copy -> {});
    AtomicInteger deletes = new AtomicInteger();
    relay.rule(
        request ->
            request.target().contains("?delete") && deletes.getAndIncrement() % 2 == 0
                ? Fate.LATE
                : Fate.PASS);
    Store.open(target).clean(RetentionOptions.of(new Retention(1, Duration.ZERO)));
    relay.heal();
    submit(store, "since");
    Throwable refusal = catchThrowable(() -> store.restoreTo(target, backup, copy -> {}));

    relay.deliverLateRequests();

    assertThat(deletes).hasPositiveValue();
    Store restored = Store.open(target);
    assertThat(restored.state(Math.max(1, restored.kept().oldest())).files())
        .isNotEmpty()
        .allMatch(file -> target.size(file).isPresent());
    assertThat(refusal).hasMessageContaining("Restore to another prefix");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreGoesOnUnlessADeleteMayBeOnItsWay(boolean isLate) throws IOException {
    Store backup = backup();
    store.storage().putIfAbsent("jobs/growing", new byte[1]);
    restoreUntilTheCheck(store, backup);
    store.storage().delete(List.of("jobs/growing"));
    store.storage().putIfAbsent("jobs/growing", new byte[2]);

    if (isLate) {
      relay.rule(request -> request.method().equals("DELETE") ? Fate.LATE : Fate.PASS);
      assertFails(ErrorCode.UNAVAILABLE, () -> store.restoreTo(target, backup, copy -> {}));
      relay.heal();
      assertThatThrownBy(() -> store.restoreTo(target, backup, copy -> {}))
          .hasMessageContaining("Restore to another prefix");
      relay.deliverLateRequests();
      assertThat(Store.exists(target)).isFalse();
    } else {
      restoreUntilTheCheck(store, backup);
      store.restoreTo(target, backup, copy -> {});
      assertThat(target.size("jobs/growing")).hasValue(2);
    }
  }

  private Store backup() {
    Storage saved = new Disk(1).connect();
    store.copyTo(saved);
    return Store.open(saved);
  }

  private void restoreUntilTheCheck(Store source, Store backup) {
    assertThatThrownBy(
            () ->
                source.restoreTo(
                    target,
                    backup,
                    copy -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
  }
}
