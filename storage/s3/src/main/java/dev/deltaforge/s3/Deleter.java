package dev.deltaforge.s3;

import dev.deltaforge.store.io.Folders;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkPlugin;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Deletes files and prefixes. Only a listing tells which a path is, and one page of it answers for
 * all the paths that it passes, so a thousand uploads go in a few requests.
 */
record Deleter(Bucket bucket) {
  private static final int KEYS_PER_REQUEST = 250;

  /** Amazon counts each key against a prefix's 3,500 writes a second. Half are left to uploads. */
  private static final int KEYS_A_SECOND = 1750;

  /** When this process may send its next request. */
  private static final AtomicLong NEXT_TURN_NANOS = new AtomicLong(System.nanoTime());

  private static final SdkPlugin ONE_TRY =
      client -> client.overrideConfiguration(it -> it.retryStrategy(AwsRetryStrategy.doNotRetry()));

  void delete(Collection<String> paths) {
    Collection<List<String>> siblings =
        paths.stream().collect(Collectors.groupingBy(Folders::parentOf)).values();
    List<String> keys =
        Bucket.each(List.copyOf(siblings), this::keysOf).stream().flatMap(Set::stream).toList();
    List<List<String>> requests = new ArrayList<>();
    for (int from = 0; from < keys.size(); from += KEYS_PER_REQUEST) {
      requests.add(keys.subList(from, Math.min(keys.size(), from + KEYS_PER_REQUEST)));
    }
    var unused = Bucket.each(requests, this::deleteKeys);
  }

  /**
   * Repeats only a request that was turned away. Any other may still be on its way, until the
   * object is seen to be gone. A conditional delete would not do, since MinIO ignores the
   * condition.
   */
  void deleteForReuse(String path) {
    boolean isOnItsWay = false;
    SdkException failure = null;
    for (int tries = 1; bucket.head(path).isPresent(); tries++) {
      if (tries > Clients.TRIES) {
        throw isOnItsWay
            ? bucket.failure(
                "delete",
                path,
                "the request failed, but may yet arrive and damage a new copy. Copy to another prefix.")
            : bucket.failure("delete", path, failure);
      }
      try {
        if (!isOnItsWay && deleteOnce(path)) {
          return;
        }
        isOnItsWay = true;
      } catch (SdkException e) {
        failure = e;
        isOnItsWay = Bucket.statusOf(e) / 100 != 4 && !Bucket.codeOf(e).startsWith("SlowDown");
      }
      Bucket.backOff(tries);
    }
  }

  /** Returns whether the answer is S3's for a delete that is done. */
  private boolean deleteOnce(String path) {
    var answer =
        bucket
            .client()
            .deleteObject(
                it ->
                    it.bucket(bucket.name())
                        .key(bucket.key(path))
                        .overrideConfiguration(settings -> settings.addPlugin(ONE_TRY)));
    return answer.sdkHttpResponse().statusCode() == 204;
  }

  /** Returns the keys under paths of one parent, and the path's own key where there are none. */
  private Set<String> keysOf(List<String> siblings) {
    String parent = Folders.parentOf(siblings.get(0));
    NavigableSet<String> prefixes =
        new TreeSet<>(siblings.stream().map(bucket::keysUnder).toList());
    Set<String> keys = new LinkedHashSet<>(siblings.stream().map(bucket::key).toList());
    String scope = prefixes.size() == 1 ? prefixes.first() : bucket.keysUnder(parent);
    try {
      for (String after = prefixes.size() == 1 ? null : withoutSlash(prefixes.first()); ; ) {
        ListObjectsV2Response page = pageAfter(scope, after);
        String holder = null;
        for (S3Object object : page.contents()) {
          after = object.key();
          holder = prefixes.floor(after);
          if (holder != null && after.startsWith(holder)) {
            keys.remove(withoutSlash(holder));
            keys.add(after);
          } else {
            holder = null;
          }
        }
        if (!page.isTruncated() || (holder == null && prefixes.higher(after) == null)) {
          return keys;
        }
        if (holder == null) {
          after = Collections.max(List.of(after, withoutSlash(prefixes.higher(after))));
        }
      }
    } catch (SdkException e) {
      throw bucket.failure("list", parent, e);
    }
  }

  /** In a bucket with versions, a page that is not the last may be empty. */
  private ListObjectsV2Response pageAfter(String prefix, String key) {
    return bucket
        .client()
        .listObjectsV2Paginator(list -> list.bucket(bucket.name()).prefix(prefix).startAfter(key))
        .stream()
        .filter(page -> !page.contents().isEmpty() || !page.isTruncated())
        .findFirst()
        .orElseThrow();
  }

  /** The request can succeed and yet fail for some keys. Returns the number of tries. */
  private int deleteKeys(List<String> keys) {
    List<String> left = keys;
    for (int tries = 1; ; tries++) {
      List<S3Error> errors = tryToDelete(left);
      if (errors.isEmpty()) {
        return tries;
      }
      if (tries == Clients.TRIES || errors.get(0).code().equals("AccessDenied")) {
        String path = errors.get(0).key().substring(bucket.root().length());
        throw bucket.failure("delete", path, "the server answered " + errors.get(0).code() + ".");
      }
      left = errors.stream().map(S3Error::key).toList();
      boolean isThrottled = errors.stream().anyMatch(error -> error.code().startsWith("SlowDown"));
      var backOff = isThrottled ? Clients.BACKOFF_IF_THROTTLED : Clients.BACKOFF;
      LockSupport.parkNanos(backOff.computeDelay(tries + 1).toNanos());
    }
  }

  private static void awaitTurn(int keys) {
    long now = System.nanoTime();
    long nanos = TimeUnit.SECONDS.toNanos(keys) / KEYS_A_SECOND;
    long turn = NEXT_TURN_NANOS.getAndUpdate(next -> now + Math.max(0, next - now) + nanos);
    LockSupport.parkNanos(turn - now);
  }

  private List<S3Error> tryToDelete(List<String> keys) {
    awaitTurn(keys.size());
    List<ObjectIdentifier> objects =
        keys.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList();
    try {
      return bucket
          .client()
          .deleteObjects(it -> it.bucket(bucket.name()).delete(all -> all.objects(objects)))
          .errors()
          .stream()
          .filter(error -> !error.code().equals("NoSuchKey"))
          .toList();
    } catch (SdkException e) {
      throw bucket.failure("delete files in", "", e);
    }
  }

  private static String withoutSlash(String prefix) {
    return prefix.substring(0, prefix.length() - 1);
  }
}
