package dev.deltaforge.s3;

import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Has a request repeated unless its answer has the fields that show a success.
 *
 * <p>The status 200 does not show it. S3 sends that before some of its work, and a gateway may end
 * any answer cleanly. The SDK reads an empty body as a result whose fields are all null.
 */
final class Evidence implements ExecutionInterceptor {
  @Override
  public void afterUnmarshalling(Context.AfterUnmarshalling reply, ExecutionAttributes unused) {
    if (!showsSuccess(reply.response())) {
      throw RetryableException.create("the reply does not say that the request succeeded");
    }
  }

  private static boolean showsSuccess(SdkResponse reply) {
    if (reply instanceof ListObjectsV2Response page) {
      // The SDK's paginator takes a page without a token for the last.
      return page.isTruncated() != null
          && (!page.isTruncated() || isGiven(page.nextContinuationToken()));
    } else if (reply instanceof ListMultipartUploadsResponse page) {
      return page.isTruncated() != null;
    } else if (reply instanceof HeadObjectResponse object) {
      return isGiven(object.eTag()) && object.contentLength() != null;
    } else if (reply instanceof GetObjectResponse object) {
      return isGiven(object.eTag()) && object.contentLength() != null;
    } else if (reply instanceof PutObjectResponse put) {
      return isGiven(put.eTag());
    } else if (reply instanceof CreateMultipartUploadResponse begun) {
      return isGiven(begun.uploadId());
    } else if (reply instanceof UploadPartResponse part) {
      return isGiven(part.eTag());
    } else if (reply instanceof CompleteMultipartUploadResponse completed) {
      return isGiven(completed.eTag());
    } else if (reply instanceof DeleteObjectsResponse outcomes) {
      return !outcomes.deleted().isEmpty() || !outcomes.errors().isEmpty();
    }
    // Deleter reads back its single deletes, and clean-up repeats an abort.
    return true;
  }

  private static boolean isGiven(String field) {
    return field != null && !field.isEmpty();
  }
}
