package dev.deltaforge.iceberg;

import dev.deltaforge.s3server.S3Server;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Lets a catalog in this JVM keep its metadata in the bucket of {@link S3Server#shared}. */
@SuppressWarnings("serial") // It never leaves its process.
public final class BucketFiles implements FileIO {
  private final TableFolder bucket = new TableFolder("s3://" + S3Server.BUCKET);

  @Override
  public InputFile newInputFile(String path) {
    return bucket.newInputFile(path);
  }

  @Override
  public OutputFile newOutputFile(String path) {
    return bucket.newOutputFile(path);
  }

  @Override
  public void deleteFile(String path) {
    bucket.deleteFile(path);
  }

  @Override
  public void close() {
    bucket.close();
  }
}
