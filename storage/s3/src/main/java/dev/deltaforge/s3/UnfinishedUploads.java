package dev.deltaforge.s3;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;

/** The multipart uploads that a bucket keeps, unlisted, until somebody completes or aborts them. */
record UnfinishedUploads(Bucket bucket) {
  /** Aborts the uploads in a folder that began before that time, whoever began them. */
  void abandon(String folder, Instant begunBefore) {
    try {
      uploads(bucket.keysUnder(folder))
          .filter(it -> it.initiated().isBefore(begunBefore))
          .forEach(it -> abort(folder, it));
    } catch (SdkException e) {
      throw bucket.failure("abort the unfinished uploads in", folder, e);
    }
  }

  Stream<MultipartUpload> uploads(String keys) {
    List<ListMultipartUploadsResponse> pages = list(keys);
    // MinIO takes any prefix but the empty one for a whole key.
    if (pages.get(0).sdkHttpResponse().matchingHeaders("Server").contains("MinIO")) {
      pages = list("");
    }
    return pages.stream()
        .flatMap(page -> page.uploads().stream())
        .filter(it -> it.key().startsWith(keys));
  }

  private List<ListMultipartUploadsResponse> list(String keys) {
    return bucket
        .client()
        .listMultipartUploadsPaginator(it -> it.bucket(bucket.name()).prefix(keys))
        .stream()
        .toList();
  }

  private void abort(String prefix, MultipartUpload upload) {
    try {
      bucket
          .client()
          .abortMultipartUpload(
              it -> it.bucket(bucket.name()).key(upload.key()).uploadId(upload.uploadId()));
    } catch (SdkException e) {
      if (Bucket.statusOf(e) != 404) {
        throw bucket.failure("abort an unfinished upload in", prefix, e);
      }
    }
  }
}
